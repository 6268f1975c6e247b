package io.sluice.execution.scan;

import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.catalog.Split;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The splits that one query attempt scans on this worker. Registered as a query service. */
public final class ScanInputs {
  private final SegmentCache cache;
  private final List<List<Split>> splitsByScanId;
  private final AtomicLong scannedRowCount = new AtomicLong();

  public ScanInputs(SegmentCache cache, List<List<Split>> splitsByScanId) {
    this.cache = cache;
    this.splitsByScanId = splitsByScanId;
  }

  /** Returns the rows that scans have visited so far, after pruning and before filters. */
  public long getScannedRowCount() {
    return scannedRowCount.get();
  }

  SegmentCache getCache() {
    return cache;
  }

  List<Split> getSplits(int scanId) {
    return splitsByScanId.get(scanId);
  }

  void addScannedRows(long rowCount) {
    scannedRowCount.addAndGet(rowCount);
  }
}
