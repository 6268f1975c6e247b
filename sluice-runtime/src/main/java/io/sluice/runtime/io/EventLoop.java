package io.sluice.runtime.io;

import io.sluice.runtime.error.BackgroundFailures;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Runs submitted and scheduled non-blocking actions one at a time, submitted ones in order. */
public interface EventLoop extends Executor, Timer {
  /**
   * Returns an event loop that runs on {@code executor}, which must have a single thread. Once that
   * has shut down, it drops further actions, as it does those that were scheduled: operations on
   * other threads may outlast it.
   */
  static EventLoop wrapExecutor(ScheduledExecutorService executor) {
    return new EventLoop() {
      @Override
      public void execute(Runnable action) {
        try {
          executor.execute(() -> runAction(action));
        } catch (RejectedExecutionException rejection) {
          throwIfRunning(rejection);
        }
      }

      @Override
      public Timeout scheduleAction(long delayNanos, Runnable action) {
        try {
          ScheduledFuture<?> future =
              executor.schedule(() -> runAction(action), delayNanos, TimeUnit.NANOSECONDS);
          return () -> future.cancel(false);
        } catch (RejectedExecutionException rejection) {
          throwIfRunning(rejection);
          return () -> {};
        }
      }

      private static void runAction(Runnable action) {
        BackgroundFailures.runAction(() -> HandlerBudget.runAction(action));
      }

      private void throwIfRunning(RejectedExecutionException rejection) {
        if (!executor.isShutdown()) {
          throw rejection;
        }
      }
    };
  }
}
