package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Tells when a starting worker should get queries, and when it is ready. Thread-safe. A cache
 * without coordinators never starts a warm-up.
 */
public final class WarmUp {
  /** A worker that is still loading gets queries after this long. */
  private static final long LOAD_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** A worker is ready once its compilers have worked for less than this share of an interval. */
  private static final double MAX_COMPILATION_SHARE = 0.2;

  private static final long COMPILATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_COMPILATION_INTERVAL_COUNT = 9;

  private enum State {
    /** Waits for the worker's buckets and a coordinator's advice, and then for their loads. */
    LOADING,
    /** Runs queries, since only they make the JVM compile the operators. */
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

  @GuardedBy("this")
  private LongSupplier compilationMillis = () -> 0;

  @GuardedBy("this")
  private long previousCompilationMillis;

  @GuardedBy("this")
  private int intervalCount;

  WarmUp(BackgroundQueue steps, Clock clock) {
    this.steps = steps;
    this.clock = clock;
  }

  /** Starts the warm-up. {@code compilationMillis} returns the JVM's total compilation time. */
  synchronized void startLoading(LongSupplier compilationMillis) {
    this.compilationMillis = compilationMillis;
    state = State.LOADING;
    stateStartNanos = clock.getNanos();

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
                    && !steps.isBusy(BackgroundQueue.LoadPriority.OWNED)
                    && !steps.isBusy(BackgroundQueue.LoadPriority.STANDBY)));
    if (state == State.LOADING && (isLoaded || elapsedNanos > LOAD_TIMEOUT_NANOS)) {
      state = hasHotColumns ? State.COMPILING : State.READY;
      stateStartNanos += elapsedNanos;
      previousCompilationMillis = compilationMillis.getAsLong();
      steps.setUnrestricted(false);
    } else if (state == State.COMPILING && elapsedNanos > COMPILATION_INTERVAL_NANOS) {
      long addedMillis = compilationMillis.getAsLong() - previousCompilationMillis;
      boolean isCompiled =
          TimeUnit.MILLISECONDS.toNanos(addedMillis) < MAX_COMPILATION_SHARE * elapsedNanos;
      state = isCompiled || ++intervalCount == MAX_COMPILATION_INTERVAL_COUNT ? State.READY : state;
      stateStartNanos += elapsedNanos;
      previousCompilationMillis += addedMillis;
    }
    return state;
  }
}
