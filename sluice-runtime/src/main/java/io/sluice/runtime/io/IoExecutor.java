package io.sluice.runtime.io;

import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.scheduler.Waker;
import java.util.concurrent.Callable;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs blocking operations outside the compute threads, in the priority order of their queries. */
@FunctionalInterface
public interface IoExecutor {
  /** Runs each operation on the calling thread. For tests and tools without a scheduler. */
  IoExecutor DIRECT = (group, operation) -> operation.run();

  /**
   * Runs {@code operation}, which reports its own completion and failure.
   *
   * @param group the query that waits for the operation, or null for background work, which has the
   *     lowest priority
   */
  void execute(@Nullable TaskGroup group, Runnable operation);

  /**
   * Like {@link #execute}, for a short read of a local disk. It does not queue behind other
   * operations.
   */
  default void executeDiskRead(@Nullable TaskGroup group, Runnable operation) {
    execute(group, operation);
  }

  /** Returns how many operations can run at once. */
  default int getThreadCount() {
    return 1;
  }

  /** Returns how many threads {@link #runSteps} would now use at most, the caller's included. */
  default int countAvailableThreads() {
    return 1;
  }

  /**
   * Runs {@code step} for each index below the positive {@code stepCount}, and returns when all
   * have ended. Idle threads take some of them, on behalf of the query whose operation is calling.
   */
  default void runSteps(int stepCount, IntConsumer step) {
    IntStream.range(0, stepCount).forEach(step);
  }

  /** Runs {@code operation}, completes the returned future, and then calls {@code onCompletion}. */
  default <T> IoFuture<T> submit(
      @Nullable TaskGroup group, Callable<T> operation, Waker onCompletion) {
    IoFuture<T> future = new IoFuture<>();
    execute(
        group,
        () -> {
          future.completeFrom(operation);
          onCompletion.wake();
        });
    return future;
  }
}
