package io.sluice.runtime.error;

import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the exceptions of this process that reach no caller. Each is a bug. */
public final class BackgroundFailures {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundFailures.class);
  private static final AtomicLong FAILURE_COUNT = new AtomicLong();
  private static final AtomicReference<@Nullable Throwable> LAST_FAILURE = new AtomicReference<>();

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
      recordFailure("A timer or callback threw", failure);
    }
  }

  /** Like {@link CompletionStage#whenComplete}, for a caller that would drop the new stage. */
  public static <T> void addCallback(
      CompletionStage<T> stage, BiConsumer<? super T, ? super @Nullable Throwable> callback) {
    var _ =
        stage.whenComplete((value, failure) -> runAction(() -> callback.accept(value, failure)));
  }

  public static void recordFailure(String message, Throwable failure) {
    LAST_FAILURE.set(failure);
    FAILURE_COUNT.incrementAndGet();
    LOGGER.error(message, failure);
  }

  public static @Nullable Throwable findLastFailure() {
    return LAST_FAILURE.get();
  }

  public static long getFailureCount() {
    return FAILURE_COUNT.get();
  }
}
