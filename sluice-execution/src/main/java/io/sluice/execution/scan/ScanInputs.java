package io.sluice.execution.scan;

import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.scan.ScanCounters;
import io.sluice.storage.segment.DictionaryVersions;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;

/** The splits that one query attempt scans on this worker. Registered as a query service. */
public final class ScanInputs {
  /**
   * Each reader of one tenant's rows sees most of its groups, so a further one must be worth it.
   */
  private static final int TENANT_ROWS_PER_READER = 1 << 19;

  private final SegmentCache cache;
  private final List<List<Split>> splitsByScanId;
  private final int threadCount;
  private final AtomicIntegerArray readerCounts;
  private final DictionaryVersions dictionaryVersions = new DictionaryVersions();
  private final ScanCounters counters = new ScanCounters();
  private final AtomicLong scannedRowCount = new AtomicLong();

  public ScanInputs(SegmentCache cache, List<List<Split>> splitsByScanId, int threadCount) {
    this.threadCount = threadCount;
    this.readerCounts = new AtomicIntegerArray(splitsByScanId.size());
    this.cache = cache;
    this.splitsByScanId = splitsByScanId;
  }

  /** Returns the rows that scans have visited so far, after pruning and before filters. */
  public long getScannedRowCount() {
    return scannedRowCount.get();
  }

  public ScanCounters getCounters() {
    return counters;
  }

  public boolean hasSplits(int scanId) {
    return !getSplits(scanId).isEmpty();
  }

  SegmentCache getCache() {
    return cache;
  }

  DictionaryVersions getDictionaryVersions() {
    return dictionaryVersions;
  }

  List<Split> getSplits(int scanId) {
    return splitsByScanId.get(scanId);
  }

  /**
   * Returns whether the calling instance reads morsels. More readers than threads would finish no
   * sooner, and each would fill a partial aggregation of its own.
   */
  boolean tryAddReader(int scanId) {
    return hasSplits(scanId) && readerCounts.getAndIncrement(scanId) < getMaxReaderCount(scanId);
  }

  private int getMaxReaderCount(int scanId) {
    long rowCount = 0;
    for (Split split : getSplits(scanId)) {
      if (split.tenant() == null) {
        return threadCount;
      }
      rowCount += split.estimatedRowCount();
    }
    return Math.clamp(rowCount / TENANT_ROWS_PER_READER, 1, threadCount);
  }

  void addScannedRows(long rowCount) {
    scannedRowCount.addAndGet(rowCount);
  }
}
