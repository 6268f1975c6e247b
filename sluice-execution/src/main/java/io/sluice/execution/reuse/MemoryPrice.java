package io.sluice.execution.reuse;

import io.sluice.runtime.memory.MemoryPool;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/**
 * What a byte of the pool saves as part of the least valuable cached segments, which a result must
 * exceed to displace them. A <em>priority</em> is the {@linkplain DecayingCounts log count} of the
 * rows that one byte saves. Threads share it without a lock: a race only repeats a sample.
 */
final class MemoryPrice {
  /** Aggregating a row takes about as long as reading this many bytes from the disk tier. */
  private static final int READ_BYTES_PER_ROW = 8;

  private static final double SAMPLE_INTERVAL =
      DecayingCounts.convertToTime(Duration.ofMillis(100).toNanos());

  /** Request counts are noisy, so an admitted result survives a fall to this share of the price. */
  private static final double RETENTION_SHARE = 1.0 / 3;

  private final MemoryPool pool;
  private final DoubleSupplier marginalReadRate;
  private volatile double nextSampleTime;

  /** It keeps its last value while memory is spare, and thereby decays like a count. */
  private volatile double admissionPriority = DecayingCounts.NO_EVENTS;

  /** {@code marginalReadRate} returns the reads per second of each of those segments' bytes. */
  MemoryPrice(MemoryPool pool, DoubleSupplier marginalReadRate) {
    this.pool = pool;
    this.marginalReadRate = marginalReadRate;
  }

  /** Returns what a result adds to the log count of its uses to get its priority. */
  static double computeLogDensity(long savedRowCount, long byteCount) {
    return Math.log((double) Math.max(1, savedRowCount) / byteCount);
  }

  /** Samples the price if that is due and the pool is full, and returns whether it did. */
  boolean updatePrice(double time) {
    if (time < nextSampleTime) {
      return false;
    }
    nextSampleTime = time + SAMPLE_INTERVAL;
    if (pool.hasSpareBytes(0)) {
      return false;
    }
    double readCount = marginalReadRate.getAsDouble() * DecayingCounts.MEAN_LIFE.toSeconds();
    admissionPriority = time + Math.log(readCount / READ_BYTES_PER_ROW);
    return true;
  }

  double getAdmissionPriority() {
    return admissionPriority;
  }

  double getRetentionPriority() {
    return admissionPriority + Math.log(RETENTION_SHARE);
  }
}
