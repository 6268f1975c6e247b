package io.sluice.cluster.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate at which a backlog starts while other tenants use the worker. Thread-safe.
 *
 * <p>The scheduler demotes a backlog's tasks, but network threads serve all queries at one
 * priority. A backlog of tiny queries would keep them busy on half of the cores
 * (journal/overload.md). Queries that need more CPU time than the interval are never delayed.
 */
final class BacklogPacer {
  private static final long INTERVAL_NANOS_PER_THREAD = 2_000_000;

  /** After an attempt of another tenant, the limit applies for this time. */
  private static final long ACTIVITY_NANOS = 100_000_000;

  /**
   * Each attempt of another tenant allows this many more of the backlog, so an overload with the
   * usual mix of tenants runs at full speed.
   */
  private static final int CREDITS_PER_ATTEMPT = 2;

  private static final int MAX_CREDITS = 32;

  private final Clock clock;
  private final long intervalNanos;

  @GuardedBy("this")
  private @Nullable String lastBackloggedTenant;

  @GuardedBy("this")
  private long limitEndNanos;

  @GuardedBy("this")
  private long nextStartNanos;

  BacklogPacer(Clock clock, int threadCount) {
    this.clock = clock;
    this.intervalNanos = INTERVAL_NANOS_PER_THREAD / threadCount;
    this.limitEndNanos = clock.getNanos();
    this.nextStartNanos = limitEndNanos;
  }

  /** Records the arrival of a short attempt, and returns the time by which its start is delayed. */
  synchronized long computeStartDelayNanos(String tenant, boolean hasBacklog) {
    long nowNanos = clock.getNanos();
    long delayNanos = Math.max(nextStartNanos - nowNanos, -MAX_CREDITS * intervalNanos);
    if (hasBacklog) {
      lastBackloggedTenant = tenant;
      if (nowNanos - limitEndNanos < 0) {
        nextStartNanos = nowNanos + delayNanos + intervalNanos;
        return Math.max(0, delayNanos);
      }
    } else if (!tenant.equals(lastBackloggedTenant)) {
      limitEndNanos = nowNanos + ACTIVITY_NANOS;
      nextStartNanos = nowNanos + delayNanos - CREDITS_PER_ATTEMPT * intervalNanos;
    }
    return 0;
  }
}
