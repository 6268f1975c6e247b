package io.sluice.cluster.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs actions one at a time and in order, without a thread of its own. The caller that finds the
 * mailbox idle runs its action and then those that arrived meanwhile. No lock is held during an
 * action, and an action that submits another is never re-entered.
 */
final class Mailbox {
  private final Consumer<Throwable> failureHandler;

  @GuardedBy("this")
  private @Nullable ArrayDeque<Runnable> waitingActions;

  @GuardedBy("this")
  private boolean isRunning;

  /** Creates a mailbox that passes whatever an action throws to {@code failureHandler}. */
  Mailbox(Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
  }

  void submitAction(Runnable action) {
    synchronized (this) {
      if (isRunning) {
        if (waitingActions == null) {
          waitingActions = new ArrayDeque<>(4);
        }
        waitingActions.add(action);
        return;
      }
      isRunning = true;
    }
    for (Runnable next = action; next != null; next = takeAction()) {
      try {
        next.run();
      } catch (RuntimeException | Error failure) {
        failureHandler.accept(failure);
      }
    }
  }

  private synchronized @Nullable Runnable takeAction() {
    Runnable action = waitingActions == null ? null : waitingActions.poll();
    isRunning = action != null;
    return action;
  }
}
