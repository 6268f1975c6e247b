package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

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

  /** Workers that have not cached a query's rows read up to this many within seconds. */
  static final long MAX_RELOCATED_ROW_COUNT = 16 << 20;

  private static final int WORKERS_PER_AVOIDED_WORKER = 4;

  private static final int MAX_HEDGE_COUNT = 3;

  private final CoordinatorContext context;
  private final RetryPolicy retryPolicy;
  private int hedgeCount;
  private boolean avoidsSlowWorkers;

  HedgePolicy(CoordinatorContext context, RetryPolicy retryPolicy) {
    this.retryPolicy = retryPolicy;
    this.context = context;
  }

  int getHedgeCount() {
    return hedgeCount;
  }

  /**
   * Returns the slow workers that still get attempts, if they and the ejected ones are few. Many
   * slow workers show an overload, which their absence would concentrate on the others.
   */
  static Set<Member> findSlowWorkers(ClusterView view) {
    List<Member> workers = view.connectedWorkers().listWorkers();
    Set<Member> slowWorkers =
        workers.stream().filter(Member::isEjectable).collect(Collectors.toSet());
    long ejectedCount = view.ejections().workers().stream().filter(Member::isSlow).count();
    return WORKERS_PER_AVOIDED_WORKER * (slowWorkers.size() + ejectedCount) <= workers.size()
        ? slowWorkers
        : Set.of();
  }

  /** Keeps all further attempts of the query from slow workers. */
  void avoidSlowWorkers() {
    avoidsSlowWorkers = true;
  }

  Set<Member> findAvoidedWorkers(ClusterView view) {
    return avoidsSlowWorkers ? findSlowWorkers(view) : Set.of();
  }

  /** Returns whether all attempts are cheap to repeat and wait for suspected workers. */
  static boolean needsHedgeForSuspicion(List<Attempt> liveAttempts, ClusterView view) {
    return view.hasActiveWorker()
        && liveAttempts.stream()
            .allMatch(attempt ->
                attempt.waitsForSuspect()
                    && attempt.getPlacement().isInteractive()
                    && attempt.getPlacement().scaleCpuNanos(attempt.getCpuNanos())
                        <= MAX_HEDGED_CPU_NANOS);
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
