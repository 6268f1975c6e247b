package io.sluice.server.postgres;

import io.sluice.runtime.error.QueryException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** The unfinished handling of one message. Later messages wait for it. */
@FunctionalInterface
interface Operation {
  Operation COMPLETED = () -> true;

  /**
   * Does what is possible without blocking.
   *
   * @return true if the operation is complete; false if an event that wakes the connection is due
   * @throws QueryException if the operation failed
   */
  boolean advance();

  /** Returns an operation that passes the value of {@code future} to {@code consumer}. */
  static <T> Operation awaitValue(
      CompletableFuture<T> future, Runnable scheduleWakeUp, Consumer<T> consumer) {
    if (!future.isDone()) {
      future.whenComplete((_, _) -> scheduleWakeUp.run());
    }
    return () -> {
      if (!future.isDone()) {
        return false;
      }
      try {
        consumer.accept(future.join());
      } catch (CompletionException e) {
        throw QueryException.wrapFailure(e.getCause() == null ? e : e.getCause());
      }
      return true;
    };
  }
}
