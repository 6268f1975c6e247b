package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.ClusterView;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether one query gets a further attempt beside its live ones. Confined to its mailbox. A
 * hedge is admitted like any other attempt, and shares the query's tenant slot.
 */
final class HedgePolicy {
  /**
   * An attempt that takes longer on a worker that is slow or has just started is hedged on a faster
   * one.
   */
  static final long SLOWER_WORKER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Only an interactive attempt that has used less is hedged. Others wait for the eviction. */
  private static final long MAX_HEDGED_CPU_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * An ejected worker needs as long for the rest of its rows as the others do for a new attempt.
   */
  static final double MAX_ABANDONED_PROGRESS = 0.7;

  private static final int MAX_HEDGE_COUNT = 3;

  private final CoordinatorContext context;
  private final RetryPolicy retryPolicy;
  private int hedgeCount;

  HedgePolicy(CoordinatorContext context, RetryPolicy retryPolicy) {
    this.retryPolicy = retryPolicy;
    this.context = context;
  }

  int getHedgeCount() {
    return hedgeCount;
  }

  /** Returns whether all attempts are cheap to repeat and wait for suspected workers. */
  static boolean needsHedgeForSuspicion(List<Attempt> liveAttempts, ClusterView view) {
    return view.hasActiveWorker()
        && liveAttempts.stream()
            .allMatch(attempt ->
                attempt.waitsForSuspect()
                    && attempt.getPlacement().isInteractive()
                    && attempt.getCpuNanos() <= MAX_HEDGED_CPU_NANOS);
  }

  /** Charges a hedge of {@code attempt} to the query's limit and the budget, if both allow it. */
  boolean tryChargeHedge(Attempt attempt) {
    if (hedgeCount == MAX_HEDGE_COUNT
        || !context.retryBudget().tryChargeHedge(attempt.getPlacement().shares().size())
        || !retryPolicy.tryChargeAttempt()) {
      return false;
    }
    hedgeCount++;
    context.counters().hedgeCount().increment();
    return true;
  }
}
