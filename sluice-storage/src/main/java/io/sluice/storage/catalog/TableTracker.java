package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.iceberg.RestCatalogClient;
import io.sluice.storage.iceberg.UnreadableCommitException;
import io.sluice.storage.source.StatisticsContradiction;
import io.sluice.storage.store.CallTimeout;
import io.sluice.storage.store.ObjectStore;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one table through refreshes, independently of the others. Thread-safe.
 *
 * <p>After a transient failure the previous state serves until it expires. Any other failure makes
 * the table's scans fail at once. A {@linkplain TableState#isPartial partial} state counts as a
 * transient failure, and serves only in place of an expired one.
 */
final class TableTracker {
  /** A file can vanish between a listing and the read of its footer. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** A table that does not fit is read anew each time, so it waits for a multiple of that time. */
  private static final int REFUSAL_DELAY_FACTOR = 4;

  private static final Logger LOGGER = LoggerFactory.getLogger(TableTracker.class);

  private final String name;
  private final TableContext context;
  private final Supplier<Supplier<TableState>> readerFactory;
  private final Runnable changeListener;
  private final LongSupplier pausedNanos;
  private final RefreshTask task;
  private volatile TableState state = TableState.EMPTY;
  private volatile boolean isClosed;

  /** Only the running refresh uses these two. */
  private Supplier<TableState> reader;

  private long nextAttemptNanos;

  @GuardedBy("this")
  private RefreshTiming lastSuccess;

  @GuardedBy("this")
  private @Nullable QueryException lastFailure;

  @GuardedBy("this")
  private long failedRefreshCount;

  @GuardedBy("this")
  private boolean hasOutcome;

  /** The result of the last refresh, if that is partial and an exact state still serves. */
  @GuardedBy("this")
  private @Nullable PartialResult partialResult;

  /**
   * The latest refreshes, if each of them has found an unreadable Iceberg commit, or no bucket or
   * namespace.
   */
  @GuardedBy("this")
  private @Nullable FailurePeriod unreadableCommitPeriod;

  /** The starts of the first and the last of several consecutive failed refreshes. */
  private record FailurePeriod(long firstNanos, long lastNanos) {}

  private record PartialResult(TableState state, RefreshTiming timing) {}

  /**
   * Creates a tracker that calls {@code changeListener} after each refresh that changes its state.
   *
   * @param pausedNanos returns the total time for which the process has been paused
   * @param previousListing the last listing that lacked the table. Until the first refresh ends,
   *     the state is as old as that.
   */
  TableTracker(
      String name,
      TableContext context,
      Supplier<Supplier<TableState>> readerFactory,
      Runnable changeListener,
      LongSupplier pausedNanos,
      RefreshTiming previousListing) {
    this.name = name;
    this.context = context;
    this.readerFactory = readerFactory;
    this.reader = readerFactory.get();
    this.nextAttemptNanos = context.clock().getNanos();
    this.changeListener = changeListener;
    this.pausedNanos = pausedNanos;
    this.lastSuccess = previousListing;
    this.task = new RefreshTask(this::refreshState, context.clock());
  }

  RefreshTask getTask() {
    return task;
  }

  void distrustWriter(StatisticsContradiction contradiction) {
    context.stateBuilder().distrustWriter(contradiction);
  }

  StatisticsVerifier getVerifier() {
    return context.stateBuilder().getVerifier();
  }

  TableState getState() {
    return state;
  }

  synchronized TableStatus getStatus() {
    return new TableStatus(
        Duration.ofNanos(context.clock().getNanos() - lastSuccess.startNanos()),
        getLastError(),
        failedRefreshCount,
        state.defects().getFileCount(),
        state.skippedFileCount());
  }

  /**
   * Makes scans fail with a retryable error if the state has passed its {@linkplain
   * RefreshTiming#computeMaxAge maximum age}, even if it has no snapshot. A table whose commit has
   * been unreadable for longer than {@code baseMaxAge} no longer counts as {@linkplain
   * TableSnapshot#mayRecover in an outage}.
   *
   * @return whether the state has changed; the caller publishes it
   */
  boolean expireState(Duration baseMaxAge) {
    long totalPausedNanos = pausedNanos.getAsLong();
    synchronized (this) {
      Duration maxAge =
          lastSuccess.computeMaxAge(baseMaxAge, lastFailure != null, totalPausedNanos);
      TableSnapshot snapshot = state.snapshot();
      if (snapshot != null
          && snapshot.mayRecover()
          && unreadableCommitPeriod instanceof FailurePeriod(long firstNanos, long lastNanos)
          && lastNanos - firstNanos > baseMaxAge.toNanos()) {
        QueryException failure =
            UnreadableCommitException.markFailure(requireNonNull(snapshot.getFailure()), true);
        state = context.stateBuilder().buildFailedState(state, failure);
        return true;
      }
      if ((snapshot != null && !snapshot.isReadable())
          || context.clock().getNanos() - lastSuccess.startNanos() <= maxAge.toNanos()) {
        return false;
      }
      if (partialResult instanceof PartialResult(TableState partial, RefreshTiming timing)) {
        state = partial;
        lastSuccess = timing;
        lastFailure = null;
        partialResult = null;
        // A pause may have outdated that state too.
        var _ = expireState(baseMaxAge);
        return true;
      }
      String message =
          "the snapshot of table \"%s\" is older than max_age_millis=%d: %s"
              .formatted(
                  name,
                  maxAge.toMillis(),
                  lastFailure == null ? "its refresh has not finished" : lastFailure.getMessage());
      state =
          context
              .stateBuilder()
              .buildFailedState(state, new QueryException(SqlState.SNAPSHOT_TOO_OLD, message));
    }
    return true;
  }

