package io.sluice.storage.store;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.BlockingCalls;
import io.sluice.runtime.io.ThreadPoolIoExecutor;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one thread at a time run a blocking read, whose result the others then find in a cache.
 * Unlike the waiters of a lock, they leave when their scan is canceled, all get the I/O error of
 * the read, and do not keep an I/O thread from other work while it is slow. Thread-safe.
 */
public final class ExclusiveRead {
  private static final long SLOW_READ_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** {@code end} completes with the I/O error of the read, if it has one. */
  private record RunningRead(
      long startNanos, ReadProgress progress, CompletableFuture<Optional<QueryException>> end) {}

  @GuardedBy("this")
  private @Nullable RunningRead running;

  /** Runs {@code reader} once no other is running. Calls do not nest. */
  public <T> T runRead(Supplier<T> reader) {
    BlockingCalls.checkMonitors();
    ReadProgress progress = new ReadProgress();
    while (tryStartRead(progress) instanceof RunningRead other) {
      other.progress().addCurrentWaiter();
      awaitRead(other);
    }
    progress.addCurrentWaiter();
    QueryException ioError = null;
    try {
      return progress.runReads(reader);
    } catch (QueryException failure) {
      ioError = failure.getSqlState() == SqlState.IO_ERROR ? failure : null;
      throw failure;
    } finally {
      takeRunningRead().end().complete(Optional.ofNullable(ioError));
    }
  }

  /** Returns null on success, or else the read that is running. */
  private synchronized @Nullable RunningRead tryStartRead(ReadProgress progress) {
    RunningRead other = running;
    if (other == null) {
      running = new RunningRead(System.nanoTime(), progress, new CompletableFuture<>());
    }
    return other;
  }

  private synchronized RunningRead takeRunningRead() {
    RunningRead read = requireNonNull(running);
    running = null;
    return read;
  }

  private static void awaitRead(RunningRead read) {
    if (System.nanoTime() - read.startNanos() > SLOW_READ_NANOS) {
      ThreadPoolIoExecutor.detachCurrentOperation();
    }
    if (!ReadCancellation.awaitUnlessCanceled(read.end())) {
      throw new QueryException(SqlState.QUERY_CANCELED, "the wait for another read was canceled");
    }
    read.end()
        .join()
        .ifPresent(failure -> {
          throw failure;
        });
  }
}
