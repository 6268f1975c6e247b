package io.sluice.execution.reuse;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds the work that a worker's queries spend on computing states, beyond the scans that those
 * replace: by a small share of its threads' time, plus a part of what hits have saved. The unit is
 * the aggregation of one row. Thread-safe.
 */
final class ComputeBudget {
  /** A fiftieth of a thread, at 4 ns for a row. */
  static final long ROWS_PER_THREAD_SECOND = 5_000_000;

  /** The balance is at most the allowance of this period, which bounds a burst. */
  static final Duration MAX_ACCRUAL = Duration.ofSeconds(30);

  /** Hits earn this fraction of their savings, so the rest remains a gain. */
  private static final int SAVED_ROWS_PER_CREDIT = 2;

  private final Clock clock;
  private final long rowsPerSecond;
  private final LongAdder savedRowCount = new LongAdder();

  @GuardedBy("this")
  private double balance;

  @GuardedBy("this")
  private long lastUpdateNanos;

  ComputeBudget(Clock clock, int threadCount) {
    this.clock = clock;
    this.rowsPerSecond = ROWS_PER_THREAD_SECOND * threadCount;
    this.balance = (double) rowsPerSecond * MAX_ACCRUAL.toSeconds();
    this.lastUpdateNanos = clock.getNanos();
  }

  void recordSaving(long rowCount) {
    savedRowCount.add(rowCount);
  }

  /** Returns whether a computation may start. Those that are running may overdraw the balance. */
  synchronized boolean hasCredit() {
    long nanos = clock.getNanos();
    double credit =
        (nanos - lastUpdateNanos) / 1e9 * rowsPerSecond
            + (double) savedRowCount.sumThenReset() / SAVED_ROWS_PER_CREDIT;
    balance = Math.min(balance + credit, (double) rowsPerSecond * MAX_ACCRUAL.toSeconds());
    lastUpdateNanos = nanos;
    return balance > 0;
  }

  synchronized void recordComputation(long rowCount) {
    balance -= rowCount;
  }
}
