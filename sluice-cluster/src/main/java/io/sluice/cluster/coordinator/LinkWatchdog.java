package io.sluice.cluster.coordinator;

import io.sluice.cluster.placement.Placement;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;

/**
 * Bounds the sum of one query's waits for failed links between workers. Confined to its mailbox.
 */
final class LinkWatchdog {
  private final Clock clock;
  private final AttemptSupervisor supervisor;
  private final ResultDelivery delivery;
  private final RetryPolicy policy;
  private final MailboxTimer timer;

  LinkWatchdog(
      Clock clock,
      QueryExecution execution,
      AttemptSupervisor supervisor,
      ResultDelivery delivery) {
    this.clock = clock;
    this.supervisor = supervisor;
    this.delivery = delivery;
    this.policy = execution.getRetryPolicy();
    this.timer = execution.createTimer(this::checkLinkWait);
  }

  void handleStart(Placement placement) {
    if (policy.hasWaitedForLinks() && placement.shares().size() > 1) {
      timer.startTimer(policy.computeRemainingLinkWait(placement));
    }
  }

  void cancelTimer() {
    timer.cancelTimer();
  }

  /** Records that a link between the workers of {@code attempt} has failed. */
  void recordLinkFailure(Attempt attempt) {
    long ageNanos = attempt.getStalls().computeAgeNanos(clock.getNanos());
    if (attempt.getStalls().hasProgressed()
        && ageNanos <= FaultTimeouts.MAX_LINK_TIMEOUT.toNanos()) {
      // The link may have been cut from the start, so the attempt's work was only a wait.
      policy.recordLinkWait(false, ageNanos, attempt.getPlacement());
      return;
    }
    long waitNanos = computeWaitNanos(attempt);
    // Beyond the time in which a link fails, a committed attempt may have waited for its client.
    policy.recordLinkWait(
        attempt.getStalls().hasProgressed(),
        delivery.isCommitted()
            ? Math.min(waitNanos, FaultTimeouts.LINK_TIMEOUT.toNanos())
            : waitNanos,
        attempt.getPlacement());
  }

  /** Ends an attempt whose wait, after those for failed links, exceeds the limit of their sum. */
  private void checkLinkWait() {
    Attempt attempt = supervisor.getLiveAttempts().getLast();
    if (delivery.isCommitted() || !attempt.isRunning() || attempt.getStalls().hasProgressed()) {
      return;
    }
    long remainingNanos =
        policy.computeRemainingLinkWait(attempt.getPlacement()) - computeWaitNanos(attempt);
    if (remainingNanos > 0) {
      timer.startTimer(remainingNanos);
      return;
    }
    recordLinkFailure(attempt);
    supervisor.handleFailure(
        attempt,
        new QueryException(
            SqlState.CONNECTION_FAILURE,
            "links between workers have failed, and the next attempt has made no progress"),
        false);
  }

  private long computeWaitNanos(Attempt attempt) {
    return attempt.getStalls().computeWaitNanos(clock.getNanos());
  }
}
