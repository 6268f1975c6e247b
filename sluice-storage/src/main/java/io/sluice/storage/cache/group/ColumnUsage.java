package io.sluice.storage.cache.group;

import io.sluice.storage.cache.resource.CacheItem;

/**
 * How much of a column the recent selective scans of its table have needed. Thread-safe, and
 * approximate: a race only loses a sample.
 */
final class ColumnUsage {
  private static final float SAMPLE_WEIGHT = 1f / 256;

  /** The share of the scans that have the column. */
  private float scanShare = 1;

  private float meanDecodedRowCount = 1;
  private float meanRowCount = 1;

  /**
   * Records a scan of about {@code rowCount} rows, which has decoded the column in {@code
   * decodedRowCount} of them.
   */
  void sampleScan(boolean hasColumn, long decodedRowCount, long rowCount) {
    scanShare += SAMPLE_WEIGHT * ((hasColumn ? 1 : 0) - scanShare);
    meanDecodedRowCount += SAMPLE_WEIGHT * ((float) decodedRowCount - meanDecodedRowCount);
    meanRowCount += SAMPLE_WEIGHT * ((float) Math.max(1, rowCount) - meanRowCount);
  }

  /** Returns the cost of the reads that each of {@code byteCount} cached bytes saves a scan. */
  double estimateWeight(long byteCount) {
    return meanDecodedRowCount / meanRowCount
        + scanShare * CacheItem.FIXED_MISS_BYTES / (double) byteCount;
  }
}
