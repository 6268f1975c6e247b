package io.sluice.runtime.error;

import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the exceptions of this process that reach no caller. Each is a bug. */
public final class BackgroundFailures {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundFailures.class);
  private static final AtomicLong FAILURE_COUNT = new AtomicLong();

  private BackgroundFailures() {}

  /** Records the exception that ends any thread without a handler of its own. */
  public static void installHandler() {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> recordFailure("An exception ended thread=" + thread, failure));
  }

  /** Runs {@code action} for an executor that would keep its exception in an unread future. */
  public static void runAction(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error failure) {
      recordFailure("An action of an event loop threw", failure);
    }
  }

  public static void recordFailure(String message, Throwable failure) {
    FAILURE_COUNT.incrementAndGet();
    LOGGER.error(message, failure);
  }

  public static long getFailureCount() {
    return FAILURE_COUNT.get();
  }
}
