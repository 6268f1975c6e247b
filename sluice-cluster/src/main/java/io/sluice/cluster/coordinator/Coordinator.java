package io.sluice.cluster.coordinator;

import io.sluice.cluster.admission.AdmissionQueue;
import io.sluice.cluster.admission.PeerLoads;
import io.sluice.cluster.api.AccessScope;
import io.sluice.cluster.api.Backend;
import io.sluice.cluster.api.ClusterReport;
import io.sluice.cluster.api.Inspection;
import io.sluice.cluster.api.IntervalSnapshot;
import io.sluice.cluster.api.LostNode;
import io.sluice.cluster.api.NodeMonitor;
import io.sluice.cluster.api.NodeSnapshot;
import io.sluice.cluster.api.PartialList;
import io.sluice.cluster.api.QueryHandle;
import io.sluice.cluster.api.QueryListener;
import io.sluice.cluster.api.QueryRequest;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.QueryStatistics;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.api.StatementDescription;
import io.sluice.cluster.api.StatementSnapshot;
import io.sluice.cluster.balance.Balancer;
import io.sluice.cluster.balance.UpgradeHalves;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.NodeSettings;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.Membership;
import io.sluice.cluster.membership.MembershipListener;
import io.sluice.cluster.placement.CachedQuery;
import io.sluice.cluster.placement.QueryPlacer;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.cluster.protocol.ChunkMessage;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.GrantMessage;
import io.sluice.cluster.protocol.NodeUsage;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.cluster.protocol.RevokeMessage;
import io.sluice.cluster.protocol.Signal;
import io.sluice.cluster.statistics.StatementRegistry;
import io.sluice.columnar.DataType;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.PinnedMemory;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.sql.OptimizedQuery;
import io.sluice.sql.StatementPlanner;
import io.sluice.sql.StatementTypes;
import io.sluice.sql.binder.ViewChange;
import io.sluice.sql.catalog.View;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.CatalogSnapshot;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entry points of a coordinator, for clients and for the messages of workers. Thread-safe. */
public final class Coordinator implements QueryService {
  /** The plan cache and the unfinished queries each take up to a share of the pool. */
  private static final int PLAN_CACHE_DIVISOR = 16;

  private static final int QUERY_BUDGET_DIVISOR = 8;

  /** The whole capacity of the plan cache is reserved at the start. */
  private static final long MAX_PLAN_CACHE_BYTES = 128 << 20;

  private final CoordinatorContext context;
  private final SignalRouter signals;
  private final CommitAnnouncer commits;
  private final LostNodes lostNodes;
  private final Balancer balancer;
  private final PeerLoads peerLoads;
  private final ClusterInspector inspector;
  private final SystemTables systemTables;

