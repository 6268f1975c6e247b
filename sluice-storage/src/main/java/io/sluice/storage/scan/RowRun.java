package io.sluice.storage.scan;

import io.sluice.columnar.Dictionary;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.cache.group.StateRecords;
import io.sluice.storage.cache.resource.StateStore;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.RowMask;
import io.sluice.storage.segment.SegmentIdentity;
import io.sluice.storage.segment.SegmentKey;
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
  public record Rows(
      EncodedColumn[] columns,
      @Nullable RowMask mask,
      @Nullable ColumnConstraint tenantConstraint,
      @Nullable SegmentIdentity segment,
      StateRecords.@Nullable Source source,
      int timePosition) {}

  /** See {@link #getIdentity}. */
  public record Identity(SegmentIdentity segment, long maskHash, @Nullable Value tenant) {}

  /** Where the {@link RunSource} finds the rows of a run whose columns have only their heads. */
  public interface Location {
    /** Returns the rows in blocks that lie wholly within the scan's time range. */
    Interval innerRows();
  }

  private final Rows rows;
  private Runnable releaseAction;

  /** The number of runs that share the rows' memory, in one array for all of them. */
  private final int[] shareCount;

  private final int segmentRowCount;

  int startRow;
  int endRow;

  /** Set if the rows have yet to be read from their segment. No cursor gets such a run. */
  @Nullable Location location;

  /** The bytes that the run holds if it was read from the disk tier, or else 0. */
  long bufferBytes;

  /** Set until {@link RunTranslator} has seen a run that may lack its tenant's codes. */
  RunTranslator.@Nullable Origin origin;

  RowRun(Rows rows, int rowCount, Runnable releaseAction) {
    this(rows, rowCount, releaseAction, new int[1]);
    this.endRow = rowCount;
  }

  private RowRun(Rows rows, int segmentRowCount, Runnable releaseAction, int[] shareCount) {
    this.segmentRowCount = segmentRowCount;
    this.rows = rows;
    this.releaseAction = releaseAction;
    this.shareCount = shareCount;
    shareCount[0]++;
  }

  /** Creates a run of {@code interval}, out of {@code rowCount} rows. */
  public static RowRun createRun(
      Rows rows, int rowCount, Interval interval, Runnable releaseAction) {
    RowRun run = new RowRun(rows, rowCount, releaseAction);
    run.startRow = interval.start();
    run.endRow = interval.end();
    return run;
  }

  /** Marks a run whose columns have only their heads, before it is taken. */
  public void setLocation(Location location) {
    this.location = location;
  }

  /** Returns one encoded column for each column of the scan. */
  public EncodedColumn[] getColumns() {
    return rows.columns();
  }

  /**
   * Returns a small key that is equal for two runs only if equal row numbers mean equal rows, and
   * the same of them are masked. Returns null if the rows are streamed.
   */
  public @Nullable Identity getIdentity() {
    SegmentIdentity segment = rows.segment();
    RowMask mask = rows.mask();
    ColumnConstraint tenant = rows.tenantConstraint();
    return segment == null
        ? null
        : new Identity(
            segment,
            mask == null ? 0 : mask.getHash(),
            tenant == null ? null : tenant.getOperands().getValue(0));
  }

  /**
   * Returns the stored states of a fragment over the run's segment, or null if it can have none.
   *
   * @param variant tells apart different states of the fragment over the same rows
   */
  public @Nullable StateRecords findStateRecords(StateStore.FragmentName fragment, long variant) {
    RowMask mask = rows.mask();
    return rows.source() instanceof StateRecords.Source source && rows.tenantConstraint() == null
        ? source.findRecords(
            fragment,
            VectorHasher.hashWords(mask == null ? 0 : mask.getHash(), variant),
            getColumns())
        : null;
  }

  /** Returns the scan column that holds the rows' ascending times without a NULL, or -1. */
  public int getSortColumnPosition() {
    return rows.timePosition() >= 0 && getColumns()[rows.timePosition()].isSorted()
        ? rows.timePosition()
        : -1;
  }

  /** Returns the key of the segment, or null if the rows are streamed. */
  @Nullable SegmentKey findKey() {
    SegmentIdentity segment = rows.segment();
    return segment == null ? null : segment.key();
  }

  Rows getRows() {
    return rows;
  }

  /** Returns a hash that is equal for two runs only if their dictionary codes mean the same. */
  public long hashDomains() {
    long hash = 0;
    for (EncodedColumn column : getColumns()) {
      DictionaryDomain domain = column.getDomain();
      hash = VectorHasher.hashWords(hash, domain == null ? Dictionary.NO_DOMAIN : domain.getId());
    }
    return hash;
  }

  public int getStartRow() {
    return startRow;
  }

  public int getEndRow() {
    return endRow;
  }

  /** Returns the rows of a taken run that are known to lie in the scan's time range. */
  public Interval getInnerRows() {
    return location == null ? new Interval(startRow, endRow) : location.innerRows();
  }

  /** Returns whether the rows of a taken run have yet to be read. */
  public boolean isLocated() {
    return location != null;
  }

  public int getSegmentRowCount() {
    return segmentRowCount;
  }

  long getRetainedBytes() {
    long byteCount = 0;
    for (EncodedColumn column : getColumns()) {
      byteCount += column.getRetainedBytes();
    }
    return byteCount;
  }

  public int getRowCount() {
    return endRow - startRow;
  }

  /** Moves the second half of the rows to a new run. */
  RowRun splitInHalf() {
    RowRun second =
        shareRows((startRow + getRowCount() / 2) & -EncodedColumn.BLOCK_ROW_COUNT, endRow);
    endRow = second.startRow;
    return second;
  }

  RowRun shareRows(int firstRow, int limitRow) {
    RowRun part = new RowRun(rows, segmentRowCount, releaseAction, shareCount);
    part.startRow = firstRow;
    part.endRow = limitRow;
    return part;
  }

  /** Adds to what the release does. The rows have not been shared yet. */
  void addReleaseAction(Runnable action) {
    Runnable previous = releaseAction;
    releaseAction =
        () -> {
          previous.run();
          action.run();
        };
  }

  /** The caller holds the scan's lock. */
  public void release() {
    if (--shareCount[0] == 0) {
      releaseAction.run();
    }
  }
}
