package io.sluice.runtime.io;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** The outcome of an operation submitted to an {@link IoExecutor}. */
public final class IoFuture<T> {
  private @Nullable T result;
  private @Nullable QueryException failure;
  private volatile boolean done;

  IoFuture() {}

  public boolean isDone() {
    return done;
  }

  /**
   * Returns the result of the completed operation.
   *
   * @throws QueryException if the operation failed; an I/O exception has SQLSTATE 58030
   */
  public T getResult() {
    if (!done) {
      throw new IllegalStateException("I/O operation has not completed");
    }
    if (failure != null) {
      throw failure;
    }
    return Objects.requireNonNull(result, "I/O operation returned null");
  }

  void completeFrom(Callable<T> operation) {
    try {
      result = operation.call();
    } catch (IOException | UncheckedIOException exception) {
      failure = new QueryException(SqlState.IO_ERROR, "I/O error: " + exception, exception);
    } catch (Throwable exception) {
      failure = QueryException.wrapFailure(exception);
    }
    done = true;
  }
}
