package io.sluice.storage.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Moves the file system calls of virtual threads to platform threads. A call that blocks would keep
 * its carrier, and a few of them would stop all refreshes and S3 requests of the process.
 *
 * <p>Nested calls run directly, so a caller saves thread switches by moving several at once.
 */
final class PlatformCall {
  private static final int MIN_THREAD_COUNT = Runtime.getRuntime().availableProcessors();
  private static final long CHECK_INTERVAL_MILLIS = 200;
  private static final long THREAD_TIMEOUT_SECONDS = 10;

  /** A queue spares a burst of fast calls from starting or waking a thread each. */
  private static final ThreadPoolExecutor THREADS = createThreads();

  private static final AtomicBoolean IS_CHECK_SCHEDULED = new AtomicBoolean();

  @FunctionalInterface
  interface Call<T, E extends Exception> {
    T runCall() throws E;
  }

  @FunctionalInterface
  interface Action<E extends Exception> {
    void runAction() throws E;
  }

  private PlatformCall() {}

  /** Returns or throws what {@code call} does. Like a direct call, it cannot be interrupted. */
  @SuppressWarnings("unchecked")
  static <T, E extends Exception> T runCall(Call<T, E> call) throws E {
    if (!Thread.currentThread().isVirtual()) {
      return call.runCall();
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    THREADS.execute(() -> {
      try {
        result.complete(call.runCall());
      } catch (Throwable failure) {
        result.completeExceptionally(failure);
      }
    });
    scheduleCheck();
    result.handle((_, _) -> true).join();
    if (!result.isCompletedExceptionally()) {
      return result.resultNow();
    } else if (result.exceptionNow() instanceof Error error) {
      throw error;
    }
    throw (E) result.exceptionNow();
  }

  static <E extends Exception> void runAction(Action<E> action) throws E {
    var _ =
        runCall(() -> {
          action.runAction();
          return true;
        });
  }

  private static void scheduleCheck() {
    if (!IS_CHECK_SCHEDULED.get() && IS_CHECK_SCHEDULED.compareAndSet(false, true)) {
      long completedCount = THREADS.getCompletedTaskCount();
      CompletableFuture.delayedExecutor(
              CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, AbandonableCall.EXECUTOR)
          .execute(() -> checkProgress(completedCount));
    }
  }

  /** Doubles the threads while queued calls wait behind blocked ones. */
  private static void checkProgress(long previousCount) {
    if (THREADS.getActiveCount() == 0) {
      THREADS.setCorePoolSize(MIN_THREAD_COUNT);
    } else if (THREADS.getCompletedTaskCount() == previousCount && !THREADS.getQueue().isEmpty()) {
      THREADS.setCorePoolSize(Math.max(MIN_THREAD_COUNT, 2 * THREADS.getPoolSize()));
    }
    IS_CHECK_SCHEDULED.set(false);
    if (!THREADS.getQueue().isEmpty()) {
      scheduleCheck();
    }
  }

  private static ThreadPoolExecutor createThreads() {
    ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            MIN_THREAD_COUNT,
            Integer.MAX_VALUE,
            THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("sluice-catalog-io-", 0).daemon().factory());
    threads.allowCoreThreadTimeOut(true);
    return threads;
  }
}
