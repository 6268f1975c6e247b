package io.sluice.server.postgres;

import io.sluice.cluster.api.Backend;
import io.sluice.cluster.api.BackendSnapshot;
import io.sluice.cluster.api.ClientMemory;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.api.StatementDescription;
import io.sluice.columnar.DataType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.CloseReasons;
import io.sluice.server.net.ReservedBytes;
import io.sluice.server.session.ServerContext;
import io.sluice.server.session.SessionSettings;
import io.sluice.server.session.Setting;
import io.sluice.sql.ast.Statement;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of an authenticated connection, which the cluster knows as a backend. */
final class Session implements Backend {
  private static final SecureRandom RANDOM = new SecureRandom();

  final PostgresConnection connection;
  final ServerContext server;
  final MessageWriter writer;
  final Transaction transaction;
  final NamedObjects objects;

  /** Throws if the password or token with which the client authenticated is no longer valid. */
  private final Runnable credentialCheck;

  private final ReservedBytes requestMemory;
  private final byte[] secretKey;
  private final InetSocketAddress clientAddress;
  private final Instant startTime = Instant.now();
  private volatile @Nullable Instant queryStartTime;
  private Map<String, String> reportedSettings = Map.of();
  private volatile @Nullable Portal runningPortal;
  private @Nullable CompletableFuture<?> pendingStep;
  private @Nullable CopyInOperation copyIn;

  Session(
      PostgresConnection connection,
      ServerContext server,
      SessionSettings settings,
      Runnable credentialCheck,
      int keyLength) {
    this.credentialCheck = credentialCheck;
    this.connection = connection;
    this.server = server;
    this.clientAddress = (InetSocketAddress) connection.getChannel().remoteAddress();
    this.writer = connection.getWriter();
    this.transaction =
        new Transaction(
            settings, connection.getChannel().eventLoop(), server.limits(), server.pins());
    this.objects = new NamedObjects(server.limits(), this::getMemoryOwner);
    this.requestMemory = new ReservedBytes(server.limits().getRequestMemory());
    this.secretKey = new byte[keyLength];
    RANDOM.nextBytes(secretKey);
  }

  /** Registers the backend and sends its key and settings. */
  void openSession() {
    transaction.reserveSettings();
    int processId = server.gateway().getService().registerBackend(this);
    transaction.setSettings(transaction.getSettings().withProcessId(processId));
    transaction.endTransaction(true);
    reportChangedSettings();
    writer.writeBackendKey(processId, secretKey);
  }

  void closeSession() {
    QueryException reason = CloseReasons.getReason(connection.getChannel());
    if (runningPortal != null || pendingStep != null || copyIn != null) {
      cancelRunningWork(reason);
    }
    objects.cancelQueries(reason);
    objects.closeAll();
    objects.closeStatement("");
    transaction.closeTransaction();
    requestMemory.releaseReservation();
    server.gateway().getService().unregisterBackend(getSessionState().processId());
  }

  String getMemoryOwner() {
    return ClientMemory.findOwner(getSessionState());
  }

  /**
   * Sets the size of the current message's objects, which is reserved until it is handled, or
   * throws 53200.
   */
  void reserveRequestBytes(long byteCount) {
    requestMemory.resizeReservation(getMemoryOwner(), byteCount);
  }

  /** Sets the portal that a cancel request stops. */
  void setRunningPortal(@Nullable Portal portal) {
    if (portal != null) {
      queryStartTime = Instant.now();
    }
    runningPortal = portal;
  }

  /** Sets the COPY whose data an error, a cancel request or a disconnection drops. */
  void setCopyIn(@Nullable CopyInOperation operation) {
    copyIn = operation;
  }

  void endTransaction(boolean isCommit) {
    objects.endTransaction(isCommit);
    transaction.endTransaction(isCommit);
  }

  /** Aborts the transaction after an error. A block stays open until the client ends it. */
  void abortTransaction(QueryException error) {
    if (copyIn != null) {
      copyIn.tryAbandon();
      copyIn = null;
    }
    Portal portal = runningPortal;
    if (portal != null) {
      portal.cancelQuery(error);
      runningPortal = null;
    }
    if (transaction.getStatus() == Transaction.Status.IDLE) {
      endTransaction(false);
    } else {
      transaction.markFailed();
    }
  }

