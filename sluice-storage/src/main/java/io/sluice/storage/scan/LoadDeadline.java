package io.sluice.storage.scan;

import io.sluice.runtime.io.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Ends the waits of one scan for loads that depend on other workers. Each such load takes several
 * round trips and has timeouts of its own, so the waits for a slow peer would add up over all file
 * groups. Thread-safe.
 */
final class LoadDeadline {
  /** From the scan's first miss. No reply and no completed load renews it. */
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A larger scan needs the decoders of all workers, even if some of them are slow. */
  private static final long MAX_STREAMED_ROW_COUNT = 16 << 20;

  private final Clock clock;
  private final long deadlineNanos;
  private final AtomicLong remainingRowCount = new AtomicLong(MAX_STREAMED_ROW_COUNT);

  LoadDeadline(Clock clock) {
    this.clock = clock;
    this.deadlineNanos = clock.getNanos() + TIMEOUT.toNanos();
  }

  Duration getRemainingTime() {
    return Duration.ofNanos(deadlineNanos - clock.getNanos());
  }

  boolean hasPassed() {
    return clock.getNanos() - deadlineNanos >= 0;
  }

  /** Returns whether the scan may stream {@code rowCount} further rows instead of loading them. */
  boolean tryChargeRows(long rowCount) {
    return remainingRowCount.getAndUpdate(count -> count >= rowCount ? count - rowCount : count)
        >= rowCount;
  }
}
