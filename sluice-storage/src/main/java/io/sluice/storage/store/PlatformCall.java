package io.sluice.storage.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Moves the file system calls of virtual threads to platform threads. A call that blocks would keep
 * its carrier, and a few of them would stop all refreshes and S3 requests of the process.
 */
final class PlatformCall {
  /** A call that has taken this long leaves its permit to the next. */
  private static final long SLOW_CALL_MILLIS = 50;

  /** Keeps a burst of fast calls from starting a thread each. */
  private static final Semaphore PERMITS =
      new Semaphore(2 * Runtime.getRuntime().availableProcessors());

  @FunctionalInterface
  interface Call<T, E extends Exception> {
    T runCall() throws E;
  }

  private PlatformCall() {}

  /** Returns or throws what {@code call} does. Like a direct call, it cannot be interrupted. */
  @SuppressWarnings("unchecked")
  static <T, E extends Exception> T runCall(Call<T, E> call) throws E {
    if (!Thread.currentThread().isVirtual()) {
      return call.runCall();
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    PERMITS.acquireUninterruptibly();
    try {
      AbandonableCall.EXECUTOR.execute(() -> {
        try {
          result.complete(call.runCall());
        } catch (Throwable failure) {
          result.completeExceptionally(failure);
        }
      });
      ignoreOutcome(result)
          .completeOnTimeout(false, SLOW_CALL_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    } finally {
      PERMITS.release();
    }
    ignoreOutcome(result).join();
    if (!result.isCompletedExceptionally()) {
      return result.resultNow();
    } else if (result.exceptionNow() instanceof Error error) {
      throw error;
    }
    throw (E) result.exceptionNow();
  }

  static void closeResource(Closeable resource) throws IOException {
    var _ =
        runCall(() -> {
          resource.close();
          return true;
        });
  }

  private static CompletableFuture<Boolean> ignoreOutcome(CompletableFuture<?> result) {
    return result.handle((_, _) -> true);
  }
}
