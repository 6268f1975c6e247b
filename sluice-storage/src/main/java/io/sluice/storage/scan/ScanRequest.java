package io.sluice.storage.scan;

import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.store.ReadProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one scan reads, and the resources of its query.
 *
 * @param splits one or more, which one snapshot selected
 * @param isDescending whether to visit later times first
 * @param queryProgress shares the progress of the reads of this scan
 * @param priorNanos the time that earlier attempts of the query have taken
 */
public record ScanRequest(
    List<Split> splits,
    ScanConditions conditions,
    boolean isDescending,
    QueryMemory memory,
    IoExecutor ioExecutor,
    @Nullable TaskGroup taskGroup,
    ReadProgress queryProgress,
    long priorNanos) {
  /** A scan of more rows is selective only if it lists tenants. */
  private static final long MAX_SELECTIVE_ROW_COUNT = 1 << 20;

  public long estimateRowCount() {
    long rowCount = 0;
    for (Split split : splits) {
      rowCount += split.estimatedRowCount();
    }
    return rowCount;
  }

  /** Returns whether the scan's rows deserve a place in memory before those of other scans. */
  public boolean isSelective() {
    return splits.getFirst().tenant() != null || estimateRowCount() <= MAX_SELECTIVE_ROW_COUNT;
  }

  ScanRequest withExecutor(IoExecutor executor) {
    return new ScanRequest(
        splits, conditions, isDescending, memory, executor, taskGroup, queryProgress, priorNanos);
  }

  /** Returns this request with the order of ascending times. */
  public ScanRequest selectAscendingOrder() {
    return new ScanRequest(
        splits, conditions, false, memory, ioExecutor, taskGroup, queryProgress, priorNanos);
  }
}
