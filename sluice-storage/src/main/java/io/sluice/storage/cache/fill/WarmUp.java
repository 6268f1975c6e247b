package io.sluice.storage.cache.fill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.cache.resource.BackgroundQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells when a starting worker should get queries, and when it is ready. Thread-safe. A cache
 * without coordinators never starts a warm-up.
 */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  /** Loads that make no progress for this long no longer delay queries or readiness. */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private enum State {
    /** Waits for the worker's buckets and a coordinator's hint, and then until it holds a unit. */
    LOADING,
    /** Runs queries, since only they make the JVM compile the operators. */
    COMPILING,

    /** Stores its remaining units, so that a rolling restart may then stop their first owners. */
    REPLICATING,

    READY
  }

  private final BackgroundQueue steps;
  private final Clock clock;
  private final DoubleSupplier fillShare;
  private final HeldUnits heldUnits;

  @GuardedBy("this")
  private double previousFillShare;

  @GuardedBy("this")
  private long progressNanos;

  @GuardedBy("this")
  private State state = State.READY;

  @GuardedBy("this")
  private boolean hasBuckets;

  @GuardedBy("this")
  private boolean hasHint;

  @GuardedBy("this")
  private boolean hasHotColumns;

  @GuardedBy("this")
  private LongSupplier compilationMillis = () -> 0;

  private final CompilationWindow compilation = new CompilationWindow();

  public WarmUp(BackgroundQueue steps, Clock clock, DoubleSupplier fillShare, HeldUnits heldUnits) {
    this.heldUnits = heldUnits;
    this.fillShare = fillShare;
    this.steps = steps;
    this.clock = clock;
  }

  /** Starts the warm-up. {@code compilationMillis} returns the JVM's total compilation time. */
  public synchronized void startLoading(LongSupplier compilationMillis) {
    this.compilationMillis = compilationMillis;
    state = State.LOADING;
    progressNanos = clock.getNanos();

    steps.setUnrestricted(true);
  }

  /** Notes that the loads of a coordinator's whole hint are queued. */
  public synchronized void recordHint(boolean namesHotColumns) {
    hasHint = true;
    hasHotColumns |= namesHotColumns;
  }

  /** Like {@link Preloader#computeFillShare}, but 0 while the worker does not know what to load. */
  public synchronized double getFillShare() {
    return state == State.LOADING && !(hasHint && hasBuckets) ? 0 : fillShare.getAsDouble();
  }

  /** Returns whether the worker knows what it has to load. */
  public synchronized boolean hasHints() {
    return state != State.LOADING || hasHint;
  }

  public synchronized boolean isLoading() {
    return advanceState() == State.LOADING;
  }

  public synchronized boolean isCompiling() {
    return advanceState() == State.COMPILING;
  }

  public synchronized boolean isReady() {
    return advanceState() == State.READY;
  }

  /** Notes that the loads of the worker's buckets are queued. */
  public synchronized void recordBuckets() {
    hasBuckets = true;
  }

  @GuardedBy("this")
  private State advanceState() {
    if (state == State.READY) {
      return state;
    }
    State previousState = state;
    boolean isLoaded =
        hasHint
            && (!hasHotColumns
                || (hasBuckets
                    && (heldUnits.listUnits().countUnits() > 0 || heldUnits.holdsAllUnits())));
    boolean isStalled = checkStalled();
    if (state == State.LOADING && (isLoaded || isStalled)) {
      state = hasHotColumns ? State.COMPILING : State.READY;
    }
    if (state == State.COMPILING
        && compilation.checkSettled(clock.getNanos(), compilationMillis.getAsLong())) {
      state = State.REPLICATING;
    }
    if (state == State.REPLICATING && (isStalled || heldUnits.holdsAllUnits())) {
      state = State.READY;
    }
    if (state != previousState) {
      LOGGER.info("The warm-up has reached state={}", state);
    }
    steps.setUnrestricted(state != State.READY);
    return state;
  }

  @GuardedBy("this")
  private boolean checkStalled() {
    double share = fillShare.getAsDouble();
    if (share > previousFillShare) {
      progressNanos = clock.getNanos();
    }
    previousFillShare = share;
    return clock.getNanos() - progressNanos > STALL_TIMEOUT_NANOS;
  }
}
