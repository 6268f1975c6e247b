package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.AccessScope;
import io.sluice.cluster.api.ClusterReport;
import io.sluice.cluster.api.ConfigStatus;
import io.sluice.cluster.api.CoordinatorReport;
import io.sluice.cluster.api.Inspection;
import io.sluice.cluster.api.IntervalSnapshot;
import io.sluice.cluster.api.LostNode;
import io.sluice.cluster.api.NodeSnapshot;
import io.sluice.cluster.api.PartialList;
import io.sluice.cluster.api.QueryFilter;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.QueryStatistics;
import io.sluice.cluster.api.StatementSnapshot;
import io.sluice.cluster.api.TenantSnapshot;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.protocol.AttemptProfile;
import io.sluice.cluster.protocol.NodeDescription;
import io.sluice.cluster.protocol.NodeUsage;
import io.sluice.cluster.protocol.Procedure;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.cluster.statistics.IntervalHistory;
import io.sluice.cluster.statistics.StatementRegistry;
import io.sluice.execution.reuse.FragmentUsage;
import io.sluice.runtime.scheduler.RunTimes;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects the state of all coordinators when someone asks for it, so monitoring costs nothing
 * otherwise. The work runs outside the network threads. Thread-safe.
 */
final class ClusterInspector {
  private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SUSPECTED_NODE_TIMEOUT = Duration.ofMillis(300);
  private static final int MAX_FRAGMENT_COUNT = 2_000;

  /** The reports of all coordinators may together take this fraction of the smallest pool. */
  private static final int REPORT_POOL_DIVISOR = 8;

  /** The inspections that wait for each other. A filtered one never waits for a whole table. */
  private record Requester(AccessScope scope, boolean isLocal, boolean isFiltered) {}

  private final CoordinatorContext context;
  private final RemoteCalls calls;
  private final LostNodes lostNodes;
  private final Executor executor;
  private final KeyedSequencer<Requester> inspections;
  private final QueryStatistics statistics = new QueryStatistics();

  ClusterInspector(CoordinatorContext context, RemoteCalls calls, LostNodes lostNodes) {
    this.context = context;
    this.calls = calls;
    this.lostNodes = lostNodes;
    this.executor = context.runtime().monitoringExecutor();
    this.inspections = new KeyedSequencer<>(executor);
  }

  void registerProcedures() {
    calls.registerProcedure(
        Procedure.INSPECT_COORDINATOR, executor, (_, inspection) -> createReport(inspection));
    calls.registerProcedure(
        Procedure.LIST_STATEMENTS, executor, (_, request) -> reportStatements(request));
    calls.registerProcedure(
        Procedure.LIST_INTERVALS, executor, (_, seconds) -> reportIntervals(seconds));
  }

  QueryStatistics getStatistics() {
    return statistics;
  }

  List<LostNode> listLostNodes() {
    return lostNodes.listNodes();
  }

  Map<String, String> getTableErrors() {
    Map<String, String> errors = new TreeMap<>();
    context
        .catalog()
        .getTableStatuses()
        .forEach((name, status) -> {
          if (status.lastError() != null) {
            errors.put(name, status.lastError());
          }
        });
    return errors;
  }

  List<NodeSnapshot> listNodes() {
    return context.membership().getView().members().stream()
        .sorted(Comparator.comparing(Member::getNodeId))
        .map(member ->
            describeNode(member, member.isLocal() ? context.localUsage().get() : member.getUsage()))
        .toList();
  }

  /**
   * Returns the coordinators' reports. One tenant's many requests neither delay another's nor hold
   * many reports in memory, because they run one at a time.
   */
  CompletableFuture<ClusterReport> inspectCluster(Inspection inspection, boolean isLocal) {
    boolean isFiltered =
        inspection.queries() != null && !inspection.queries().equals(QueryFilter.ALL);
    return inspections.submitTask(
        new Requester(inspection.requester(), isLocal, isFiltered),
        () ->
            callCoordinators(Procedure.INSPECT_COORDINATOR, inspection, this::createReport, isLocal)
                .thenApply(reports ->
                    new ClusterReport(reports.rows(), reports.unreachableCoordinators())));
  }

