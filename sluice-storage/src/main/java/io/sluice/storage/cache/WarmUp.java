package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Tells when a starting worker should get queries, and when it is ready. Thread-safe. A cache
 * without coordinators never starts a warm-up.
 */
public final class WarmUp {
  /** A worker that is still loading gets queries after this long. */
  private static final long LOAD_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  /**
   * Only queries compile the operators' code, so a worker runs them this long before it is ready.
   */
  private static final long COMPILATION_NANOS = TimeUnit.SECONDS.toNanos(15);

  private enum State {
    /** Waits for the worker's buckets and a coordinator's advice, and then for their loads. */
    LOADING,
    COMPILING,
    READY
  }

  private final BackgroundQueue steps;
  private final Clock clock;

  @GuardedBy("this")
  private State state = State.READY;

  @GuardedBy("this")
  private long stateStartNanos;

  @GuardedBy("this")
  private boolean hasBuckets;

  @GuardedBy("this")
  private boolean hasAdvice;

  @GuardedBy("this")
  private boolean hasHotColumns;

  WarmUp(BackgroundQueue steps, Clock clock) {
    this.steps = steps;
    this.clock = clock;
  }

  public synchronized void startLoading() {
    state = State.LOADING;
    stateStartNanos = clock.getNanos();
    hasBuckets = false;
    steps.setUnrestricted(true);
  }

  /** Notes that the loads of a coordinator's whole advice are queued. */
  public synchronized void recordAdvice(boolean namesHotColumns) {
    hasAdvice = true;
    hasHotColumns |= namesHotColumns;
  }

  public synchronized boolean isLoading() {
    return advanceState() == State.LOADING;
  }

  public synchronized boolean isReady() {
    return advanceState() == State.READY;
  }

  /** Notes that the loads of the worker's buckets are queued. */
  synchronized void recordBuckets() {
    hasBuckets = true;
  }

  @GuardedBy("this")
  private State advanceState() {
    long elapsedNanos = clock.getNanos() - stateStartNanos;
    boolean isLoaded =
        hasAdvice
            && (!hasHotColumns
                || (hasBuckets
                    && !steps.isBusy(BackgroundQueue.Urgency.OWNED)
                    && !steps.isBusy(BackgroundQueue.Urgency.STANDBY)));
    if (state == State.LOADING && (isLoaded || elapsedNanos > LOAD_TIMEOUT_NANOS)) {
      state = hasHotColumns ? State.COMPILING : State.READY;
      stateStartNanos += elapsedNanos;
      steps.setUnrestricted(false);
    } else if (state == State.COMPILING && elapsedNanos > COMPILATION_NANOS) {
      state = State.READY;
    }
    return state;
  }
}
