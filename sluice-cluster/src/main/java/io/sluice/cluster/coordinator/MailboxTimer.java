package io.sluice.cluster.coordinator;

import io.sluice.runtime.io.Timer;
import org.jspecify.annotations.Nullable;

/**
 * A timer with one purpose, whose action runs in a query's mailbox. Confined to that mailbox. The
 * action never runs after {@link #cancelTimer}, even if it was already due.
 */
final class MailboxTimer {
  private final Timer timer;
  private final Mailbox mailbox;
  private final Runnable action;
  private Timer.@Nullable Timeout timeout;
  private int generation;

  MailboxTimer(Timer timer, Mailbox mailbox, Runnable action) {
    this.timer = timer;
    this.mailbox = mailbox;
    this.action = action;
  }

  boolean isRunning() {
    return timeout != null;
  }

  /** Runs the action after {@code delayNanos}, instead of any earlier schedule. */
  void startTimer(long delayNanos) {
    cancelTimer();
    int startedGeneration = generation;
    timeout =
        timer.scheduleAction(
            Math.max(0, delayNanos),
            () -> mailbox.submitAction(() -> handleExpiry(startedGeneration)));
  }

  void cancelTimer() {
    if (timeout != null) {
      timeout.cancel();
      timeout = null;
      generation++;
    }
  }

  private void handleExpiry(int startedGeneration) {
    if (startedGeneration == generation) {
      timeout = null;
      action.run();
    }
  }
}
