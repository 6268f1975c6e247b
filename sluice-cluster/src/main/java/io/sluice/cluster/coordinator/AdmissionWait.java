package io.sluice.cluster.coordinator;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time that one query spends in admission queues, summed over its tenant's slot and all
 * of its attempts. Confined to the query's mailbox.
 */
final class AdmissionWait {
  private final Backlogs backlogs;
  private final QueryExecution execution;
  private final Duration queueTimeout;
  private final MailboxTimer queueTimer;

  /** Null while the query does not wait. */
  private Backlogs.@Nullable Key queue;

  AdmissionWait(CoordinatorContext context, QueryExecution execution) {
    this.backlogs = context.backlogs();
    this.execution = execution;
    this.queueTimeout = context.settings().limits().queueTimeout();
    this.queueTimer = execution.createTimer(this::failOnTimeout);
  }

  /** Begins a wait unless one has begun. Throws if it is predicted to exceed a timeout. */
  void beginWait(Backlogs.Key key) {
    if (queue != null) {
      return;
    }
    QueryRecord record = execution.getRecord();
    record.recordWait();
    long remainingNanos = queueTimeout.toNanos() - record.getQueuedNanos();
    long predictedNanos = backlogs.predictWaitNanos(key);
    checkTimeout(predictedNanos, "queue_timeout", remainingNanos);
    checkTimeout(predictedNanos, "statement_timeout", execution.getRemainingStatementNanos());
    queue = key;
    backlogs.addQuery(key);
    queueTimer.startTimer(remainingNanos);
  }

  /** Ends the current wait, if any. */
  void endWait(boolean isAdmitted) {
    if (queue != null) {
      backlogs.removeQuery(queue, isAdmitted);
      queue = null;
      queueTimer.cancelTimer();
    }
  }

  private static void checkTimeout(long predictedNanos, String timeoutName, long remainingNanos) {
    if (predictedNanos > Math.max(0, remainingNanos)) {
      throw new QueryException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the query cannot be admitted within %s: predicted_wait_millis=%d, remaining_millis=%d"
              .formatted(
                  timeoutName,
                  TimeUnit.NANOSECONDS.toMillis(predictedNanos),
                  TimeUnit.NANOSECONDS.toMillis(remainingNanos)));
    }
  }

  private void failOnTimeout() {
    execution.failQuery(
        new QueryException(
            SqlState.INSUFFICIENT_RESOURCES,
            "the query was not admitted within queue_timeout_millis=" + queueTimeout.toMillis()));
  }
}
