package io.sluice.cluster;

import static java.util.Objects.requireNonNull;

import io.sluice.cluster.api.ConfigStatus;
import io.sluice.cluster.api.InstanceWait;
import io.sluice.cluster.api.NodeMonitor;
import io.sluice.cluster.api.NodeMonitor.Metric;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.balance.UpgradeHalves;
import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.NodeSettings;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.config.WorkerRuntime;
import io.sluice.cluster.coordinator.Coordinator;
import io.sluice.cluster.coordinator.CoordinatorRuntime;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.protocol.NodeDescription;
import io.sluice.cluster.protocol.NodeUsage;
import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.cluster.protocol.Procedure;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.cluster.worker.CredentialExchange;
import io.sluice.cluster.worker.SessionManager;
import io.sluice.cluster.worker.Worker;
import io.sluice.cluster.worker.WorkerProcedures;
import io.sluice.sql.catalog.View;
import io.sluice.storage.store.CredentialRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A coordinator, a worker or both, on injected services. Thread-safe. */
public final class Node implements NodeMonitor {
  private final NodeRuntime runtime;
  private final SessionManager sessions;
  private final RemoteCalls calls;
  private final @Nullable Coordinator coordinator;
  private final @Nullable Worker worker;
  private volatile Supplier<List<ConfigStatus>> configStatuses = List::of;
  private volatile Supplier<List<Metric>> storeMetrics = List::of;
  private volatile boolean isStopping;

  /**
   * Starts a node, which joins its coordinators in the background.
   *
   * @param coordinatorRuntime null unless the node is a coordinator
   * @param workerRuntime null unless the node is a worker
   */
  public Node(
      NodeSettings settings,
      NodeRuntime runtime,
      @Nullable CoordinatorRuntime coordinatorRuntime,
      @Nullable WorkerRuntime workerRuntime) {
    NodeRole role =
        coordinatorRuntime == null
            ? NodeRole.WORKER
            : workerRuntime == null ? NodeRole.COORDINATOR : NodeRole.BOTH;
    int threadCount = workerRuntime == null ? 0 : workerRuntime.scheduler().getThreadCount();
    this.runtime = runtime;
    this.sessions =
        new SessionManager(
            runtime,
            new NodeDescription(
                settings.nodeId(),
                settings.failureDomain(),
                runtime.seed(),
                role,
                threadCount,
                runtime.pool().getCapacityBytes(),
                workerRuntime == null ? "" : workerRuntime.segmentCache().getDataOrigin()),
            workerRuntime == null ? null : workerRuntime.tableReader());
    this.calls = new RemoteCalls(runtime);
    this.coordinator =
        coordinatorRuntime == null
            ? null
            : new Coordinator(settings, runtime, coordinatorRuntime, calls, sessions::measureUsage);
    this.worker =
        workerRuntime == null ? null : new Worker(settings, runtime, workerRuntime, sessions);
    if (coordinator != null) {
      coordinator.startCoordinating();
    }
    if (worker != null) {
      worker.registerHandlers();
      new WorkerProcedures(
              sessions,
              calls,
              requireNonNull(workerRuntime).stateCache(),
              workerRuntime.segmentCache().findStateStore())
          .registerProcedures(runtime.planningExecutor());
    }
    calls.registerProcedure(
        Procedure.LIST_CONFIG_STATUSES,
        Runnable::run,
        (_, _) ->
            CompletableFuture.completedFuture(configStatuses.get().toArray(ConfigStatus[]::new)));
    sessions.startJoining();
  }

  /** Returns the service of a node that is a coordinator. */
  public QueryService getQueryService() {
    return Objects.requireNonNull(coordinator, "the node is not a coordinator");
  }

  /** Returns the members that a node which is a coordinator knows. */
  ClusterView getClusterView() {
    return Objects.requireNonNull(coordinator, "the node is not a coordinator").getClusterView();
  }

  RemoteCalls getRemoteCalls() {
    return calls;
  }

  /** Sets the source of the segment store's metrics. It must not block. */
  void reportStoreMetrics(Supplier<List<Metric>> source) {
    storeMetrics = source;
  }

  /** Shares the vended credentials of {@code registry} with the other nodes. */
  void shareCredentials(CredentialRegistry registry) {
    CredentialExchange exchange = new CredentialExchange(sessions, calls, registry);
    if (coordinator != null) {
      exchange.serveCredentials();
    }
    if (worker != null) {
      exchange.connectRegistry();
    }
  }

