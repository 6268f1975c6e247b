package io.sluice.storage.scan;

import io.sluice.columnar.Value;
import io.sluice.storage.cache.Segment;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowMask;
import io.sluice.storage.source.ColumnConstraint;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a segment or a streamed chunk that a scan has yet to read. The run keeps
 * their memory accounted for until it is released. Its {@link TableScan} guards the mutable state.
 */
public final class RowRun {
  /**
   * All rows of the segment or chunk.
   *
   * @param mask removes those that are not in the scan's snapshot
   * @param tenantConstraint selects the split's tenant from a segment that has others too
   * @param segment null if the rows are streamed
   * @param timePosition the scan column by which the segment's rows are ordered, or -1
   */
  record Rows(
      EncodedColumn[] columns,
      @Nullable RowMask mask,
      @Nullable ColumnConstraint tenantConstraint,
      Segment.@Nullable Identity segment,
      int timePosition) {}

  private record Identity(Segment.Identity segment, long maskHash, @Nullable Value tenant) {}

  private final Rows rows;
  private final Runnable releaseAction;

  /** The number of runs that share the rows' memory, in one array for all of them. */
  private final int[] shareCount;

  int startRow;
  int endRow;

  RowRun(Rows rows, int rowCount, Runnable releaseAction) {
    this(rows, releaseAction, new int[1]);
    this.endRow = rowCount;
  }

  private RowRun(Rows rows, Runnable releaseAction, int[] shareCount) {
    this.rows = rows;
    this.releaseAction = releaseAction;
    this.shareCount = shareCount;
    shareCount[0]++;
  }

  /** Returns one encoded column for each column of the scan. */
  public EncodedColumn[] getColumns() {
    return rows.columns();
  }

  /**
   * Returns a small key that is equal for two runs only if equal row numbers mean equal rows, and
   * the same of them are masked. Returns null if the rows are streamed.
   */
  public @Nullable Object getIdentity() {
    Segment.Identity segment = rows.segment();
    RowMask mask = rows.mask();
    ColumnConstraint tenant = rows.tenantConstraint();
    return segment == null
        ? null
        : new Identity(
            segment,
            mask == null ? 0 : mask.getHash(),
            tenant == null ? null : tenant.getOperands().getValue(0));
  }

  /** Returns the scan column that holds the rows' ascending times without a NULL, or -1. */
  public int getSortColumnPosition() {
    return rows.timePosition() >= 0 && getColumns()[rows.timePosition()].isSorted()
        ? rows.timePosition()
        : -1;
  }

  Rows getRows() {
    return rows;
  }

  int getRowCount() {
    return endRow - startRow;
  }

  /** Moves the second half of the rows to a new run. */
  RowRun splitInHalf() {
    RowRun second = new RowRun(rows, releaseAction, shareCount);
    second.startRow = (startRow + getRowCount() / 2) & -EncodedColumn.BLOCK_ROW_COUNT;
    second.endRow = endRow;
    endRow = second.startRow;
    return second;
  }

  void release() {
    if (--shareCount[0] == 0) {
      releaseAction.run();
    }
  }
}
