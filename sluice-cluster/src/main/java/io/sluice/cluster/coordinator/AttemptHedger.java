package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.Membership;
import io.sluice.cluster.placement.QueryPlacer;
import java.util.List;
import java.util.Set;

/** Adds attempts beside those that wait for a suspected or cold worker. Confined to the mailbox. */
final class AttemptHedger {
  private final Membership membership;
  private final AttemptSupervisor supervisor;
  private final ResultDelivery delivery;
  private final HedgePolicy policy;
  private final MailboxTimer coldWorkerTimer;

  AttemptHedger(
      Membership membership,
      QueryExecution execution,
      AttemptSupervisor supervisor,
      ResultDelivery delivery) {
    this.membership = membership;
    this.supervisor = supervisor;
    this.delivery = delivery;
    this.policy = execution.getHedgePolicy();
    this.coldWorkerTimer = execution.createTimer(this::hedgeColdAttempt);
  }

  void handleStart(Attempt attempt) {
    if (!findColdWorkers(attempt, membership.getView()).isEmpty()) {
      coldWorkerTimer.startTimer(HedgePolicy.COLD_WORKER_DELAY_NANOS);
    }
  }

  void cancelTimer() {
    coldWorkerTimer.cancelTimer();
  }

  /** Begins a further attempt on other workers if every live one waits for a suspected worker. */
  void handleSuspicion() {
    List<Attempt> attempts = supervisor.getLiveAttempts();
    ClusterView view = membership.getView();
    if (!delivery.isCommitted()
        && HedgePolicy.needsHedgeForSuspicion(attempts, view)
        && policy.tryChargeHedge(attempts.getLast())) {
      supervisor.addAttempt(view);
    }
  }

  private void hedgeColdAttempt() {
    List<Attempt> attempts = supervisor.getLiveAttempts();
    if (attempts.size() == 1 && !delivery.isCommitted()) {
      ClusterView view = membership.getView();
      Set<Member> coldWorkers = findColdWorkers(attempts.getFirst(), view);
      if (!coldWorkers.isEmpty() && policy.tryChargeHedge(attempts.getFirst())) {
        supervisor.addAttempt(view.excludeWorkers(coldWorkers));
      }
    }
  }

  /** A resumed result needs the plan form that began it, so it stays where it is. */
  private Set<Member> findColdWorkers(Attempt attempt, ClusterView view) {
    return delivery.hasDeliveredRows()
        ? Set.of()
        : QueryPlacer.findColdWorkers(attempt.getPlacement(), view);
  }
}
