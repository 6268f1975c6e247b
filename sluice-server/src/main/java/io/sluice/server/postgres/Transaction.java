package io.sluice.server.postgres;

import io.netty.util.concurrent.EventExecutor;
import io.sluice.cluster.api.ClientMemory;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.ClientLimits;
import io.sluice.server.net.ReservedBytes;
import io.sluice.server.session.PinnedSnapshots;
import io.sluice.server.session.RequestSizes;
import io.sluice.server.session.SessionSettings;
import io.sluice.server.session.Setting;
import io.sluice.sql.ast.Statement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A session's transaction state. Sluice writes no data, so only settings commit and roll back.
 * Outside a block, the messages up to a Sync, or one simple query, form an implicit transaction.
 */
final class Transaction {
  private static final int MAX_SAVEPOINT_COUNT = 1000;

  /** The states that ReadyForQuery reports. */
  enum Status {
    IDLE('I', "idle"),
    IN_BLOCK('T', "idle in transaction"),
    FAILED('E', "idle in transaction (aborted)");

    final char code;

    /** The state in {@code pg_stat_activity} while no query runs. */
    final String idleState;

    Status(char code, String idleState) {
      this.idleState = idleState;
      this.code = code;
    }
  }

  /** The size of a savepoint with its own copy of the settings' map. */
  private static final int SAVEPOINT_BYTES = 1280;

  /** The size of a savepoint with the settings of the previous one. */
  private static final int SHARING_SAVEPOINT_BYTES = 96;

  /**
   * @param objectCount the named objects that the session had created before it
   * @param totalBytes the size of this savepoint and the earlier ones
   */
  private record Savepoint(
      String name, SessionSettings settings, long objectCount, long totalBytes) {}

  private final ReservedBytes settingsMemory;
  private final ReservedBytes savepointMemory;

  private final EventExecutor eventLoop;
  private final PinnedSnapshots pins;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private volatile Status status = Status.IDLE;
  private SessionSettings committedSettings;
  private long settingsBytes;
  private boolean isQueryPending;
  private TransactionSnapshot snapshot;
  private @Nullable Future<?> expiryTimer;

  /** Whether a query has used the isolation level. */
  private boolean hasQuery;

  /** Other threads read it for {@code pg_stat_activity} and tenant checks. */
  private volatile SessionSettings settings;

  Transaction(
      SessionSettings settings,
      EventExecutor eventLoop,
      ClientLimits limits,
      PinnedSnapshots pins) {
    this.pins = pins;
    this.snapshot = new TransactionSnapshot(pins);
    this.eventLoop = eventLoop;
    this.settingsMemory = new ReservedBytes(limits.getRequestMemory());
    this.savepointMemory = new ReservedBytes(limits.getSessionMemory());
    this.settings = settings;
    this.committedSettings = settings;
  }

  Status getStatus() {
    return status;
  }

  SessionSettings getSettings() {
    return settings;
  }

  /** Replaces the settings, except for the isolation level of a transaction that has begun. */
  void setSettings(SessionSettings changed) {
    reserveSettings(changed);
    String level = settings.getValue(Setting.TRANSACTION_ISOLATION);
    boolean restoresLevel =
        (status != Status.IDLE || hasQuery)
            && !level.equals(changed.getValue(Setting.TRANSACTION_ISOLATION));
    settings =
        restoresLevel ? changed.withValue(Setting.TRANSACTION_ISOLATION, level, true) : changed;
  }

  /**
   * Replaces the settings with {@code changed}, in which the client has set the isolation level.
   */
  void changeIsolation(SessionSettings changed) {
    String level = settings.getValue(Setting.TRANSACTION_ISOLATION);
    if (hasQuery && !level.equals(changed.getValue(Setting.TRANSACTION_ISOLATION))) {
      throw new QueryException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must be called before any query");
    }
    settings = changed;
  }

  /** Reserves the current settings, or throws 53200. */
  void reserveSettings() {
    reserveSettings(settings);
  }

  /**
   * The reservation only grows within a transaction, because a rollback restores earlier values.
   */
  private void reserveSettings(SessionSettings changed) {
    long byteCount =
        changed.estimateChangedBytes()
            + (changed == committedSettings ? 0 : committedSettings.estimateChangedBytes());
    if (byteCount > settingsBytes) {
      settingsMemory.resizeReservation(ClientMemory.findOwner(settings.getState()), byteCount);
      settingsBytes = byteCount;
    }
  }