  CompletableFuture<PartialList<StatementSnapshot>> listStatements(
      StatementRegistry.Request request) {
    return inspections.submitTask(
        new Requester(request.requester(), false, false),
        () ->
            callCoordinators(Procedure.LIST_STATEMENTS, request, this::reportStatements, false)
                .thenApply(reports ->
                    new PartialList<>(
                        StatementRegistry.mergeReports(request, reports.rows()),
                        reports.unreachableCoordinators())));
  }

  CompletableFuture<PartialList<IntervalSnapshot>> listIntervals(long minStartSeconds) {
    return inspections.submitTask(
        new Requester(AccessScope.UNRESTRICTED, false, false),
        () ->
            callCoordinators(
                    Procedure.LIST_INTERVALS, minStartSeconds, this::reportIntervals, false)
                .thenApply(reports ->
                    new PartialList<>(
                        IntervalHistory.mergeReports(reports.rows()),
                        reports.unreachableCoordinators())));
  }

  private CompletableFuture<StatementRegistry.Row[]> reportStatements(
      StatementRegistry.Request request) {
    return CompletableFuture.completedFuture(
        context.queries().getStatements().createReport(request));
  }

  private CompletableFuture<IntervalHistory.Interval[]> reportIntervals(long minStartSeconds) {
    return CompletableFuture.completedFuture(
        context.queries().getIntervals().createReport(minStartSeconds));
  }

  /** Returns the result of {@code localHandler} and, unless {@code isLocal}, those of the peers. */
  private <A, R> CompletableFuture<PartialList<R>> callCoordinators(
      Procedure<A, R> procedure,
      A argument,
      Function<A, CompletableFuture<R>> localHandler,
      boolean isLocal) {
    Map<String, CompletableFuture<Optional<R>>> replies = new TreeMap<>();
    if (!isLocal) {
      lostNodes
          .listCoordinatorIds()
          .forEach(
              nodeId -> replies.put(nodeId, CompletableFuture.completedFuture(Optional.empty())));
      for (Member peer : context.membership().getView().listPeerCoordinators()) {
        replies.put(peer.getNodeId(), callMember(peer, procedure, argument, COORDINATOR_TIMEOUT));
      }
    }
    replies.put(
        context.settings().nodeId(),
        CompletableFuture.completedFuture(argument)
            .thenComposeAsync(localHandler, executor)
            .thenApply(Optional::of));
    return RemoteCalls.awaitAll(List.copyOf(replies.values()))
        .thenApply(reports ->
            new PartialList<>(
                reports.stream().flatMap(Optional::stream).toList(),
                replies.entrySet().stream()
                    .filter(reply -> reply.getValue().join().isEmpty())
                    .map(Map.Entry::getKey)
                    .toList()));
  }

  private CompletableFuture<CoordinatorReport> createReport(Inspection inspection) {
    AccessScope requester = inspection.requester();
    long activeCount =
        context.queries().getExecutions().stream()
            .filter(
                execution -> requester.includesScope(execution.getRecord().getSession().getScope()))
            .count();
    return listQueries(requester, inspection.queries())
        .thenApply(queries ->
            new CoordinatorReport(
                context.settings().nodeId(),
                statistics.getTotals(),
                activeCount,
                requester.isBound()
                    ? queries.stream().map(QuerySnapshot::redactForBoundUser).toList()
                    : queries,
                inspection.includesTenants() ? listTenants(requester) : List.of(),
                inspection.includesBackends()
                    ? context.backends().listBackends(requester)
                    : List.of()))
        .thenApply(report -> ReportLimiter.shortenTexts(report, computeMaxReportBytes()));
  }

  private long computeMaxReportBytes() {
    List<Member> peers = context.membership().getView().listPeerCoordinators();
    long minPoolBytes =
        peers.stream()
            .mapToLong(peer -> peer.getDescription().poolBytes())
            .reduce(context.runtime().pool().getCapacityBytes(), Math::min);
    return minPoolBytes / REPORT_POOL_DIVISOR / (peers.size() + 1);
  }

  private List<TenantSnapshot> listTenants(AccessScope requester) {
    return context.queries().getTenants().listTenants(requester).stream()
        .map(tenant -> requester.isBound() ? tenant.redactForBoundUser() : tenant)
        .toList();
  }

