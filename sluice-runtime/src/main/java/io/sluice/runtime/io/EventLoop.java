package io.sluice.runtime.io;

import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Runs submitted and scheduled non-blocking actions one at a time, submitted ones in order. */
public interface EventLoop extends Executor, Timer {
  /** Returns an event loop that runs on {@code executor}, which must have a single thread. */
  static EventLoop wrapExecutor(ScheduledExecutorService executor) {
    return new EventLoop() {
      @Override
      public void execute(Runnable action) {
        executor.execute(action);
      }

      @Override
      public Timeout scheduleAction(long delayNanos, Runnable action) {
        ScheduledFuture<?> future = executor.schedule(action, delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
      }
    };
  }
}
