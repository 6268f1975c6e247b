package io.sluice.runtime.memory;

import java.util.concurrent.TimeUnit;

/** The greatest value of the last one or two periods. Not thread-safe. */
final class RecentPeak {
  /** Longer than the interval between two spills of a heavy query. */
  static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private long periodStartNanos;
  private long currentPeak;
  private long previousPeak;

  RecentPeak(long nanos) {
    this.periodStartNanos = nanos;
  }

  void recordValue(long value) {
    currentPeak = Math.max(currentPeak, value);
  }

  /** Returns the peak at {@code nanos}, when the value is {@code currentValue}. */
  long computePeak(long currentValue, long nanos) {
    long elapsedNanos = nanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      previousPeak = elapsedNanos < 2 * PERIOD_NANOS ? currentPeak : 0;
      currentPeak = currentValue;
      periodStartNanos = nanos;
    }
    return Math.max(currentPeak, previousPeak);
  }
}
