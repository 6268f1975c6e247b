package io.sluice.cluster.coordinator;

import io.sluice.cluster.protocol.DeliveryMessage;
import io.sluice.runtime.io.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Decides whether an attempt is client-blocked. Confined to the query's mailbox.
 *
 * <p>It becomes so when its chunks have waited for the client for {@link #DELAY_NANOS} in total,
 * and stops being so when the client has waited for a chunk for as long without a break. A client
 * that reads in short bursts therefore stays blocked.
 */
final class ClientMonitor {
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long PROGRESS_INTERVAL_NANOS = DeliveryMessage.PROGRESS_INTERVAL.toNanos();

  private final Clock clock;
  private final QueryExecution execution;
  private final MailboxTimer progressTimer;
  private boolean isReportingProgress;
  private long reportedProgress;
  private final MailboxTimer timer;
  private final Consumer<Boolean> listener;
  private boolean isBlocked;
  private boolean hasUnreadChunks;
  private long changeNanos;

  /** The time for which chunks have waited since the attempt was last not blocked. */
  private long unreadNanos;

  ClientMonitor(Clock clock, QueryExecution execution, Consumer<Boolean> listener) {
    this.clock = clock;
    this.timer = execution.createTimer(this::toggleState);
    this.listener = listener;
    this.execution = execution;
    this.progressTimer = execution.createTimer(this::reportProgress);
  }

  /** Records whether chunks now wait for the client's demand. */
  void recordState(boolean hasUnreadChunks) {
    if (hasUnreadChunks == this.hasUnreadChunks) {
      return;
    }
    long nanos = clock.getNanos();
    unreadNanos += hasUnreadChunks ? 0 : nanos - changeNanos;
    changeNanos = nanos;
    this.hasUnreadChunks = hasUnreadChunks;
    if (hasUnreadChunks == isBlocked) {
      timer.cancelTimer();
    } else {
      timer.startTimer(isBlocked ? DELAY_NANOS : DELAY_NANOS - unreadNanos);
    }
  }

  /** From now on, repeats the blocked state to the listener while the client reads. */
  void startReportingProgress() {
    if (!isReportingProgress) {
      isReportingProgress = true;
      reportedProgress = execution.countClientProgress();
      progressTimer.startTimer(PROGRESS_INTERVAL_NANOS);
    }
  }

  void stopMonitor() {
    timer.cancelTimer();
    progressTimer.cancelTimer();
  }

  private void reportProgress() {
    long progress = execution.countClientProgress();
    if (isBlocked && progress != reportedProgress) {
      listener.accept(true);
    }
    reportedProgress = progress;
    progressTimer.startTimer(PROGRESS_INTERVAL_NANOS);
  }

  private void toggleState() {
    isBlocked = !isBlocked;
    unreadNanos = 0;
    listener.accept(isBlocked);
  }
}