  /** See {@link SessionManager#restoreMap}. */
  void restoreMap(PlacementMap storedMap, Consumer<PlacementMap> listener) {
    sessions.restoreMap(storedMap, listener);
  }

  /** Replaces the tenants' weights and limits. Running queries keep what they hold. */
  public void setTenantPolicy(TenantPolicy policy) {
    if (worker != null) {
      worker.setTenantPolicy(policy);
    }
    if (coordinator != null) {
      coordinator.setTenantPolicy(policy);
    }
  }

  /** See {@link Coordinator#replaceViews}. */
  public void replaceViews(Map<String, View> views, boolean wasRefused) {
    requireNonNull(coordinator, "the node is not a coordinator").replaceViews(views, wasRefused);
  }

  /** Sets the source of this node's rows of {@code system.configuration}. It must not block. */
  public void reportConfigStatuses(Supplier<List<ConfigStatus>> source) {
    configStatuses = source;
  }

  /** Sets whether the node's data location has a table. A worker needs one if a coordinator has. */
  public void setDataPresence(boolean hasData) {
    sessions.setDataPresence(hasData);
    if (coordinator != null) {
      coordinator.setDataPresence(hasData);
    }
  }

  public void setUpgradeHalves(UpgradeHalves halves) {
    requireNonNull(coordinator, "the node is not a coordinator").setUpgradeHalves(halves);
  }

  /** Reports that the node is not ready, and stops taking attempts. Running ones continue. */
  public void startDraining() {
    announceStop();
    sessions.startDraining();
  }

  /** Makes a coordinator report that it is not ready, while its worker still takes attempts. */
  public void announceStop() {
    isStopping = true;
  }

  /** Refuses further queries of clients. Those that have begun continue. */
  public void refuseQueries() {
    if (coordinator != null) {
      coordinator.startDraining();
    }
  }

  /** Returns whether the node holds no query, attempt or reservation. */
  public boolean isIdle() {
    return sessions.isIdle() && (coordinator == null || coordinator.isIdle());
  }

  /** See {@link SessionManager#isClientBlocked}. */
  public boolean isWorkerClientBlocked() {
    return sessions.isClientBlocked();
  }

  /** Fails the node's queries, cancels its attempts and stops its timers. */
  public void stopNode() {
    if (coordinator != null) {
      coordinator.stopCoordinating();
    }
    sessions.closeSessions();
  }

  public NodeUsage measureUsage() {
    return sessions.measureUsage();
  }

  @Override
  public Health getHealth() {
    int fillPercent = sessions.measureUsage().getFillPercent();
    List<String> refusedParts =
        configStatuses.get().stream()
            .filter(status -> status.errorMessage() != null)
            .map(ConfigStatus::part)
            .toList();
    if (coordinator == null) {
      return new Health(sessions.isReady(), false, 0, fillPercent, 0, refusedParts);
    }
    Health health = coordinator.getHealth();
    return new Health(
        sessions.hasWarmedUp() && !isStopping && health.isReady(),
        health.isCatalogLoaded(),
        health.activeWorkerCount(),
        fillPercent,
        health.halvedPercent(),
        refusedParts);
  }

  @Override
  public List<InstanceWait> listWaits() {
    return sessions.listWaits();
  }

  @Override
  public List<Metric> collectMetrics() {
    NodeUsage usage = measureUsage();
    List<Metric> metrics = new ArrayList<>();
    metrics.add(
        new Metric(
            "sluice_memory_limit_bytes",
            "Size of the memory pool.",
            (double) runtime.pool().getCapacityBytes()));
    metrics.add(
        new Metric(
            "sluice_memory_used_bytes",
            "Pool bytes of queries and caches.",
            (double) usage.usedBytes()));
    metrics.add(
        new Metric(
            "sluice_memory_peak_bytes", "Most pool bytes ever used.", (double) usage.peakBytes()));
    metrics.add(
        new Metric(
            "sluice_query_memory_bytes", "Pool bytes of queries.", (double) usage.queryBytes()));
    metrics.add(
        new Metric(
            "sluice_live_instances",
            "Stage instances that have not ended.",
            (double) usage.liveInstanceCount()));
    if (coordinator != null) {
      metrics.addAll(coordinator.collectMetrics());
    }
    if (worker != null) {
      metrics.addAll(worker.collectMetrics());
    }
    metrics.addAll(storeMetrics.get());
    return metrics;
  }
}