  public Coordinator(
      NodeSettings settings,
      NodeRuntime runtime,
      CoordinatorRuntime services,
      RemoteCalls calls,
      Supplier<NodeUsage> localUsage) {
    Catalog catalog = services.catalog();
    long poolBytes = runtime.pool().getCapacityBytes();
    long planCacheBytes = Math.min(poolBytes / PLAN_CACHE_DIVISOR, MAX_PLAN_CACHE_BYTES);
    if (!new PinnedMemory(runtime.pool()).tryResize(planCacheBytes)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "the catalog leaves no room for plan_cache_bytes=" + planCacheBytes);
    }
    Map<Long, Attempt> attempts = new ConcurrentHashMap<>();
    context =
        new CoordinatorContext(
            settings,
            runtime,
            new FreshCatalog(catalog),
            new AtomicReference<>(
                new StatementPlanner<>(settings.catalog(), planCacheBytes, this::compileQuery)),
            new PlanningScheduler(
                runtime.planningExecutor(),
                runtime.longPlanningExecutor(),
                runtime.clock()::getNanos,
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
                runtime.pool()),
            new Membership(runtime, new MemberEvents()),
            new QueryPlacer(settings.rowsPerPartition(), attempts::size),
            new QueryRegistry(runtime.pool(), poolBytes / QUERY_BUDGET_DIVISOR, runtime.clock()),
            new BackendRegistry(runtime.seed()),
            new RetryBudget(),
            new InterruptedResults(runtime.clock()),
            new TenantSlots(runtime.eventLoop(), settings.tenants()),
            new AdmissionQueue(runtime.eventLoop(), settings.tenants()),
            new Backlogs(runtime.clock()),
            services.spoolSpace(),
            new CoordinatorContext.Counters(new LongAdder(), new LongAdder()),
            attempts,
            new ShadowAttempts(),
            new ConcurrentHashMap<>(),
            localUsage,
            new AtomicLong(VectorHasher.hashLong(runtime.seed()) >>> 2 & ~1L));
    peerLoads = new PeerLoads(runtime, context.admissionQueue(), context.membership()::getView);
    lostNodes = new LostNodes(context);
    balancer =
        new Balancer(
            runtime, settings, catalog, context.membership(), context.placer().getTraffic());
    commits = new CommitAnnouncer(context, catalog, calls);
    signals = new SignalRouter(context, calls, lostNodes);
    inspector = new ClusterInspector(context, calls, lostNodes);
    systemTables = new SystemTables(context, inspector);
  }

  /** Registers the message handlers and starts to accept workers. */
  public void startCoordinating() {
    Transport transport = context.runtime().transport();
    transport.registerHandler(
        EndMessage.TYPE,
        (_, end) -> {
          context.shadows().handleEnd(end.usage().attemptId());
          routeToAttempt(end.usage().attemptId(), attempt -> attempt.handleEnd(end));
        });
    transport.registerHandler(
        ChunkMessage.TYPE,
        (_, chunk) -> {
          context.shadows().cancelAttempt(chunk.attemptId());
          routeToAttempt(chunk.attemptId(), attempt -> attempt.handleChunk(chunk));
        });
    transport.registerHandler(GrantMessage.TYPE, this::handleGrant);
    transport.registerHandler(
        RevokeMessage.TYPE,
        (_, revoke) -> routeToAttempt(revoke.attemptId(), Attempt::handleRevocation));
    signals.registerProcedures();
    commits.registerProcedures();
    inspector.registerProcedures();
    context.membership().startProbing();
    balancer.startBalancing();
    peerLoads.startReporting();
  }

  public void setTenantPolicy(TenantPolicy policy) {
    context.tenantSlots().setPolicy(policy);
    context.admissionQueue().setTenantPolicy(policy);
  }

  /**
   * Gives {@code views} to the statements that are planned from now on, or throws and changes
   * nothing if they are invalid for the current tables. Blocks; one thread at a time may call this.
   *
   * @param wasRefused see {@link ViewChange#findNewError}
   */
  public void replaceViews(Map<String, View> views, boolean wasRefused) {
    ViewChange change = context.planner().describeChange(views);
    CatalogSnapshot snapshot = context.catalog().peekSnapshot();
    for (View view : change.listAffectedViews()) {
      // Each view has the planning budget of one statement.
      QueryException error =
          context
              .planningScheduler()
              .submitTask(
                  "", () -> Optional.ofNullable(change.findNewError(view, snapshot, wasRefused)))
              .exceptionally(failure -> Optional.of(QueryException.wrapFailure(failure)))
              .join()
              .orElse(null);
      if (error != null) {
        throw error;
      }
    }
    context.currentPlanner().set(context.planner().applyChange(change));
  }

  public void setDataPresence(boolean hasData) {
    context.membership().setDataPresence(hasData);
  }

  public void setUpgradeHalves(UpgradeHalves halves) {
    balancer.setHalves(halves);
  }

  /** Refuses further queries with a retryable error. */
  public void startDraining() {
    context.queries().startDraining();
  }

  /** Returns whether no query runs or waits. */
  public boolean isIdle() {
    return context.queries().getExecutions().isEmpty();
  }

  /** Fails the unfinished queries and stops probing. */
  public void stopCoordinating() {
    startDraining();
    QueryException reason =
        new QueryException(SqlState.ADMIN_SHUTDOWN, "the coordinator is shutting down");
    context.queries().getExecutions().forEach(execution -> execution.cancelQuery(reason));
    context.membership().stopProbing();
    balancer.stopBalancing();
    peerLoads.stopReporting();
  }

  public ClusterView getClusterView() {
    return context.membership().getView();
  }

  public NodeMonitor.Health getHealth() {
    ClusterView view = context.membership().getView();
    int workerCount = view.hasActiveWorker() ? view.ejections().ring().getWorkerCount() : 0;
    return new NodeMonitor.Health(
        workerCount > 0 && !context.queries().isDraining(),
        true,
        workerCount,
        100,
        balancer.getHalves().computeHalvedPercent(view),
        List.of());
  }

  public List<NodeMonitor.Metric> collectMetrics() {
    return Stream.of(
            collectOwnMetrics(),
            collectWorkerMetrics(),
            TableMetrics.collectMetrics(context.catalog()),
            context.queries().getTenants().collectMetrics())
        .flatMap(List::stream)
        .toList();
  }

  private List<NodeMonitor.Metric> collectWorkerMetrics() {
    return getClusterView().listJoinedWorkers().stream()
        .map(worker ->
            new NodeMonitor.Metric(
                "sluice_worker_slowdown",
                "A worker's time for the same work, relative to an undisturbed median worker.",
                worker.getSlowdown().getFactor(),
                Map.of("node_id", worker.getNodeId())))
        .toList();
  }

  private List<NodeMonitor.Metric> collectOwnMetrics() {
    return List.of(
        new NodeMonitor.Metric(
            "sluice_lost_nodes", "Nodes that left without draining.", lostNodes.listNodes().size()),
        new NodeMonitor.Metric(
            "sluice_active_workers",
            "Workers that can take new queries.",
            getHealth().activeWorkerCount()),
        new NodeMonitor.Metric(
            "sluice_ejected_workers",
            "Active workers that get only shadow attempts.",
            getClusterView().ejections().workers().size()),
        new NodeMonitor.Metric(
            "sluice_shadow_attempts_total",
            "Attempts on ejected workers, whose results are discarded.",
            (double) context.shadows().getStartCount()),
        new NodeMonitor.Metric(
            "sluice_unfinished_queries",
            "Queries that run or wait.",
            context.queries().getExecutions().size()),
        new NodeMonitor.Metric(
            "sluice_queued_attempts",
            "Attempts that wait here for their workers' CPU time or memory.",
            context.admissionQueue().getWaitingCount()),
        new NodeMonitor.Metric(
            "sluice_admission_cpu_waits_total",
            "Attempts that were queued for their workers' CPU time.",
            (double) context.admissionQueue().getCpuWaitCount()),
        new NodeMonitor.Metric(
            "sluice_admission_memory_waits_total",
            "Attempts that were queued for their workers' memory, although CPU time was free.",
            (double) context.admissionQueue().getMemoryWaitCount()),
        new NodeMonitor.Metric(
            "sluice_spooled_result_bytes",
            "Bytes of unread results on disk.",
            (double) context.spoolSpace().getUsedBytes()),
        new NodeMonitor.Metric(
            "sluice_retries_total",
            "Attempts started after a failure.",
            context.counters().retryCount().doubleValue()),
        new NodeMonitor.Metric(
            "sluice_hedges_total",
            "Attempts started because of a suspected, slow or cold worker.",
            context.counters().hedgeCount().doubleValue()));
  }

  @Override
  public CompletableFuture<StatementDescription> describeStatement(
      SessionState session, String sql, List<DataType> declaredTypes) {
    CompletableFuture<StatementDescription> result = new CompletableFuture<>();
    CompletableFuture<StatementTypes> description =
        context
            .catalog()
            .acquireSnapshot()
            .thenCompose(latest -> {
              CompletableFuture<StatementTypes> planning =
                  describeOnSnapshot(session, sql, declaredTypes, latest);
              var _ = result.whenComplete((_, _) -> planning.cancel(false));
              return planning;
            });
    var _ =
        description.whenComplete((types, failure) -> {
          if (failure == null) {
            result.complete(new StatementDescription(types.placeholderTypes(), types.columns()));
          } else if (!result.isDone()) {
            result.completeExceptionally(
                session.redactFailure(QueryException.wrapFailure(description.exceptionNow())));
          }
        });
    return result;
  }

  private CompletableFuture<StatementTypes> describeOnSnapshot(
      SessionState session, String sql, List<DataType> declaredTypes, CatalogSnapshot latest) {
    CatalogSnapshot snapshot = (CatalogSnapshot) session.statement().selectSnapshot(latest);
    return context.planner().findCachedDescription(sql, declaredTypes, session, snapshot)
            instanceof StatementTypes cached
        ? CompletableFuture.completedFuture(cached)
        : context.submitPlanning(
            session,
            () -> context.planner().describeStatement(sql, declaredTypes, session, snapshot));
  }

  @Override
  public QueryHandle startQuery(QueryRequest request, QueryListener listener) {
    QueryExecution execution =
        new QueryExecution(context, signals, systemTables, request, listener);
    execution.startQuery();
    return execution;
  }

  @Override
  public CompletableFuture<Boolean> cancelQuery(SessionState requester, String queryId) {
    Long sequenceId = QueryRecord.parseQueryId(queryId);
    return sequenceId == null
        ? CompletableFuture.completedFuture(false)
        : signals.routeSignal(
            new Signal(Signal.Kind.CANCEL_QUERY, sequenceId, requester.getScope(), null));
  }

  @Override
  public int registerBackend(Backend backend) {
    return context.backends().registerBackend(backend);
  }

  @Override
  public void unregisterBackend(int processId) {
    context.backends().unregisterBackend(processId);
  }

  @Override
  public CompletableFuture<Boolean> cancelBackend(int processId, byte[] secretKey) {
    return signals.routeSignal(
        new Signal(Signal.Kind.CANCEL_BACKEND, processId, AccessScope.UNRESTRICTED, secretKey));
  }

  @Override
  public void announceCommit(String tableName) {
    commits.announceCommit(tableName);
  }

  @Override
  public CompletableFuture<?> awaitCommit(String tableName) {
    return commits.awaitCommit(tableName);
  }

  @Override
  public List<NodeSnapshot> listNodes() {
    return inspector.listNodes();
  }

  @Override
  public List<LostNode> listLostNodes() {
    return inspector.listLostNodes();
  }

  @Override
  public CompletableFuture<ClusterReport> inspectCluster(Inspection inspection, boolean isLocal) {
    return inspector.inspectCluster(inspection, isLocal);
  }

  @Override
  public CompletableFuture<PartialList<StatementSnapshot>> listShapes(
      AccessScope requester, @Nullable String tenant) {
    return inspector.listStatements(new StatementRegistry.Request(requester, tenant, false));
  }

  @Override
  public CompletableFuture<PartialList<IntervalSnapshot>> listIntervals(long minStartSeconds) {
    return inspector.listIntervals(minStartSeconds);
  }

  @Override
  public Map<String, String> getTableErrors() {
    return inspector.getTableErrors();
  }

  @Override
  public QuerySnapshot recordRefusal(SessionState session, String sql, QueryException error) {
    QueryRecord record = new QueryRecord(context, session, sql);
    context.queries().finishQuery(record, error);
    record.removeUsageSource();
    getStatistics().recordQuery(0, 0, error);
    return record.takeSnapshot();
  }

  @Override
  public QueryStatistics getStatistics() {
    return inspector.getStatistics();
  }

  /** Encodes the plans here if remote workers will need them, to spare the network threads. */
  private CachedQuery compileQuery(OptimizedQuery optimized) {
    CachedQuery query = new CachedQuery(optimized);
    if (!context.membership().getView().members().stream().allMatch(Member::isLocal)) {
      query.getVariants().forEach(variant -> variant.plan().getEncodedPlan());
    }
    return query;
  }

  private void handleGrant(NodeAddress sender, GrantMessage grant) {
    if (TenantSlots.isSlotId(grant.reservationId())) {
      context.tenantSlots().handleGrant(grant.reservationId());
    } else {
      routeToAttempt(grant.reservationId(), attempt -> attempt.handleGrant(sender));
    }
  }

  /** A message for an unknown attempt is from an older one, and is dropped. */
  private void routeToAttempt(long attemptId, Consumer<Attempt> handler) {
    Attempt attempt = context.attempts().get(attemptId);
    if (attempt != null) {
      attempt.submitAction(() -> handler.accept(attempt));
    }
  }

  private final class MemberEvents implements MembershipListener {
    @Override
    public void handleJoin(Member member) {
      if (member.getDescription().role().isWorker()) {
        context.catalog().addReaderOrigin(member.getDescription().dataOrigin());
      }
    }

    @Override
    public void handleViewChange(ClusterView view) {
      context.tenantSlots().handleViewChange(view);
      for (AttemptSupervisor waiter : List.copyOf(context.workerWaiters().values())) {
        waiter.getMailbox().submitAction(waiter::handleViewChange);
      }
    }

    @Override
    public void handleMemberFailure(Member member, String reason) {
      lostNodes.recordFailure(member, reason);
      context.shadows().removeAttemptsOfEndedSessions();
      for (Attempt attempt : List.copyOf(context.attempts().values())) {
        attempt.submitAction(() -> attempt.handleMemberFailure(member, reason));
      }
    }

    @Override
    public void handleSlowWorkers() {
      for (Attempt attempt : List.copyOf(context.attempts().values())) {
        attempt.submitAction(attempt::handleSlowWorkers);
      }
    }

    @Override
    public void handleDrain() {
      for (Attempt attempt : List.copyOf(context.attempts().values())) {
        attempt.submitAction(attempt::handleDrain);
      }
    }

    @Override
    public void handleProgress(AttemptUsage usage) {
      context.shadows().handleProgress(usage);
      routeToAttempt(usage.attemptId(), attempt -> attempt.handleProgress(usage));
    }
  }
}
