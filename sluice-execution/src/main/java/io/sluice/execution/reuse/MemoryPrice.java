package io.sluice.execution.reuse;

import io.sluice.runtime.memory.MemoryPool;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/**
 * What a byte of the pool saves as part of the least valuable cached segments or results, which a
 * new result must exceed to displace them. A <em>priority</em> is the {@linkplain DecayingCounts
 * log count} of the rows that one byte saves. Threads share it without a lock: a race loses a
 * sample.
 */
final class MemoryPrice {
  /** Aggregating a row takes about as long as reading this many bytes from the disk tier. */
  private static final int READ_BYTES_PER_ROW = 8;

  private static final double SAMPLE_INTERVAL =
      DecayingCounts.convertToTime(Duration.ofMillis(100).toNanos());

  /** Memory counts as contended for this long after a sample. */
  private static final double CONTENTION_PERIOD =
      DecayingCounts.convertToTime(Duration.ofSeconds(20).toNanos());

  /** In contended memory, a result must repay its computation within this time. */
  private static final double REPAYMENT_PERIOD =
      DecayingCounts.convertToTime(Duration.ofMinutes(1).toNanos());

  /** Request counts are noisy, so an admitted result survives a fall to this share of the price. */
  private static final double RETENTION_SHARE = 1.0 / 3;

  private final MemoryPool pool;
  private final DoubleSupplier marginalReadRate;
  private volatile double nextSampleTime;
  private volatile double contentionEndTime;

  /** The greatest of all samples, each of which decays like a count. */
  private volatile double retentionPriority = DecayingCounts.NO_EVENTS;

  /** {@code marginalReadRate} returns the reads per second of each of those segments' bytes. */
  MemoryPrice(MemoryPool pool, DoubleSupplier marginalReadRate) {
    this.pool = pool;
    this.marginalReadRate = marginalReadRate;
  }

  /** Returns what a result adds to the log count of its uses to get its priority. */
  static double computeLogDensity(long savedRowCount, long byteCount) {
    return Math.log((double) Math.max(1, savedRowCount) / byteCount);
  }

  /** Samples the segments if that is due and the pool is full, and returns whether it did. */
  boolean updatePrice(double time) {
    if (time < nextSampleTime) {
      return false;
    }
    nextSampleTime = time + SAMPLE_INTERVAL;
    if (pool.hasSpareBytes(0)) {
      return false;
    }
    double readCount = marginalReadRate.getAsDouble() * DecayingCounts.MEAN_LIFE.toSeconds();
    recordDisplacement(time + Math.log(RETENTION_SHARE * readCount / READ_BYTES_PER_ROW), time);
    return true;
  }

  /** Records that memory is too scarce for results below {@code priority}. */
  void recordDisplacement(double priority, double time) {
    double previous = retentionPriority;
    retentionPriority = Math.max(previous, priority);
    contentionEndTime = time + CONTENTION_PERIOD;
  }

  double getRetentionPriority() {
    return retentionPriority;
  }

  /**
   * Returns whether a result is worth {@code byteCount} bytes, and the {@code cost} of computing
   * it.
   *
   * @param logCount that of its requests, including the present one
   * @param saving the rows that each hit saves
   */
  boolean admitsResult(double logCount, long saving, long byteCount, long cost, double time) {
    // Only the earlier requests are an unbiased estimate of the rate.
    double earlierCount = Math.expm1(logCount - time);
    return time >= contentionEndTime
        || earlierCount * (double) saving - (double) cost / REPAYMENT_PERIOD
            >= (double) byteCount * Math.exp(retentionPriority - time) / RETENTION_SHARE;
  }
}
