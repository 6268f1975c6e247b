package io.sluice.runtime.io;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The independent steps of one operation, which any thread may take. The operation's own thread
 * takes all that remain, so it waits only for steps that are running. Thread-safe.
 */
final class ParallelSteps {
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  @GuardedBy("this")
  private final Queue<Runnable> queuedSteps = new ArrayDeque<>();

  @GuardedBy("this")
  private int unfinishedCount;

  @GuardedBy("this")
  private @Nullable Throwable firstFailure;

  /** Takes {@code stepCount} steps, at least one. */
  ParallelSteps(int stepCount, IntConsumer step) {
    queuedSteps.addAll(
        IntStream.range(0, stepCount)
            .<Runnable>mapToObj(index -> () -> step.accept(index))
            .toList());
    this.unfinishedCount = stepCount;
  }

  void runQueuedSteps() {
    for (Runnable step = pollStep(); step != null; step = pollStep()) {
      Throwable stepFailure = null;
      try {
        step.run();
      } catch (Throwable failure) {
        stepFailure = failure;
      }
      finishStep(stepFailure);
    }
  }

  /** Returns when all steps have ended, and throws the first failure of any. */
  void awaitSteps() {
    end.join();
    synchronized (this) {
      if (firstFailure != null) {
        throw QueryException.wrapFailure(firstFailure);
      }
    }
  }

  private synchronized @Nullable Runnable pollStep() {
    return queuedSteps.poll();
  }

  private synchronized void finishStep(@Nullable Throwable failure) {
    firstFailure = firstFailure == null ? failure : firstFailure;
    if (--unfinishedCount == 0) {
      end.complete(null);
    }
  }
}
