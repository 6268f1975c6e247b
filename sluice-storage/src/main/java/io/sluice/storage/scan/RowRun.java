package io.sluice.storage.scan;

import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.source.ColumnConstraint;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a segment or a streamed chunk that a scan has yet to read. The run keeps
 * their memory accounted for until it is released. Its {@link TableScan} guards the mutable state.
 */
public final class RowRun {
  private final EncodedColumn[] columns;
  private final @Nullable ColumnConstraint tenantConstraint;
  private final Runnable releaseAction;

  /** The number of runs that share the rows' memory, in one array for all of them. */
  private final int[] shareCount;

  int startRow;
  int endRow;

  RowRun(
      EncodedColumn[] columns,
      int rowCount,
      @Nullable ColumnConstraint tenantConstraint,
      Runnable releaseAction) {
    this(columns, tenantConstraint, releaseAction, new int[1]);
    this.endRow = rowCount;
  }

  private RowRun(
      EncodedColumn[] columns,
      @Nullable ColumnConstraint tenantConstraint,
      Runnable releaseAction,
      int[] shareCount) {
    this.columns = columns;
    this.tenantConstraint = tenantConstraint;
    this.releaseAction = releaseAction;
    this.shareCount = shareCount;
    shareCount[0]++;
  }

  /** Returns one encoded column for each column of the scan. */
  public EncodedColumn[] getColumns() {
    return columns;
  }

  /** Returns the condition that selects the split's tenant from a segment that has others too. */
  @Nullable ColumnConstraint getTenantConstraint() {
    return tenantConstraint;
  }

  int getRowCount() {
    return endRow - startRow;
  }

  /** Moves the second half of the rows to a new run. */
  RowRun splitInHalf() {
    RowRun second = new RowRun(columns, tenantConstraint, releaseAction, shareCount);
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
