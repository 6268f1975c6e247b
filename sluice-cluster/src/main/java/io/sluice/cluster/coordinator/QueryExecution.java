package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.QueryHandle;
import io.sluice.cluster.api.QueryListener;
import io.sluice.cluster.api.QueryRequest;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.placement.CachedQuery;
import io.sluice.cluster.placement.PrunedQuery;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.cluster.protocol.Signal;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.result.ResultChunk;
import io.sluice.execution.result.ResultEncoder;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Timer;
import io.sluice.sql.BackendSignal;
import io.sluice.sql.PlanRequest;
import io.sluice.sql.PlannedStatement;
import io.sluice.sql.ast.ExplainMode;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One query from its text to its end marker or error. Apart from the {@link QueryHandle} methods,
 * it is confined to its mailbox, which also serializes the calls of the listener.
 */
final class QueryExecution implements QueryHandle {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryExecution.class);

  private final CoordinatorContext context;
  private final SignalRouter signals;
  private final QueryRequest request;
  private final QueryListener listener;
  private final QueryRecord record;
  private final Mailbox mailbox = new Mailbox(this::handleUnexpectedFailure);
  private @Nullable AttemptSupervisor supervisor;
  private Timer.@Nullable Timeout statementTimer;
  private long demand = INITIAL_DEMAND;
  private boolean isAnalyzed;
  private volatile boolean hasEnded;

  QueryExecution(
      CoordinatorContext context,
      SignalRouter signals,
      QueryRequest request,
      QueryListener listener) {
    this.context = context;
    this.signals = signals;
    this.request = request;
    this.listener = listener;
    this.record = new QueryRecord(context.allocateId(), request, context.runtime().clock());
  }

  @Override
  public String getQueryId() {
    return record.getQueryId();
  }

  @Override
  public void requestChunk() {
    mailbox.submitAction(() -> {
      demand++;
      if (supervisor != null) {
        supervisor.deliverResult();
      }
    });
  }

  @Override
  public void cancelQuery(QueryException reason) {
    mailbox.submitAction(() -> failQuery(reason));
  }

  @Override
  public QuerySnapshot takeSnapshot() {
    return record.takeSnapshot(false);
  }

  Mailbox getMailbox() {
    return mailbox;
  }

  QueryRecord getRecord() {
    return record;
  }

  void startQuery() {
    mailbox.submitAction(this::planQuery);
  }

  boolean hasDemand() {
    return isAnalyzed || demand > 0;
  }

  void deliverChunk(ResultChunk chunk) {
    if (!isAnalyzed) {
      demand--;
      listener.onChunk(chunk);
    }
  }

  void completeQuery(Attempt attempt, EndMessage.Completed completion) {
    ResultTotals totals = completion.totals();
    if (isAnalyzed) {
      attempt.setSettlementAction(() ->
          completeWithLines(
              ExplainReport.describeExecution(attempt.getPlacement(), record, totals)));
      Objects.requireNonNull(supervisor).stopAttempts();
    } else if (endQuery(null)) {
      listener.onEnd(completion.lastChunk(), totals.rowCount(), totals.checksum());
    }
  }

  void failQuery(QueryException error) {
    if (endQuery(error)) {
      listener.onError(error);
    }
  }

  private void planQuery() {
    context.queries().registerQuery(this);
    context.retryBudget().recordQuery();
    SessionState session = request.session();
    if (session.statementTimeoutMillis() > 0) {
      statementTimer =
          context
              .runtime()
              .eventLoop()
              .scheduleAction(
                  TimeUnit.MILLISECONDS.toNanos(session.statementTimeoutMillis()),
                  this::cancelOnTimeout);
    }
    PlanRequest planRequest =
        new PlanRequest(
            request.sql(),
            request.parameterTypes(),
            request.parameters(),
            session,
            context.catalog().getSnapshot(),
            context.runtime().clock().getEpochMicros());
    PlannedStatement<CachedQuery> statement = context.planner().findCachedStatement(planRequest);
    if (statement != null && statement.plan().getVirtualTableNames().isEmpty()) {
      runQuery(prepareQuery(planRequest, statement), statement);
    } else {
      context.runtime().planningExecutor().execute(() -> planSlowly(planRequest));
    }
  }

  /** Runs outside the mailbox, so that the query can be cancelled meanwhile. */
  private void planSlowly(PlanRequest planRequest) {
    if (hasEnded) {
      return;
    }
    try {
      PlannedStatement<CachedQuery> statement = context.planner().planStatement(planRequest);
      PreparedQuery query = prepareQuery(planRequest, statement);
      mailbox.submitAction(() -> runQuery(query, statement));
    } catch (RuntimeException | Error failure) {
      mailbox.submitAction(() -> handleUnexpectedFailure(failure));
    }
  }

  private PreparedQuery prepareQuery(
      PlanRequest planRequest, PlannedStatement<CachedQuery> statement) {
    SessionState session = request.session();
    CachedQuery plan = statement.plan();
    PrunedQuery pruned =
        plan.pruneScans(planRequest.snapshot(), statement.parameters(), session.formatSettings());
    String tenant = session.tenant() != null ? session.tenant() : pruned.tenant();
    return new PreparedQuery(
        request,
        pruned,
        statement.parameters(),
        tenant != null ? tenant : session.user(),
        SystemTables.encodeTables(context, plan.getVirtualTableNames(), planRequest, session),
        statement.explainMode() == ExplainMode.ANALYZE);
  }

  private void runQuery(PreparedQuery query, PlannedStatement<CachedQuery> statement) {
    if (hasEnded) {
      return;
    }
    context.queries().chargeTenant(record, query);
    isAnalyzed = query.isAnalyzed();
    boolean returnsRows = statement.explainMode() == ExplainMode.NONE;
    listener.onSchema(
        returnsRows ? query.pruned().statement().getColumns() : PlannedStatement.EXPLAIN_COLUMNS);
    BackendSignal signal = statement.signal();
    if (signal != null) {
      sendSignal(signal, query);
    } else if (returnsRows || isAnalyzed) {
      startAttempts(query);
    } else {
      completeWithLines(ExplainReport.describePlan(context, query));
    }
  }

  private void sendSignal(BackendSignal signal, PreparedQuery query) {
    Signal.Kind kind =
        signal.terminate() ? Signal.Kind.TERMINATE_BACKEND : Signal.Kind.CANCEL_BACKEND;
    var _ =
        signals
            .routeSignal(new Signal(kind, signal.processId(), request.session().getScope(), null))
            .thenAccept(wasApplied ->
                mailbox.submitAction(() -> startAttempts(query.withSignalOutcome(wasApplied))));
  }

  private void startAttempts(PreparedQuery query) {
    if (!hasEnded) {
      supervisor = new AttemptSupervisor(context, this, record, query);
      supervisor.beginAttempt();
    }
  }

  private void completeWithLines(List<String> lines) {
    List<DataType> types = List.of(DataType.TEXT);
    BatchBuilder rows = new BatchBuilder(types);
    lines.forEach(line -> rows.appendValues(List.of(Value.fromText(line))));
    ResultChunk chunk =
        new ResultEncoder(types, request.format(), request.session().formatSettings())
            .encodeBatch(rows.viewBatch());
    if (endQuery(null)) {
      listener.onEnd(chunk, chunk.rowCount(), chunk.checksum());
    }
  }

  /** Releases all that the query holds, and returns false if it had already ended. */
  private boolean endQuery(@Nullable QueryException error) {
    if (hasEnded) {
      return false;
    }
    hasEnded = true;
    if (statementTimer != null) {
      statementTimer.cancel();
    }
    if (supervisor != null) {
      supervisor.stopAttempts();
      supervisor = null;
    }
    context.queries().finishQuery(record, error);
    return true;
  }

  private void cancelOnTimeout() {
    cancelQuery(
        new QueryException(
            SqlState.QUERY_CANCELED, "canceling statement due to statement timeout"));
  }

  private void handleUnexpectedFailure(Throwable failure) {
    QueryException error = QueryException.wrapFailure(failure);
    if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("Query {} failed", getQueryId(), failure);
    }
    failQuery(error);
  }
}