  /** Ends the session's last transaction, and releases its settings. */
  void closeTransaction() {
    endTransaction(false);
    settingsMemory.releaseReservation();
  }

  /** Creates the context in which {@code statement} is described or runs. */
  PortalContext createContext(@Nullable Statement statement, NamedObjects objects) {
    PortalContext context = new PortalContext(settings, snapshot, objects.getCursorLister());
    if (!hasQuery
        && PreparedStatement.findQuery(statement) != null
        && (status != Status.IDLE || context.pinsSnapshot())) {
      hasQuery = true;
      if (context.pinsSnapshot()) {
        expiryTimer =
            eventLoop.schedule(
                snapshot::expireSnapshot,
                TransactionSnapshot.MAX_PIN_DURATION.toNanos(),
                TimeUnit.NANOSECONDS);
      }
    }
    return context;
  }

  /** Declares whether a query follows in the implicit transaction of a simple query. */
  void setQueryPending(boolean isQueryPending) {
    this.isQueryPending = isQueryPending;
  }

  /** Returns whether a local setting that is assigned now can still apply to a query. */
  boolean acceptsLocalTenant() {
    return status != Status.IDLE || isQueryPending;
  }

  void beginBlock() {
    snapshot.fixStartMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    status = Status.IN_BLOCK;
  }

  void markFailed() {
    status = Status.FAILED;
  }

  void endTransaction(boolean isCommit) {
    SessionSettings remaining = settings.withoutLocalValues();
    committedSettings = isCommit ? remaining : remaining.rollBackTo(committedSettings);
    isQueryPending = false;
    if (settings != committedSettings) {
      settings = committedSettings;
    }
    status = Status.IDLE;
    removeSavepoints(0);
    if (settings.estimateChangedBytes() < settingsBytes) {
      settingsBytes = settings.estimateChangedBytes();
      settingsMemory.resizeReservation(ClientMemory.findOwner(settings.getState()), settingsBytes);
    }
    snapshot.releaseSnapshot();
    snapshot = new TransactionSnapshot(pins);
    hasQuery = false;
    if (expiryTimer != null) {
      expiryTimer.cancel(false);
      expiryTimer = null;
    }
  }

  void addSavepoint(String name, long objectCount) {
    requireBlock("SAVEPOINT");
    if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "savepoint \"%s\" exceeds the limit of %d".formatted(name, MAX_SAVEPOINT_COUNT));
    }
    long totalBytes =
        (savepoints.isEmpty() ? 0 : savepoints.getLast().totalBytes())
            + RequestSizes.estimateTextBytes(name)
            + (!savepoints.isEmpty() && savepoints.getLast().settings() == settings
                ? SHARING_SAVEPOINT_BYTES
                : SAVEPOINT_BYTES + settings.estimateChangedBytes());
    savepointMemory.resizeReservation(ClientMemory.findOwner(settings.getState()), totalBytes);
    savepoints.add(new Savepoint(name, settings, objectCount, totalBytes));
  }

  void releaseSavepoint(String name) {
    requireBlock("RELEASE SAVEPOINT");
    removeSavepoints(findSavepoint(name));
  }

  /** Returns the number of named objects that the session had created before the savepoint. */
  long rollBackToSavepoint(String name) {
    requireBlock("ROLLBACK TO SAVEPOINT");
    int index = findSavepoint(name);
    settings = settings.rollBackTo(savepoints.get(index).settings());
    removeSavepoints(index + 1);
    status = Status.IN_BLOCK;
    return savepoints.get(index).objectCount();
  }

  private void removeSavepoints(int startIndex) {
    savepoints.subList(startIndex, savepoints.size()).clear();
    savepointMemory.resizeReservation(
        ClientMemory.findOwner(settings.getState()),
        savepoints.isEmpty() ? 0 : savepoints.getLast().totalBytes());
  }

  void requireBlock(String command) {
    if (status == Status.IDLE) {
      throw new QueryException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
  }

  private int findSavepoint(String name) {
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new QueryException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
  }
}
