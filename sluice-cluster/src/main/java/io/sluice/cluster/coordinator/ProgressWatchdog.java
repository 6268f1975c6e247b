package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.Member;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time that one query waits without progress once it has met a fault, whatever it waits
 * for. One clock spans all its attempts. Confined to the query's mailbox.
 *
 * <p>It counts ticks and not time, so that a pause of the coordinator is no wait. The timer starts
 * with the first report or fault, which most short queries do not have.
 */
final class ProgressWatchdog {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(500);

  /** After this wait, a query is hedged once without the workers whose reads are stalled. */
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(6);

  private static final Duration MAX_WAIT = Duration.ofSeconds(26);

  /** An attempt that starts shortly before {@link #MAX_WAIT} still gets this long to progress. */
  private static final Duration MIN_ATTEMPT_WAIT = Duration.ofSeconds(3);

  /** Earlier progress of an attempt may only repeat what preceded the wait of the previous one. */
  private static final Duration MIN_RECOVERY_TIME = Duration.ofSeconds(5);

  /** A worker that keeps pausing still supplies a few rows between its pauses. */
  private static final Duration MAX_INTERMITTENT_WAIT = Duration.ofSeconds(8);

  /** After this time on slow workers that are not ejected, a query tries to do without them. */
  private static final Duration MAX_SLOW_WORKER_WAIT = Duration.ofSeconds(4);

  private final QueryExecution execution;
  private final MailboxTimer timer;
  private boolean isActive;
  private boolean hasHedged;

  /** Describes the latest fault. */
  private @Nullable String fault;

  /** Includes {@code inheritedTickCount}. */
  private int waitTickCount;

  /** The wait that preceded the latest attempt, until that has recovered. */
  private int inheritedTickCount;

  private int attemptTickCount;

  /** The wait for intermittent workers since the start of the latest attempt. */
  private int intermittentTickCount;

  /** The wait of all attempts for slow workers. */
  private int slowWorkerTickCount;

  ProgressWatchdog(QueryExecution execution) {
    this.execution = execution;
    this.timer = execution.createTimer(this::handleTick);
  }

  void recordAttemptStart() {
    inheritedTickCount = waitTickCount;
    attemptTickCount = 0;
    intermittentTickCount = 0;
    resumeTimer();
  }

  /** Records a worker's report on a live attempt. */
  void recordReport(boolean hasProgressed) {
    if (hasProgressed) {
      inheritedTickCount = hasLasted(attemptTickCount, MIN_RECOVERY_TIME) ? 0 : inheritedTickCount;
      waitTickCount = inheritedTickCount;
    }
    isActive = true;
    resumeTimer();
  }

  void recordFault(String description) {
    fault = description;
    isActive = true;
    resumeTimer();
  }

  /** Cancels the waits so far, also those of earlier attempts. */
  void endWait() {
    inheritedTickCount = 0;
    waitTickCount = 0;
  }

  /** Continues after a wait that does not count; see {@link AttemptSupervisor#waitsForWorkers}. */
  void resumeTimer() {
    if (isActive && !timer.isRunning()) {
      timer.startTimer(TICK_INTERVAL.toNanos());
    }
  }

  void cancelTimer() {
    timer.cancelTimer();
  }

  private void handleTick() {
    if (!(execution.findSupervisor() instanceof AttemptSupervisor supervisor
        && supervisor.waitsForWorkers())) {
      return;
    }
    waitTickCount++;
    attemptTickCount++;
    resumeTimer();
    int attemptWaitTickCount = waitTickCount - inheritedTickCount;
    if (fault != null
        && hasLasted(waitTickCount, MAX_WAIT)
        && hasLasted(attemptWaitTickCount, MIN_ATTEMPT_WAIT)) {
      execution.failQuery(
          new QueryException(
              SqlState.CONNECTION_FAILURE,
              "the query has made no progress for elapsed_millis=%d after a fault: %s"
                  .formatted(TICK_INTERVAL.toMillis() * waitTickCount, fault)));
    } else if (supervisor.findIntermittentWorker() instanceof Member worker) {
      if (hasLasted(++intermittentTickCount, MAX_INTERMITTENT_WAIT)) {
        supervisor.failOldestAttempt(worker);
      }
    } else if (supervisor.waitsForSlowWorker()
        && hasLasted(++slowWorkerTickCount, MAX_SLOW_WORKER_WAIT)
        && supervisor.tryLeaveSlowWorkers()) {
      slowWorkerTickCount = 0;
    } else if (!hasHedged && hasLasted(attemptWaitTickCount, HEDGE_DELAY)) {
      hasHedged = supervisor.tryHedgeStalledReads();
    }
  }

  private static boolean hasLasted(int tickCount, Duration duration) {
    return TICK_INTERVAL.multipliedBy(tickCount).compareTo(duration) >= 0;
  }
}