  /** Throws unless the session may run {@code statement} now. */
  void checkRunnable(@Nullable Statement statement) {
    credentialCheck.run();
    if (transaction.getStatus() == Transaction.Status.FAILED
        && statement != null
        && !(statement instanceof Statement.Commit
            || statement instanceof Statement.Rollback
            || statement instanceof Statement.RollbackToSavepoint)) {
      throw new QueryException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /**
   * Like {@link Operation#awaitValue}, for a step that a cancel request or a disconnection ends.
   */
  <T> Operation awaitValue(CompletableFuture<T> step, Function<T, Operation> next) {
    pendingStep = step.isDone() ? null : step;
    return Operation.awaitValue(
        step,
        connection::scheduleWakeUp,
        value -> {
          pendingStep = null;
          return next.apply(value);
        });
  }

  /** Returns an operation that resolves the types of {@code query} and passes them on. */
  Operation describeQuery(
      Statement.QueryText query,
      List<DataType> declaredTypes,
      Consumer<StatementDescription> consumer) {
    Operation description =
        awaitValue(
            server
                .gateway()
                .describeStatement(
                    transaction.createContext(query, objects).createState(),
                    query.sql(),
                    declaredTypes,
                    connection.getChannel().eventLoop()),
            types -> {
              consumer.accept(types);
              return Operation.COMPLETED;
            });
    return () -> {
      try {
        return description.advance();
      } catch (QueryException e) {
        throw query.relocateError(e);
      }
    };
  }

  /** Returns whether {@code client_min_messages} lets notices through. */
  boolean acceptsNotices() {
    String level = transaction.getSettings().getValue(Setting.CLIENT_MIN_MESSAGES);
    return !level.equals("warning") && !level.equals("error");
  }

  /** Sends a ParameterStatus for each reported setting that changed since the last call. */
  void reportChangedSettings() {
    SessionSettings settings = transaction.getSettings();
    if (settings.getState().settings() == reportedSettings) {
      return;
    }
    for (String key : Setting.REPORTED_KEYS) {
      if (!settings.getValue(key).equals(reportedSettings.get(key))) {
        writer.writeParameterStatus(Setting.findSetting(key).name(), settings.getValue(key));
      }
    }
    reportedSettings = settings.getState().settings();
  }

  @Override
  public SessionState getSessionState() {
    return transaction.getSettings().getState();
  }

  @Override
  public BackendSnapshot takeSnapshot() {
    Portal portal = runningPortal;
    SessionState state = getSessionState();
    return new BackendSnapshot(
        state.processId(),
        state.user(),
        transaction.getSettings().getValue("application_name"),
        clientAddress.getAddress().getHostAddress(),
        clientAddress.getPort(),
        startTime,
        portal != null ? "active" : transaction.getStatus().idleState,
        portal == null ? "" : QuerySnapshot.truncateText(portal.getPrepared().sql()),
        queryStartTime);
  }

  @Override
  public boolean matchesSecretKey(byte[] key) {
    return MessageDigest.isEqual(secretKey, key);
  }

  @Override
  public void cancelStatement() {
    // Read before the hand-off, so that the request cannot stop a statement that is sent later.
    long activityId = connection.getActivityId();
    connection
        .getChannel()
        .eventLoop()
        .execute(() -> {
          if (activityId == connection.getActivityId()) {
            cancelRunningWork(
                new QueryException(
                    SqlState.QUERY_CANCELED, "canceling statement due to user request"));
          }
        });
  }

  private void cancelRunningWork(QueryException reason) {
    if (copyIn != null && !copyIn.tryAbandon()) {
      return;
    }
    Portal portal = runningPortal;
    if (portal != null) {
      portal.cancelQuery(reason);
      return;
    }
    if (pendingStep != null) {
      pendingStep.completeExceptionally(reason);
    }
    connection.failOperation(reason);
  }

  @Override
  public void terminateSession() {
    QueryException reason =
        new QueryException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
    connection.getChannel().eventLoop().execute(() -> connection.failConnection(reason));
  }

  /** Runs a synchronous {@code step} of the statement {@code sql}, and records its failure. */
  Operation runStatementStep(String sql, Supplier<Operation> step) {
    try {
      return step.get();
    } catch (QueryException error) {
      server.gateway().recordRefusal(getSessionState(), sql, error);
      throw error;
    }
  }
}
