package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.Membership;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.QueryPlacer;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds attempts beside those that wait for a suspected, slow or cold worker. Confined to the
 * mailbox.
 */
final class AttemptHedger {
  private final Membership membership;
  private final AttemptSupervisor supervisor;
  private final ResultDelivery delivery;
  private final HedgePolicy policy;
  private final QueryExecution execution;
  private final MailboxTimer slowerWorkerTimer;

  /** Created when first needed, which few queries do. */
  private @Nullable MailboxTimer replacementTimer;

  /** The workers that were slow when {@code replacementTimer} started. */
  private List<Member> awaitedWorkers = List.of();

  /** Runs while the hedge of a wide attempt is deferred. Created when first needed. */
  private @Nullable MailboxTimer deferralTimer;

  private boolean isDeferralOver;

  /** The query's age at which an attempt that was kept on a slow worker is replaced after all. */
  private long overdueAgeNanos = Long.MAX_VALUE;

  AttemptHedger(
      Membership membership,
      QueryExecution execution,
      AttemptSupervisor supervisor,
      ResultDelivery delivery) {
    this.membership = membership;
    this.supervisor = supervisor;
    this.delivery = delivery;
    this.execution = execution;
    this.policy = execution.getHedgePolicy();
    this.slowerWorkerTimer = execution.createTimer(this::hedgeSlowerAttempt);
  }

  void handleStart(Attempt attempt) {
    overdueAgeNanos = Long.MAX_VALUE;
    if (!findSlowerWorkers(attempt, membership.getView()).isEmpty()) {
      slowerWorkerTimer.startTimer(HedgePolicy.SLOWER_WORKER_DELAY_NANOS);
    }
  }

  void cancelTimer() {
    slowerWorkerTimer.cancelTimer();
    if (deferralTimer != null) {
      deferralTimer.cancelTimer();
    }
    if (replacementTimer != null) {
      replacementTimer.cancelTimer();
    }
  }

  /** Begins a further attempt on other workers if every live one waits for a suspected worker. */
  void handleSuspicion() {
    List<Attempt> attempts = supervisor.getLiveAttempts();
    ClusterView view = membership.getView();
    if (!delivery.isCommitted()
        && HedgePolicy.needsHedgeForSuspicion(attempts, view)
        && !tryDeferHedge(attempts.getLast())
        && policy.tryChargeHedge(attempts.getLast())) {
      supervisor.addAttempt(view);
    }
  }

  /**
   * Hedges an interactive attempt on a slow worker. Any other is replaced, because two heavy
   * attempts would compete for memory and threads. Most slowness is brief, so the worker first gets
   * half as much time again as the query has had, or as much if it has scanned most of its rows. A
   * worker that keeps pausing gets none.
   */
  void handleSlowWorkers() {
    List<Attempt> attempts = supervisor.getLiveAttempts();
    if (attempts.size() != 1 || delivery.isCommitted()) {
      return;
    }
    Attempt attempt = attempts.getFirst();
    if (attempt.getPlacement().isInteractive()) {
      hedgeSlowerAttempt();
    } else if (!tryReplaceAttempt(
        worker -> worker.isIntermittent() && attempt.waitsForWorker(worker))) {
      if (replacementTimer == null) {
        replacementTimer = execution.createTimer(this::replaceOverdueAttempt);
      }
      if (!replacementTimer.isRunning()) {
        awaitedWorkers =
            membership.getView().streamAvoidedWorkers().filter(attempt::waitsForWorker).toList();
        boolean hasMuchWorkLeft =
            awaitedWorkers.stream().anyMatch(worker -> hasMuchWorkLeft(attempt, worker));
        replacementTimer.startTimer(execution.getAgeNanos() / (hasMuchWorkLeft ? 2 : 1));
      }
    }
  }

  /**
   * Hedges an interactive attempt without the workers whose reads are stalled, and returns whether
   * it did. Any other attempt would lose too much work to an outage that ends soon.
   */
  boolean tryHedgeStalledReads() {
    List<Attempt> attempts = supervisor.getLiveAttempts();
    if (attempts.isEmpty() || delivery.isCommitted()) {
      return false;
    }
    Attempt attempt = attempts.getLast();
    ClusterView view = membership.getView();
    Set<Member> stalledWorkers = attempt.findStalledWorkers();
    if (stalledWorkers.isEmpty()
        || !attempt.getPlacement().isInteractive()
        || stalledWorkers.containsAll(view.connectedWorkers().listWorkers())
        || !policy.tryChargeHedge(attempt)) {
      return false;
    }
    supervisor.addAttempt(view.excludeWorkers(stalledWorkers));
    return true;
  }

