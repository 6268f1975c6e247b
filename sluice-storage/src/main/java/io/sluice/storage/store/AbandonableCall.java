package io.sluice.storage.store;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs a system call that may never return on a thread of its own. The call cannot be aborted, but
 * a caller with a {@link ReadCancellation} can stop waiting and free its memory, and a virtual
 * thread frees its carrier.
 */
final class AbandonableCall {
  /** A blocked call would pin the carrier of a virtual thread. */
  static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("sluice-file-call-", 0).daemon().factory());

  private AbandonableCall() {}

  /**
   * Returns the result of {@code call}, or fails with 57014 once the caller's reads are canceled,
   * or with 58030 after its {@link CallTimeout}.
   *
   * @param call must not reference the caller's buffers
   * @param discardAction receives the result of an abandoned call
   */
  static <T> T runCall(StoredObject object, Supplier<T> call, Consumer<T> discardAction) {
    if (!ReadCancellation.isCancelable() && !Thread.currentThread().isVirtual()) {
      return call.get();
    }
    CallTimeout.checkNotBlocked(object);
    CompletableFuture<T> result = CompletableFuture.supplyAsync(call, EXECUTOR);
    AtomicBoolean hasTimedOut = new AtomicBoolean();
    if (ReadCancellation.awaitUnlessCanceled(
        result,
        elapsed -> {
          hasTimedOut.set(CallTimeout.tryTimeOutCall(object, result, elapsed));
          return hasTimedOut.get();
        })) {
      if (result.isCompletedExceptionally()) {
        throw QueryException.wrapFailure(result.exceptionNow());
      }
      return result.resultNow();
    }
    var _ = result.thenAcceptAsync(discardAction, EXECUTOR);
    throw hasTimedOut.get()
        ? CallTimeout.createError(object)
        : new QueryException(
            SqlState.QUERY_CANCELED,
            "the read of \"%s\" was canceled".formatted(object.location()));
  }
}
