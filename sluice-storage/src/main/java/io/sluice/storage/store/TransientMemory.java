package io.sluice.storage.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.BackgroundFailures;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.BlockingCalls;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of concurrent steps that no query owns, such as parsing footers. Small steps
 * share an allowance of the heap outside the pool. Large ones run one at a time, beside the small
 * ones, and reserve in the pool what exceeds a second allowance. A slow step on a remote file
 * trades its share of the allowance for a reservation in the pool, so that other steps need not
 * wait. Thread-safe.
 */
public final class TransientMemory {
  private static final int POOL_DIVISOR = 32;
  private static final int MIN_ALLOWANCE_BYTES = 2 << 20;
  private static final long SLOW_STEP_MILLIS = 2000;
  private static final long SLOW_REMOTE_STEP_MILLIS = 200;

  private final MemoryPool pool;
  private final @Nullable StallMonitor stalls;
  private final int allowanceBytes;
  private final Semaphore sharedBytes;
  private final Semaphore largeStep = new Semaphore(1, true);

  /** The slow steps that have moved to the pool. */
  private final Set<RunningStep> movedSteps = ConcurrentHashMap.newKeySet();

  public TransientMemory(MemoryPool pool, @Nullable StallMonitor stalls) {
    this.stalls = stalls;
    this.pool = pool;
    this.allowanceBytes =
        Math.clamp(pool.getCapacityBytes() / POOL_DIVISOR, MIN_ALLOWANCE_BYTES, Integer.MAX_VALUE);
    this.sharedBytes = new Semaphore(allowanceBytes);
  }

  /**
   * Runs {@code step}, which allocates up to {@code byteCount} bytes to read the metadata of the
   * file at {@code location}. Blocks for its turn, and fails with 53200 if the pool has no room.
   */
  public <T> T runStep(long byteCount, String location, Supplier<T> step) {
    if (location.startsWith("s3")) {
      return runTimedStep(byteCount, location, SLOW_STEP_MILLIS, step);
    }
    return StallMonitor.runHolder(
        stalls, acquirePermits(byteCount, location), () -> runPermitted(byteCount, location, step));
  }

  /** The same for a step that only reads from a socket, at the pace of its peer. */
  public <T> T runRemoteStep(long byteCount, String location, Supplier<T> step) {
    return runTimedStep(byteCount, location, SLOW_REMOTE_STEP_MILLIS, step);
  }

  private <T> T runTimedStep(long byteCount, String location, long slowMillis, Supplier<T> step) {
    RunningStep running = new RunningStep(acquirePermits(byteCount, location));
    try {
      return runPermitted(
          byteCount,
          location,
          () -> {
            running.scheduleMove(Math.min(byteCount, allowanceBytes), slowMillis);
            return step.get();
          });
    } finally {
      running.endStep();
    }
  }

  private final class RunningStep {
    @GuardedBy("this")
    private final PinnedMemory memory = new PinnedMemory(pool);

    @GuardedBy("this")
    private @Nullable Runnable permitRelease;

    /** Completes with true when the step is slow, and with false to cancel that timer. */
    @GuardedBy("this")
    private CompletableFuture<Boolean> timeout = new CompletableFuture<>();

    private final CompletableFuture<Boolean> end = new CompletableFuture<>();

    RunningStep(Runnable permitRelease) {
      this.permitRelease = permitRelease;
    }

    synchronized void scheduleMove(long byteCount, long delayMillis) {
      timeout =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, delayMillis, TimeUnit.MILLISECONDS);
      BackgroundFailures.addCallback(
          timeout,
          (isSlow, _) -> {
            if (isSlow) {
              // A reservation may evict, which must not delay the JVM's other timers.
              AbandonableCall.EXECUTOR.execute(() -> tryMoveToPool(byteCount, delayMillis));
            }
          });
    }

    /** Slow steps leave a quarter of the pinned memory to the catalog. */
    private synchronized void tryMoveToPool(long byteCount, long retryMillis) {
      if (permitRelease == null) {
        return;
      } else if (memory.tryResize(byteCount, memory.getLimitBytes() / 4)) {
        movedSteps.add(this);
        releasePermits();
      } else {
        scheduleMove(byteCount, retryMillis);
      }
    }

    synchronized void endStep() {
      timeout.complete(false);
      releasePermits();
      memory.tryResize(0);
      movedSteps.remove(this);
      end.complete(true);
    }

    @GuardedBy("this")
    private void releasePermits() {
      if (permitRelease != null) {
        permitRelease.run();
        permitRelease = null;
      }
    }
  }

  /** Returns the action that releases them. */
  private Runnable acquirePermits(long byteCount, String location) {
    BlockingCalls.checkMonitors();
    boolean isLarge = byteCount > allowanceBytes / 2;
    Semaphore semaphore = isLarge ? largeStep : sharedBytes;
    int permitCount = isLarge ? 1 : (int) byteCount;
    try {
      semaphore.acquire(permitCount);
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw ObjectStore.createIoError(location, failure);
    }
    return () -> semaphore.release(permitCount);
  }

  private <T> T runPermitted(long byteCount, String location, Supplier<T> step) {
    return byteCount <= allowanceBytes ? step.get() : runPinned(byteCount, location, step);
  }

  private <T> T runPinned(long byteCount, String location, Supplier<T> step) {
    PinnedMemory memory = new PinnedMemory(pool);
    // Beside slow steps, this one runs only if that leaves half of the pinned memory to the
    // catalog.
    for (RunningStep moved : List.copyOf(movedSteps)) {
      if (memory.tryResize(byteCount - allowanceBytes, memory.getLimitBytes() / 2)) {
        break;
      }
      BlockingCalls.awaitResult(moved.end);
    }
    if (!memory.tryResize(byteCount - allowanceBytes)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "no memory for byte_count=%d to read the metadata of file \"%s\""
              .formatted(byteCount, location));
    }
    try {
      return step.get();
    } finally {
      memory.tryResize(0);
    }
  }
}