  private CompletableFuture<List<QuerySnapshot>> listQueries(
      AccessScope requester, @Nullable QueryFilter filter) {
    if (filter == null) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<QueryRecord> records = context.queries().listRecords(requester);
    Long sequenceId = QueryRecord.parseQueryId(filter.queryId());
    for (QueryRecord record : records) {
      if (sequenceId != null && record.getSequenceId() == sequenceId) {
        return profileQuery(record).thenApply(List::of);
      }
    }
    return CompletableFuture.completedFuture(
        filter.selectQueries(records.stream().map(QueryRecord::takeSnapshot)));
  }

  /**
   * Returns the cached fragments of each worker, by node id. It is empty for one that does not
   * answer.
   */
  CompletableFuture<Map<String, Optional<FragmentUsage[]>>> listFragments() {
    List<Member> workers = context.membership().getView().workers().listWorkers();
    return callMembers(
        workers,
        Procedure.LIST_FRAGMENTS,
        Math.ceilDiv(MAX_FRAGMENT_COUNT, Math.max(1, workers.size())));
  }

  /** Returns the configuration of each node by its id, or nothing for one that does not answer. */
  CompletableFuture<Map<String, Optional<ConfigStatus[]>>> listConfigStatuses() {
    return callMembers(
        context.membership().getView().members(), Procedure.LIST_CONFIG_STATUSES, true);
  }

  private <A, R> CompletableFuture<Map<String, Optional<R>>> callMembers(
      Collection<Member> members, Procedure<A, R> procedure, A argument) {
    Map<String, Optional<R>> replies = new ConcurrentHashMap<>();
    return RemoteCalls.awaitAll(
            members.stream()
                .map(member ->
                    callMember(member, procedure, argument, WORKER_TIMEOUT)
                        .thenAccept(reply -> replies.put(member.getNodeId(), reply)))
                .toList())
        .thenApply(_ -> replies);
  }

  /** Asks the workers that still run the query for the current measurements of its stages. */
  private CompletableFuture<QuerySnapshot> profileQuery(QueryRecord record) {
    long attemptId = record.getAttemptId();
    Set<String> workerIds = Set.copyOf(record.takeSnapshot().workerIds());
    Map<String, AttemptProfile> profiles = new ConcurrentHashMap<>();
    return RemoteCalls.awaitAll(
            context.membership().getView().members().stream()
                .filter(member -> workerIds.contains(member.getNodeId()))
                .map(worker ->
                    callMember(worker, Procedure.PROFILE_ATTEMPT, attemptId, WORKER_TIMEOUT)
                        .thenAccept(reply ->
                            reply.ifPresent(profile -> profiles.put(worker.getNodeId(), profile))))
                .toList())
        .thenApply(_ -> record.takeDetailedSnapshot(attemptId, profiles));
  }

  private <A, R> CompletableFuture<Optional<R>> callMember(
      Member member, Procedure<A, R> procedure, A argument, Duration timeout) {
    boolean isSuspected = member.getState() == Member.State.SUSPECTED;
    return calls.callProcedure(
        member.getAddress(),
        procedure,
        argument,
        isSuspected ? SUSPECTED_NODE_TIMEOUT : timeout,
        executor);
  }

  private static NodeSnapshot describeNode(Member member, NodeUsage usage) {
    NodeDescription node = member.getDescription();
    RunTimes runs = usage.serviceTimes().runs();
    return new NodeSnapshot(
        node.nodeId(),
        node.role().toString(),
        member.getState().name().toLowerCase(Locale.ROOT),
        node.threadCount(),
        node.poolBytes(),
        usage.usedBytes(),
        usage.peakBytes(),
        usage.queryBytes(),
        usage.liveInstanceCount(),
        usage.process().cpuNanos() / 1e6,
        usage.process().threadCount(),
        usage.process().peerCount(),
        usage.process().sentMessageCount(),
        usage.getFillPercent(),
        node.failureDomain(),
        Objects.toString(member.getSlowResource(), null),
        usage.diskReadBytes(),
        usage.sourceReadBytes(),
        Math.max(0, runs.elapsedNanos() - runs.cpuNanos()) / 1e6);
  }
}
