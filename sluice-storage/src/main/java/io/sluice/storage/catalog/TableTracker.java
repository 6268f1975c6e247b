package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one table through refreshes, independently of the others. Thread-safe.
 *
 * <p>After a transient failure the previous state serves until it expires. Any other failure makes
 * the table's scans fail at once.
 */
final class TableTracker {
  /** A file can vanish between a listing and the read of its footer. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private static final Logger LOGGER = LoggerFactory.getLogger(TableTracker.class);

  private final String name;
  private final TableContext context;
  private final Supplier<TableState> reader;
  private final Runnable changeListener;
  private final RefreshTask task;
  private volatile TableState state = TableState.EMPTY;
  private volatile boolean isClosed;

  /** The start of the last successful refresh. */
  @GuardedBy("this")
  private long verifiedNanos;

  @GuardedBy("this")
  private @Nullable QueryException lastFailure;

  @GuardedBy("this")
  private long failedRefreshCount;

  /** Creates a tracker that calls {@code changeListener} after each change of its state. */
  TableTracker(
      String name, TableContext context, Supplier<TableState> reader, Runnable changeListener) {
    this.name = name;
    this.context = context;
    this.reader = reader;
    this.changeListener = changeListener;
    this.verifiedNanos = context.clock().getNanos();
    this.task = new RefreshTask(this::refreshState, context.clock());
  }

  RefreshTask getTask() {
    return task;
  }

  TableState getState() {
    return state;
  }

  synchronized TableStatus getStatus() {
    return new TableStatus(
        Duration.ofNanos(context.clock().getNanos() - verifiedNanos),
        getLastError(),
        failedRefreshCount,
        state.defects().getFileCount(),
        state.skippedFileCount());
  }

  /** Makes scans fail with a retryable error if the state is older than {@code maxAge}. */
  void expireState(Duration maxAge) {
    synchronized (this) {
      TableSnapshot snapshot = state.snapshot();
      if (snapshot == null
          || !snapshot.isReadable()
          || context.clock().getNanos() - verifiedNanos <= maxAge.toNanos()) {
        return;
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
    changeListener.run();
  }

  /** Releases the table's memory after the refresh that may be running. */
  void stopTracking() {
    isClosed = true;
    var _ = task.requestRun();
  }

  private void refreshState() {
    if (isClosed) {
      context.reservation().releaseMemory();
      return;
    }
    long startNanos = context.clock().getNanos();
    TableState nextState = null;
    QueryException failure = null;
    try {
      nextState = readState();
    } catch (RuntimeException | LinkageError exception) {
      failure = QueryException.wrapFailure(exception);
    }
    if (recordOutcome(startNanos, nextState, failure)) {
      changeListener.run();
    }
  }

  private TableState readState() {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return reader.get();
      } catch (QueryException failure) {
        if (failure.getSqlState() != SqlState.UNDEFINED_FILE || attemptCount == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  /** Records {@code nextState} or else {@code failure}, and returns whether the state changed. */
  private synchronized boolean recordOutcome(
      long startNanos, @Nullable TableState nextState, @Nullable QueryException failure) {
    TableState previousState = state;
    String previousError = getLastError();
    lastFailure = failure;
    if (failure == null) {
      state = requireNonNull(nextState);
      verifiedNanos = startNanos;
    } else {
      failedRefreshCount++;
      if (previousState.snapshot() == null || !TableFile.isTransient(failure)) {
        state = context.stateBuilder().buildFailedState(previousState, failure);
      }
    }
    String error = getLastError();
    if (error != null && !error.equals(previousError)) {
      LOGGER.warn("table \"{}\": {}", name, error);
    }
    return !state.equals(previousState);
  }

  @GuardedBy("this")
  private @Nullable String getLastError() {
    QueryException failure = lastFailure != null ? lastFailure : state.defects().findFirstFailure();
    return failure == null ? null : failure.getMessage();
  }
}