  /** Makes scans fail with a retryable error until the first refresh ends. The caller publishes. */
  synchronized void failUnlistedState() {
    if (state.snapshot() == null) {
      lastFailure =
          new QueryException(
              SqlState.SNAPSHOT_TOO_OLD,
              "table \"%s\" has no snapshot: its first refresh has not finished".formatted(name));
      state = context.stateBuilder().buildFailedState(state, lastFailure);
    }
  }

  /** Releases the table's memory after the refresh that may be running. */
  void stopTracking() {
    isClosed = true;
    var _ = task.requestRun();
  }

  private void refreshState() {
    if (isClosed) {
      context.reservation().releaseMemory();
      context.reservation().getGroup().finishRefresh(context.reservation(), true);
      return;
    }
    long startNanos = context.clock().getNanos();
    if (startNanos - nextAttemptNanos < 0) {
      return;
    }
    RefreshTiming start = new RefreshTiming(startNanos, pausedNanos.getAsLong(), 0);
    TableState nextState = null;
    QueryException failure = null;
    try {
      nextState = readState();
    } catch (RuntimeException | LinkageError exception) {
      failure = QueryException.wrapFailure(exception);
    }
    RefreshTiming timing = start.withEnd(context.clock().getNanos(), pausedNanos.getAsLong());
    if (recordOutcome(timing, nextState, failure)) {
      changeListener.run();
    }
    boolean isRefused = failure != null && failure.getSqlState() == SqlState.OUT_OF_MEMORY;
    if (isRefused) {
      // The table answers no query, so the others may have its memory.
      reader = readerFactory.get();
      context.stateBuilder().clearFiles();
      context.reservation().releaseMemory();
      nextAttemptNanos = startNanos + REFUSAL_DELAY_FACTOR * timing.activeNanos();
    }
    context.reservation().getGroup().finishRefresh(context.reservation(), isRefused);
  }

  private TableState readState() {
    ReservationGroup group = context.reservation().getGroup();
    for (int attemptCount = 1; ; attemptCount++) {
      long releaseCount = group.getReleaseCount();
      try {
        return CallTimeout.runRefresh(reader);
      } catch (QueryException failure) {
        if (attemptCount == MAX_ATTEMPT_COUNT
            || !(failure.getSqlState() == SqlState.UNDEFINED_FILE
                || (failure.getSqlState() == SqlState.OUT_OF_MEMORY
                    && group.awaitRelease(context.reservation(), releaseCount)))) {
          throw failure;
        }
      }
    }
  }

  /** Records {@code nextState} or else {@code failure}, and returns whether the state changed. */
  private synchronized boolean recordOutcome(
      RefreshTiming timing, @Nullable TableState nextState, @Nullable QueryException failure) {
    TableState previousState = state;
    String previousError = getLastError();
    partialResult = null;
    lastFailure = failure;
    unreadableCommitPeriod =
        failure != null && isReportedAsUnreadable(failure)
            ? new FailurePeriod(
                unreadableCommitPeriod == null
                    ? timing.startNanos()
                    : unreadableCommitPeriod.firstNanos(),
                timing.startNanos())
            : null;
    if (nextState != null && nextState.isPartial() && servesExactState()) {
      partialResult = new PartialResult(nextState, timing);
      lastFailure = nextState.defects().findFirstFailure();
      failedRefreshCount++;
    } else if (failure == null) {
      state = requireNonNull(nextState);
      lastSuccess = timing;
    } else {
      failedRefreshCount++;
      if (!hasOutcome || previousState.snapshot() == null || !TableFile.isTransient(failure)) {
        state = context.stateBuilder().buildFailedState(previousState, failure);
      }
    }
    hasOutcome = true;
    String error = getLastError();
    if (error != null && !error.equals(previousError)) {
      LOGGER.warn("table \"{}\": {}", name, error);
    }
    return !state.equals(previousState);
  }

  /** Returns whether the store or the catalog has answered, so {@code failure} is no outage. */
  private static boolean isReportedAsUnreadable(QueryException failure) {
    return UnreadableCommitException.isCauseOf(failure)
        || ObjectStore.isMissingBucket(failure)
        || RestCatalogClient.isMissingNamespace(failure);
  }

  private boolean servesExactState() {
    return !state.isPartial()
        && state.snapshot() instanceof TableSnapshot snapshot
        && snapshot.isReadable();
  }

  @GuardedBy("this")
  private @Nullable String getLastError() {
    QueryException failure = lastFailure != null ? lastFailure : state.defects().findFirstFailure();
    return failure == null ? null : failure.getMessage();
  }
}
