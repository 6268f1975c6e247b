package io.sluice.storage.scan;

import io.sluice.runtime.memory.QueryMemory;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.group.CachedColumn;
import java.util.List;

/**
 * What the cold tasks of one scan share.
 *
 * @param estimatedRowCount of the whole scan on this worker
 * @param taskLimit the number of tasks that may run at once
 */
record ScanContext(
    SegmentCache cache,
    ScanConditions conditions,
    ReadHints hints,
    QueryMemory memory,
    boolean isDescending,
    long estimatedRowCount,
    int taskLimit) {
  /** Returns whether the scan would only evict its own segments before their next use. */
  boolean exceedsPool(List<CachedColumn> columns) {
    return estimatedRowCount * CachedColumn.estimateRowBytes(columns) > cache.getCapacityBytes();
  }
}
