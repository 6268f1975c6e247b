package io.sluice.storage.store;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs a system call that may never return on a thread of its own. The call cannot be aborted, but
 * a caller with a {@link ReadCancellation} can stop waiting and free its memory.
 */
final class AbandonableCall {
  /** A blocked call would pin the carrier of a virtual thread. */
  static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("sluice-file-call-", 0).daemon().factory());

  private static final long POLL_INTERVAL_MILLIS = 200;

  private AbandonableCall() {}

  /**
   * Returns the result of {@code call}, or fails with 57014 once the caller's reads are canceled.
   *
   * @param call must not reference the caller's buffers
   * @param discardAction receives the result of an abandoned call
   */
  static <T> T runCall(String location, Supplier<T> call, Consumer<T> discardAction) {
    if (!ReadCancellation.isCancelable()) {
      return call.get();
    }
    CompletableFuture<T> result = CompletableFuture.supplyAsync(call, EXECUTOR);
    do {
      try {
        return result.get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        // The loop's condition decides.
      } catch (ExecutionException failure) {
        throw QueryException.wrapFailure(requireNonNull(failure.getCause()));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        break;
      }
    } while (!ReadCancellation.isReadCanceled());
    var _ = result.thenAcceptAsync(discardAction, EXECUTOR);
    throw new QueryException(
        SqlState.QUERY_CANCELED, "the read of \"%s\" was canceled".formatted(location));
  }
}
