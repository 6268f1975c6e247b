package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.QueryHandle;
import io.sluice.cluster.api.QueryListener;
import io.sluice.cluster.api.QueryRequest;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.QueryTimeouts;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.placement.CachedQuery;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.PrunedQuery;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.operator.TimeReason;
import io.sluice.execution.result.ChunkEncoder;
import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SkippedSubqueryError;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.PlanRequest;
import io.sluice.sql.PlannedStatement;
import io.sluice.sql.ast.ExplainOptions;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.session.BackendSignal;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.PartInventory;
import io.sluice.storage.catalog.SkipWarning;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.segmentstore.read.StoreErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One query from its text to its end marker or error. Apart from the {@link QueryHandle} methods,
 * it is confined to its mailbox, which also serializes the calls of the listener.
 */
final class QueryExecution implements QueryHandle {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryExecution.class);

  /** A longer query may have read a file after the workers had deleted its rows. */
  private static final Duration LATE_READ_TIME = PartInventory.RETENTION_TIME.dividedBy(2);

  private enum State implements MachineState<State> {
    NEW,
    /** It waits for a newer snapshot of the catalog. */
    REFRESHING,
    /** It is planned, or waits for an input of its plan from other coordinators. */
    PLANNING,
    AWAITING_TENANT_SLOT,
    /** Its supervisor runs attempts. */
    EXECUTING,
    ENDED;

    @Override
    public boolean hasTransitionTo(State next) {
      return switch (next) {
        case NEW -> false;
        case REFRESHING -> this == NEW || this == PLANNING || this == EXECUTING;
        case PLANNING -> this == NEW || this == REFRESHING;
        case AWAITING_TENANT_SLOT -> this == PLANNING;
        case EXECUTING -> this == PLANNING || this == AWAITING_TENANT_SLOT;
        case ENDED -> this != ENDED;
      };
    }
  }

  private final CoordinatorContext context;
  private final SignalRouter signals;
  private final SystemTables systemTables;
  private final QueryRequest request;
  private final QueryListener listener;
  private final QueryRecord record;
  private final Mailbox mailbox = new Mailbox(this::handleUnexpectedFailure);
  private final MailboxTimer statementTimer;
  private final MailboxTimer slotOwnerTimer;
  private final AdmissionWait admissionWait;
  private final RetryPolicy retryPolicy;
  private final HedgePolicy hedgePolicy;
  private final SubqueryRetry subqueryRetry = new SubqueryRetry();
  private final ProgressWatchdog progressWatchdog;
  private final long startNanos;

  /** The value of {@code now()} in all attempts. */
  private final long startEpochMicros;

  private State state = State.NEW;
  private @Nullable CompletableFuture<CompletableFuture<Void>> planning;

  /** The columns that the listener has received. */
  private @Nullable List<Column> resultColumns;

  private TenantSlots.@Nullable Slot tenantSlot;
  private @Nullable AttemptSupervisor supervisor;
  private List<List<Split>> splits = List.of();
  private long demand = INITIAL_DEMAND;

  /** Builds the result of EXPLAIN ANALYZE, whose query's rows are discarded. */
  private @Nullable BiFunction<Placement, ResultTotals, List<Value>> analysisReport;

  /** Receives the rows of a statement that signals the backends that it selects. */
  private @Nullable SignalTargets signalTargets;

  private volatile boolean avoidsShards;
  private volatile boolean avoidsStore;
  private boolean hasRetriedStore;

  QueryExecution(
      CoordinatorContext context,
      SignalRouter signals,
      SystemTables systemTables,
      QueryRequest request,
      QueryListener listener) {
    this.context = context;
    this.signals = signals;
    this.systemTables = systemTables;
    this.request = request;
    this.listener = listener;
    this.record = new QueryRecord(context, request.session(), request.sql());
    this.startNanos = context.runtime().clock().getNanos();
    this.startEpochMicros = context.runtime().clock().getEpochMicros();
    this.statementTimer = createTimer(this::failOnStatementTimeout);
    this.slotOwnerTimer = createTimer(this::checkSlotOwner);
    this.retryPolicy =
        new RetryPolicy(context.retryBudget(), context.settings().limits().maxMemoryBytes());
    this.hedgePolicy = new HedgePolicy(context, retryPolicy);
    this.progressWatchdog = new ProgressWatchdog(this);
    this.admissionWait = new AdmissionWait(context, this);
  }

  @Override
  public String getQueryId() {
    return record.getQueryId();
  }

  @Override
  public void requestChunk() {
    mailbox.submitAction(() -> {
      demand++;
      progressWatchdog.resumeTimer();
      if (supervisor != null) {
        supervisor.handleDemand();
      }
    });
  }

  @Override
  public void cancelQuery(QueryException reason) {
    mailbox.submitAction(() -> {
      if (state != State.ENDED) {
        failQuery(reason);
      } else if (!QueryTimeouts.isRequestedCancellation(reason)) {
        record.recordDeliveryFailure(request.session().redactFailure(reason));
      }
    });
  }

  @Override
  public QuerySnapshot takeSnapshot() {
    return record.takeSnapshot();
  }

  @Override
  public CompletableFuture<Void> awaitFinalUsage() {
    return record.awaitFinalUsage();
  }

  Mailbox getMailbox() {
    return mailbox;
  }

  QueryRecord getRecord() {
    return record;
  }

  HedgePolicy getHedgePolicy() {
    return hedgePolicy;
  }

  QueryRequest getRequest() {
    return request;
  }

  RetryPolicy getRetryPolicy() {
    return retryPolicy;
  }

  ProgressWatchdog getProgressWatchdog() {
    return progressWatchdog;
  }

  /** Returns null unless the query runs attempts. */
  @Nullable AttemptSupervisor findSupervisor() {
    return supervisor;
  }

  AdmissionWait getAdmissionWait() {
    return admissionWait;
  }

  /** Returns the time until the statement timeout, or {@link Long#MAX_VALUE} if there is none. */
  long getRemainingStatementNanos() {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(request.session().statementTimeoutMillis());
    return timeoutNanos > 0 ? timeoutNanos - getAgeNanos() : Long.MAX_VALUE;
  }

  long getAgeNanos() {
    return context.runtime().clock().getNanos() - startNanos;
  }

  /** Orders queries by their start, and those of the same microsecond by their even ids. */
  long getArrivalOrder() {
    return startEpochMicros << 10 | (record.getSequenceId() >>> 1 & 1023);
  }

  MailboxTimer createTimer(Runnable action) {
    return new MailboxTimer(context.runtime().eventLoop(), mailbox, action);
  }

  void startQuery() {
    mailbox.submitAction(this::registerQuery);
  }

  boolean hasDemand() {
    return analysisReport != null || signalTargets != null || demand > 0;
  }

  /** Returns whether the listener has no chunk that it has not begun to send. */
  long countClientProgress() {
    return listener.countClientProgress();
  }

  boolean hasFullDemand() {
    return demand >= INITIAL_DEMAND;
  }

  void deliverChunk(ResultChunk chunk) {
    progressWatchdog.endWait();
    if (signalTargets != null) {
      signalTargets.addRows(chunk);
    } else if (analysisReport == null) {
      demand--;
      listener.onChunk(chunk);
    }
  }

  void completeQuery(Attempt attempt, EndMessage.Completed completion) {
    ResultTotals totals = completion.totals();
    if (analysisReport instanceof BiFunction<Placement, ResultTotals, List<Value>> report) {
      attempt.setSettlementAction(
          () -> completeWithValues(report.apply(attempt.getPlacement(), totals)));
      Objects.requireNonNull(supervisor).stopAttempts();
    } else if (signalTargets != null) {
      signalTargets.addRows(completion.lastChunk());
      stopSupervisor();
      sendSignals(signalTargets);
    } else if (endQuery(null)) {
      listener.onEnd(completion.lastChunk(), totals.rowCount(), totals.checksum());
    }
  }

  void failQuery(QueryException failure) {
    QueryException cause = request.session().redactFailure(subqueryRetry.selectError(failure));
    QueryException error =
        RetryPolicy.needsNewSnapshot(cause) && request.session().statement().pinsSnapshot()
            ? new QueryException(
                SqlState.SERIALIZATION_FAILURE,
                "cannot read the transaction's snapshot: " + cause.getMessage(),
                cause)
            : cause;
    if (endQuery(error)) {
      listener.onError(error);
    }
  }

  /**
   * Plans the query again after a refresh of its tables, because {@code error} reports a changed
   * file or wrong statistics. No row may have been delivered. The query keeps its tenant's slot.
   */
  void retryOnNewSnapshot(CachedQuery plan, QueryException error) {
    if (!retryPolicy.tryChargeRefresh(getAgeNanos(), record.getCpuNanos())) {
      failQuery(error);
      return;
    }
    stopSupervisor();
    if (request.session().statement().pinsSnapshot()) {
      // Only the client can retry, and its next transaction must get the new snapshot.
      changeState(State.REFRESHING);
      var _ =
          context.catalog().refreshTables(plan.listTableNames()).thenRun(() -> cancelQuery(error));
      return;
    }
    context.counters().retryCount().increment();
    awaitSnapshot(context.catalog().refreshTables(plan.listTableNames()));
  }

  /**
   * Plans the query again with undivided tenants, whose scans read no shard key, because that
   * column may be unreadable. No row may have been delivered.
   */
  void retryWithoutShards() {
    avoidsShards = true;
    planAgain();
  }

  /**
   * Plans the query again after an {@code error} of the segment store: on its files alone, unless a
   * later version of a log avoids the error. No row may have been delivered.
   */
  void retryAfterStoreError(QueryException error) {
    avoidsStore = hasRetriedStore || !StoreErrors.isOutdated(error);
    avoidsShards |= avoidsStore;
    hasRetriedStore = true;
    planAgain();
  }

  /**
   * Plans the query again if a subquery that no row needs may have caused {@code error}, and
   * returns whether it did. No row may have been delivered.
   */
  boolean tryRetryWithoutSubqueries(QueryException error) {
    if (!subqueryRetry.recordFailure(error) || !retryPolicy.tryChargeAttempt()) {
      return false;
    }
    planAgain();
    return true;
  }

  private void planAgain() {
    stopSupervisor();
    context.counters().retryCount().increment();
    awaitSnapshot(context.catalog().acquireSnapshot());
  }

  private void changeState(State next) {
    State previous = state;
    state = previous.transitionTo(next);
  }

  /** Runs {@code action} in the mailbox, unless the query ends first. Any thread may call this. */
  private void submitUnlessEnded(Runnable action) {
    mailbox.submitAction(() -> {
      if (state != State.ENDED) {
        action.run();
      }
    });
  }

  private void registerQuery() {
    context.queries().registerQuery(this);
    context.retryBudget().recordQuery();
    if (request.session().statementTimeoutMillis() > 0) {
      statementTimer.startTimer(getRemainingStatementNanos());
    }
    CompletableFuture<CatalogSnapshot> snapshot = context.catalog().acquireSnapshot();
    if (snapshot.isDone()) {
      planQuery(snapshot.resultNow());
    } else {
      awaitSnapshot(snapshot);
    }
  }

  private void awaitSnapshot(CompletableFuture<CatalogSnapshot> refresh) {
    changeState(State.REFRESHING);
    record.recordPhase(TimeReason.CATALOG);
    // The mailbox may run on the thread that made the previous plan, whose time limit can be over.
    var _ =
        refresh.thenAccept(snapshot ->
            submitUnlessEnded(() -> PlanningBudget.runWithoutBudget(() -> planQuery(snapshot))));
  }

  private void planQuery(CatalogSnapshot snapshot) {
    changeState(State.PLANNING);
    record.recordPhase(TimeReason.PLANNING);
    PlanRequest<CatalogSnapshot> planRequest =
        new PlanRequest<>(
            request.sql(),
            request.parameterTypes(),
            request.parameters(),
            request.session(),
            (CatalogSnapshot) request.session().statement().selectSnapshot(snapshot),
            startEpochMicros,
            subqueryRetry.getRequiredIndexes());
    PlannedStatement<CachedQuery> statement = context.planner().findCachedStatement(planRequest);
    if (statement != null && statement.plan().getVirtualTableNames().isEmpty()) {
      prepareAndRunQuery(planRequest, statement, Map.of());
    } else {
      // Planning runs outside the mailbox, so that the query can be cancelled meanwhile.
      planning =
          context.submitPlanning(
              request.session(),
              () -> collectVirtualRows(planRequest, context.planner().planStatement(planRequest)));
      failOnException(planning.thenCompose(step -> step));
    }
  }

  /** Continues once the statement's virtual tables, which may span coordinators, are collected. */
  private CompletableFuture<Void> collectVirtualRows(
      PlanRequest<CatalogSnapshot> planRequest, PlannedStatement<CachedQuery> statement) {
    return systemTables
        .encodeTables(statement.plan().getVirtualTableNames(), planRequest, request.session())
        .thenAccept(virtualRows -> prepareAndRunQuery(planRequest, statement, virtualRows));
  }

  private void failOnException(CompletableFuture<?> step) {
    var _ =
        step.whenComplete((_, failure) -> {
          if (failure != null) {
            submitUnlessEnded(() -> handleUnexpectedFailure(step.exceptionNow()));
          }
        });
  }

  private void prepareAndRunQuery(
      PlanRequest<CatalogSnapshot> planRequest,
      PlannedStatement<CachedQuery> statement,
      Map<String, List<byte[]>> virtualRows) {
    try {
      PreparedQuery query = prepareQuery(planRequest, statement, virtualRows);
      submitUnlessEnded(() -> runQuery(query, statement));
    } catch (QueryException error) {
      if (SkippedSubqueryError.parseException(error) != null) {
        // The pruning of a scan has read the value of an uncorrelated subquery.
        submitUnlessEnded(() -> {
          if (!tryRetryWithoutSubqueries(error)) {
            failQuery(error);
          }
        });
        return;
      }
      boolean isUncertain =
          error.getSqlState() == SqlState.SNAPSHOT_TOO_OLD
              && statement.plan().listTableNames().stream()
                  .anyMatch(planRequest.snapshot()::hasUncertainFiles);
      if (!isUncertain && error.getSqlState() != SqlState.UNDEFINED_FILE) {
        throw error;
      }
      submitUnlessEnded(() -> {
        if (isUncertain && !retryPolicy.mayAwaitCertainFiles()) {
          failQuery(error);
        } else {
          retryOnNewSnapshot(statement.plan(), error);
        }
      });
    }
  }

  private PreparedQuery prepareQuery(
      PlanRequest<CatalogSnapshot> planRequest,
      PlannedStatement<CachedQuery> statement,
      Map<String, List<byte[]>> virtualRows) {
    SessionState session = request.session();
    CachedQuery plan = statement.plan();
    record.recordTemplate(plan.resolveTemplate(request.sql()));
    PrunedQuery pruned =
        plan.pruneScans(
            context.catalog().getSplitSelector(avoidsStore),
            planRequest.snapshot(),
            avoidsShards ? PlacementMap.EMPTY : context.membership().getView().workers().getMap(),
            statement.parameters(),
            session.formatSettings());
    reportSkippedFiles(plan, planRequest.snapshot().getWarnings());
    String tenant = session.tenant() != null ? session.tenant() : pruned.tenant();
    return new PreparedQuery(
        request,
        pruned,
        statement.parameters(),
        tenant != null ? tenant : session.user(),
        virtualRows,
        statement.explain() != null && statement.explain().isAnalyzed());
  }

  private void reportSkippedFiles(CachedQuery plan, Map<String, SkipWarning> warnings) {
    if (warnings.isEmpty()) {
      return;
    }
    SessionState session = request.session();
    List<String> messages = new ArrayList<>();
    for (String tableName : plan.listTableNames()) {
      if (warnings.get(tableName) instanceof SkipWarning warning) {
        messages.add(warning.formatMessage(tableName, session.tenant() == null));
      }
    }
    if (!messages.isEmpty()) {
      session.statement().reportWarning(String.join("; ", messages));
    }
  }

  private void runQuery(PreparedQuery query, PlannedStatement<CachedQuery> statement) {

    context.queries().retainPlan(record, query, statement.planBytes());
    context.queries().retainSplits(this, query, context.catalog().peekSnapshot());
    splits = query.pruned().splits();
    subqueryRetry.recordPlan(statement.skippableSubqueryCount());
    List<Column> columns = statement.listResultColumns(query.pruned().statement().getColumns());
    if (resultColumns == null) {
      context.queries().chargeTenant(record, query);
      resultColumns = columns;
      listener.onSchema(columns);
    } else if (!resultColumns.equals(columns)) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "a file was replaced during the query, and the result columns have changed");
    }
    BackendSignal signal = statement.signal();
    ExplainOptions explain = statement.explain();
    if (signal != null) {
      // The statement takes no tenant slot, which the query that it cancels may hold.
      signalTargets = new SignalTargets(signal);
      if (signal.processId() == null) {
        startAttempts(query.withFormat(SignalTargets.ROW_FORMAT));
      } else {
        sendSignals(signalTargets);
      }
    } else if (explain == null) {
      acquireTenantSlot(query);
    } else if (explain.isAnalyzed()) {
      analysisReport =
          (placement, totals) ->
              convertLines(
                  ExplainReport.describeExecution(query, explain, placement, record, totals));
      acquireTenantSlot(query);
    } else {
      completeWithValues(convertLines(ExplainReport.describePlan(context, query, explain)));
    }
  }

  private void sendSignals(SignalTargets targets) {
    failOnException(
        targets
            .sendSignals(signals, request.session().getScope())
            .thenAccept(outcomes -> submitUnlessEnded(() -> completeWithValues(outcomes))));
  }

  private void acquireTenantSlot(PreparedQuery query) {
    if (tenantSlot != null || !context.tenantSlots().isLimited(query.tenant())) {
      startAttempts(query);
      return;
    }
    changeState(State.AWAITING_TENANT_SLOT);
    admissionWait.beginWait(new Backlogs.Key(query.tenant(), Backlogs.Resource.TENANT_SLOT, 0));
    slotOwnerTimer.startTimer(FaultTimeouts.NO_WORKER_TIMEOUT.toNanos());
    tenantSlot =
        context
            .tenantSlots()
            .requestSlot(query.tenant(), () -> submitUnlessEnded(() -> startAttempts(query)));
  }

  /** Without a worker, nothing grants a slot. */
  private void checkSlotOwner() {
    if (context.membership().getView().workers().getWorkerCount() == 0) {
      failQuery(AttemptSupervisor.createNoWorkerError());
    } else {
      slotOwnerTimer.startTimer(FaultTimeouts.NO_WORKER_TIMEOUT.toNanos());
    }
  }

  private void startAttempts(PreparedQuery query) {
    slotOwnerTimer.cancelTimer();
    admissionWait.endWait(true);
    changeState(State.EXECUTING);
    supervisor = new AttemptSupervisor(context, this, query);
    supervisor.beginAttempt();
  }

  private void stopSupervisor() {
    if (supervisor != null) {
      supervisor.stopAttempts();
      supervisor = null;
    }
  }

  private static List<Value> convertLines(List<String> lines) {
    return lines.stream().<Value>map(Value::fromText).toList();
  }

  /** Ends a statement whose only column the coordinator computes. */
  private void completeWithValues(List<Value> values) {
    List<DataType> types = List.of(Objects.requireNonNull(resultColumns).getFirst().type());
    BatchBuilder rows = new BatchBuilder(types);
    values.forEach(value -> rows.appendValues(List.of(value)));
    ResultChunk chunk =
        ChunkEncoder.create(types, request.format(), request.session().formatSettings())
            .encodeBatch(rows.viewBatch());
    if (endQuery(null)) {
      listener.onEnd(chunk, chunk.rowCount(), chunk.checksum());
    }
  }

  /** Releases all that the query holds, and returns false if it had already ended. */
  private boolean endQuery(@Nullable QueryException error) {
    if (state == State.ENDED) {
      return false;
    }
    changeState(State.ENDED);
    if (planning != null) {
      planning.cancel(false);
    }
    statementTimer.cancelTimer();
    progressWatchdog.cancelTimer();
    slotOwnerTimer.cancelTimer();
    stopSupervisor();
    admissionWait.endWait(false);
    if (tenantSlot != null) {
      context.tenantSlots().releaseSlot(tenantSlot);
    }
    // A portal can keep an ended query, and both of these refer to its plan.
    tenantSlot = null;
    if (analysisReport != null) {
      analysisReport = (_, _) -> List.of();
    }
    if (request.session().statement().pinsSnapshot()
        || context.runtime().clock().getNanos() - startNanos > LATE_READ_TIME.toNanos()) {
      splits.forEach(context.catalog()::reportLateRead);
    }
    splits = List.of();
    context.queries().finishQuery(record, error);
    record.removeUsageSource();
    return true;
  }

  private void failOnStatementTimeout() {
    failQuery(QueryTimeouts.createStatementTimeout());
  }

  private void handleUnexpectedFailure(Throwable failure) {
    QueryException error = QueryException.wrapFailure(failure);
    if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("Query {} failed", getQueryId(), failure);
    }
    failQuery(error);
  }
}
