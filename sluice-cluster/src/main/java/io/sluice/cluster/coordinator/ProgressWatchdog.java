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
      inheritedTickCount =
          hasLasted(attemptTickCount, FaultTimeouts.MIN_PROGRESS_TIME) ? 0 : inheritedTickCount;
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
      timer.startTimer(FaultTimeouts.WATCHDOG_TICK.toNanos());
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
        && hasLasted(waitTickCount, FaultTimeouts.MAX_WAIT)
        && hasLasted(attemptWaitTickCount, FaultTimeouts.MIN_ATTEMPT_WAIT)) {
      execution.failQuery(
          new QueryException(
              SqlState.CONNECTION_FAILURE,
              "the query has made no progress for elapsed_millis=%d after a fault: %s"
                  .formatted(FaultTimeouts.WATCHDOG_TICK.toMillis() * waitTickCount, fault)));
    } else if (supervisor.findIntermittentWorker() instanceof Member worker) {
      if (hasLasted(++intermittentTickCount, FaultTimeouts.MAX_INTERMITTENT_WAIT)) {
        supervisor.failOldestAttempt(worker);
      }
    } else if (supervisor.waitsForSlowWorker()
        && hasLasted(++slowWorkerTickCount, FaultTimeouts.MAX_SLOW_WORKER_WAIT)
        && supervisor.tryLeaveSlowWorkers()) {
      slowWorkerTickCount = 0;
    } else if (!hasHedged && hasLasted(attemptWaitTickCount, FaultTimeouts.STALLED_READ_WAIT)) {
      hasHedged = supervisor.tryHedgeStalledReads();
    }
  }

  private static boolean hasLasted(int tickCount, Duration duration) {
    return FaultTimeouts.WATCHDOG_TICK.multipliedBy(tickCount).compareTo(duration) >= 0;
  }
}
