package io.sluice.execution.reuse;

import io.sluice.runtime.io.Clock;
import java.time.Duration;

/**
 * Measures the bytes of the cache entries that had a hit in the current or the previous period.
 * Threads share it without a lock: a lost update only changes the cache's share slightly.
 */
final class WorkingSet {
  /** Dashboards refresh about this often. */
  private static final long PERIOD_NANOS = Duration.ofMinutes(1).toNanos();

  private final Clock clock;
  private final long startNanos;
  private volatile long period = 1;
  private long currentBytes;
  private long previousBytes;

  WorkingSet(Clock clock) {
    this.clock = clock;
    this.startNanos = clock.getNanos();
  }

  /**
   * Records a hit of an entry, and returns the positive number of the period.
   *
   * @param lastPeriod the result for the entry's previous hit, or 0
   */
  long recordHit(long lastPeriod, long byteCount) {
    long current = updatePeriod();
    if (lastPeriod != current) {
      currentBytes += byteCount;
    }
    return current;
  }

  long getBytes() {
    updatePeriod();
    return Math.max(currentBytes, previousBytes);
  }

  private long updatePeriod() {
    long current = 1 + (clock.getNanos() - startNanos) / PERIOD_NANOS;
    if (current > period) {
      previousBytes = current == period + 1 ? currentBytes : 0;
      currentBytes = 0;
      period = current;
    }
    return current;
  }
}