  /**
   * Returns whether the only attempt waits for a slow worker, and other workers could read its
   * rows.
   */
  boolean waitsForSlowWorker() {
    List<Attempt> attempts = supervisor.getLiveAttempts();
    if (attempts.size() != 1
        || delivery.isCommitted()
        || delivery.hasDeliveredRows()
        || supervisor.getPrunedQuery().estimatedRowCount() > HedgePolicy.MAX_RELOCATED_ROW_COUNT) {
      return false;
    }
    return HedgePolicy.findSlowWorkers(membership.getView()).stream()
        .anyMatch(attempts.getFirst()::waitsForWorker);
  }

  /**
   * Hedges or replaces an attempt that {@link #waitsForSlowWorker}, and returns whether it did. A
   * slow worker is not ejected while it is the last owner of a unit, which others then read from
   * the files.
   */
  boolean tryLeaveSlowWorkers() {
    Attempt attempt = supervisor.getLiveAttempts().getFirst();
    if (!(attempt.getPlacement().isInteractive() || isWorthReplacing(attempt))
        || !policy.tryChargeHedge(attempt)) {
      return false;
    }
    policy.avoidSlowWorkers();
    if (attempt.getPlacement().isInteractive()) {
      supervisor.addAttempt(membership.getView());
    } else {
      supervisor.replaceAttempt(attempt);
    }
    return true;
  }

  /** Applies the rule of {@link #handleSlowWorkers} to slow workers that are not ejected. */
  private boolean isWorthReplacing(Attempt attempt) {
    if (HedgePolicy.findSlowWorkers(membership.getView()).stream()
        .anyMatch(worker -> hasMuchWorkLeft(attempt, worker))) {
      return true;
    }
    overdueAgeNanos = Math.min(overdueAgeNanos, 2 * execution.getAgeNanos());
    return execution.getAgeNanos() >= overdueAgeNanos;
  }

  private static boolean hasMuchWorkLeft(Attempt attempt, Member worker) {
    return worker.isIntermittent()
        ? attempt.waitsForWorker(worker)
        : attempt.estimateProgress(worker) < HedgePolicy.MAX_ABANDONED_PROGRESS;
  }

  private void replaceOverdueAttempt() {
    List<Attempt> attempts = supervisor.getLiveAttempts();
    if (attempts.size() == 1 && !delivery.isCommitted()) {
      Attempt attempt = attempts.getFirst();
      if (!tryReplaceAttempt(
              worker -> awaitedWorkers.contains(worker) && attempt.waitsForWorker(worker))
          && membership
              .getView()
              .streamAvoidedWorkers()
              .anyMatch(
                  worker -> !awaitedWorkers.contains(worker) && attempt.waitsForWorker(worker))) {
        handleSlowWorkers();
      }
    }
  }

  /** Replaces the only attempt if an avoided worker {@code delaysAttempt}. */
  private boolean tryReplaceAttempt(Predicate<Member> delaysAttempt) {
    Attempt attempt = supervisor.getLiveAttempts().getFirst();
    if (membership.getView().streamAvoidedWorkers().anyMatch(delaysAttempt)
        && policy.tryChargeHedge(attempt)) {
      supervisor.replaceAttempt(attempt);
      return true;
    }
    return false;
  }

  private void hedgeSlowerAttempt() {
    List<Attempt> attempts = supervisor.getLiveAttempts();
    if (attempts.size() == 1 && !delivery.isCommitted()) {
      ClusterView view = membership.getView();
      Set<Member> slowerWorkers = findSlowerWorkers(attempts.getFirst(), view);
      if (!slowerWorkers.isEmpty()
          && !tryDeferHedge(attempts.getFirst())
          && policy.tryChargeHedge(attempts.getFirst())) {
        supervisor.addAttempt(view.excludeWorkers(slowerWorkers));
      }
    }
  }

  /**
   * Returns whether the hedge of {@code attempt} must wait. That of a wide one repeats the work of
   * all its workers for the sake of one, and among many workers some always pauses briefly. So it
   * first waits for as long as it would compute.
   */
  private boolean tryDeferHedge(Attempt attempt) {
    Placement placement = attempt.getPlacement();
    if (isDeferralOver || !Placement.isWide(placement.shares().size())) {
      return false;
    }
    if (deferralTimer == null) {
      deferralTimer = execution.createTimer(this::hedgeAfterDeferral);
    }
    if (!deferralTimer.isRunning()) {
      long cpuNanos =
          Math.max(
              attempt.getCpuNanos(), supervisor.getCostModel().predictTotalCpuNanos(placement));
      deferralTimer.startTimer(Math.min(cpuNanos, FaultTimeouts.MAX_HEDGE_DEFERRAL.toNanos()));
    }
    return true;
  }

  private void hedgeAfterDeferral() {
    isDeferralOver = true;
    handleSuspicion();
    hedgeSlowerAttempt();
    isDeferralOver = false;
  }

  /** A resumed result needs the plan variant that began it, so it stays where it is. */
  private Set<Member> findSlowerWorkers(Attempt attempt, ClusterView view) {
    return delivery.hasDeliveredRows()
        ? Set.of()
        : QueryPlacer.findSlowerWorkers(attempt.getPlacement(), view);
  }
}
