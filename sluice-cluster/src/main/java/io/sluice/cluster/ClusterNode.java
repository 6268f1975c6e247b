package io.sluice.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.sluice.cluster.api.ConfigStatus;
import io.sluice.cluster.api.NodeMonitor;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.balance.PlacementMapFile;
import io.sluice.cluster.balance.UpgradeHalves;
import io.sluice.cluster.cache.Announcer;
import io.sluice.cluster.cache.CacheAgent;
import io.sluice.cluster.cache.ExtractService;
import io.sluice.cluster.cache.FragmentAnnouncer;
import io.sluice.cluster.cache.HintSender;
import io.sluice.cluster.cache.PublishedCatalog;
import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.ProcessUsage;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.config.WorkerRuntime;
import io.sluice.cluster.coordinator.CoordinatorRuntime;
import io.sluice.cluster.coordinator.PlanningScheduler;
import io.sluice.cluster.coordinator.SpoolSpace;
import io.sluice.cluster.indexing.NodeIndexing;
import io.sluice.execution.exchange.ExchangeService;
import io.sluice.execution.reuse.Precomputer;
import io.sluice.execution.reuse.StateCache;
import io.sluice.execution.spill.SpillSpace;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.DiskProbe;
import io.sluice.runtime.io.DiskTemporaryStorage;
import io.sluice.runtime.io.EventLoop;
import io.sluice.runtime.io.ThreadPoolIoExecutor;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.scheduler.KernelScheduling;
import io.sluice.runtime.scheduler.ThreadPoolScheduler;
import io.sluice.runtime.stream.StreamService;
import io.sluice.runtime.transport.EventLoops;
import io.sluice.runtime.transport.NettyTransport;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.sql.catalog.View;
import io.sluice.storage.Storage;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.RefreshingCatalog;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.page.TieredPageCache;
import io.sluice.storage.segmentstore.read.IndexedCatalog;
import io.sluice.storage.segmentstore.read.SegmentReader;
import io.sluice.storage.store.CredentialRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Node} with its threads, sockets and directories. All threads start with it. */
public final class ClusterNode implements AutoCloseable {

  private static final OperatingSystemMXBean OPERATING_SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private final ClusterNodeConfig config;
  private final MemoryPool pool;
  private final EventLoops eventLoops;
  private final ThreadPoolIoExecutor ioExecutor;
  private final NettyTransport transport;
  private final Node node;

  /** Stops what has started, in reverse order. */
  private final ArrayDeque<Runnable> closeActions;

  private ClusterNode(ClusterNodeConfig config, ArrayDeque<Runnable> closeActions)
      throws IOException {
    this.config = config;
    this.closeActions = closeActions;

    int threadCount = config.threadCount();
    eventLoops =
        new EventLoops(
            countNetworkThreads(config.role(), threadCount),
            config.role().isCoordinator() ? 0 : Math.ceilDiv(threadCount, 8));
    closeActions.push(eventLoops::close);
    ioExecutor = new ThreadPoolIoExecutor(config.role().isWorker() ? Math.max(2, threadCount) : 2);
    closeActions.push(ioExecutor::close);
    transport = new NettyTransport(eventLoops, config.transport());
    closeActions.push(transport::close);

    EventLoop eventLoop = eventLoops.chooseEventLoop();
    pool = new MemoryPool(config.poolBytes(), Clock.SYSTEM, eventLoop);
    pool.startHeapGuard();
    Storage storage = new Storage(config.storage(), pool, Clock.SYSTEM, ioExecutor, eventLoop);
    closeActions.push(storage::close);
    Executor backgroundExecutor = action -> ioExecutor.execute(null, action);
    NodeRuntime runtime =
        new NodeRuntime(
            Clock.SYSTEM,
            eventLoop,
            transport,
            pool,
            config.role().isCoordinator() ? startPlanners(() -> {}) : backgroundExecutor,
            config.role().isCoordinator()
                ? startPlanners(KernelScheduling::lowerPriority)
                : backgroundExecutor,
            config.role().isCoordinator()
                ? startThreads(Thread.ofPlatform().name("sluice-monitor").daemon().factory(), 1)
                : backgroundExecutor,
            startThreads(Thread.ofPlatform().name("sluice-maintenance").daemon().factory(), 1),
            new CoordinatorResolver(config.coordinatorAddresses(), backgroundExecutor)
                ::getAddresses,
            this::measureProcess,
            new SecureRandom().nextLong());
    PublishedCatalog published =
        config.role().isCoordinator() ? openCatalog(storage, eventLoop) : null;
    Catalog catalog =
        published != null && storage.findStoreRoot() instanceof StoreRoot root
            ? followStore(published, root, eventLoop)
            : published;

    DiskTemporaryStorage spillStorage =
        new DiskTemporaryStorage(config.stateDirectory().resolve("spill"));
    spillStorage.deleteAbandonedFiles();
    SpillSpace spillSpace = new SpillSpace(spillStorage, ioExecutor, config.spillLimitBytes());
    WorkerRuntime workerRuntime =
        config.role().isWorker() ? startWorkerRuntime(storage, spillSpace, eventLoop) : null;
    if (workerRuntime != null && storage.findStoreRoot() == null) {
      startCacheAgent(runtime, storage.getSegmentCache(), workerRuntime.precomputer());
    }
    if (workerRuntime != null && storage.getTableReader() instanceof SegmentReader reader) {
      // Queries read a remote store on virtual threads.
      KernelScheduling.startCarrierThreads();
      closeActions.push(reader.getPrefetcher()::close);
      reader.getPrefetcher().startRounds(eventLoop, startBackgroundThreads("sluice-prefetch-", 1));
    }
    node =
        new Node(
            config.settings(),
            runtime,
            catalog == null ? null : startCoordinatorRuntime(catalog, spillSpace),
            workerRuntime);
    closeActions.push(node::stopNode);
    if (storage.findCredentialRegistry() instanceof CredentialRegistry registry) {
      node.shareCredentials(registry);
    }
    PlacementMapFile mapFile =
        new PlacementMapFile(config.stateDirectory().resolve("placement-map"));
    node.restoreMap(
        mapFile.readMap(), map -> backgroundExecutor.execute(() -> mapFile.writeMap(map)));
    if (workerRuntime != null && storage.getTableReader() instanceof SegmentReader reader) {
      Announcer.registerReader(runtime, node.getRemoteCalls(), reader);
    }
    if (published != null && catalog instanceof IndexedCatalog indexed) {
      Announcer announcer =
          new Announcer(runtime, node.getRemoteCalls(), published, node::getClusterView);
      closeActions.push(announcer::close);
      announcer.startAnnouncing();
      indexed.setAnnouncer(commits -> announcer.sendAnnouncements(commits).join());
    } else if (published != null) {
      HintSender hintSender = new HintSender(runtime, published, node::getClusterView);
      closeActions.push(hintSender::close);
      hintSender.startSending();
    }
    if (storage.findStoreRoot() != null) {
      startIndexing(runtime, storage, catalog);
    }

    transport.acceptConnections();
  }

  /**
   * Starts a node. On a coordinator, this blocks until the tables are listed.
   *
   * @throws IOException if the internal port cannot be bound
   */
  public static ClusterNode start(ClusterNodeConfig config) throws IOException {
    ArrayDeque<Runnable> closeActions = new ArrayDeque<>();
    try {
      return new ClusterNode(config, closeActions);
    } catch (IOException | RuntimeException failure) {
      closeActions.forEach(Runnable::run);
      throw failure;
    }
  }

  /** Returns the service of a node that is a coordinator. */
  public QueryService getQueryService() {
    return node.getQueryService();
  }

  public void setTenantPolicy(TenantPolicy policy) {
    node.setTenantPolicy(policy);
  }

  /** See {@link Node#replaceViews}. */
  public void replaceViews(Map<String, View> views, boolean wasRefused) {
    node.replaceViews(views, wasRefused);
  }

  /** See {@link Node#reportConfigStatuses}. */
  public void reportConfigStatuses(Supplier<List<ConfigStatus>> source) {
    node.reportConfigStatuses(source);
  }

  /** See {@link Node#setDataPresence}. */
  public void setDataPresence(boolean hasData) {
    node.setDataPresence(hasData);
  }

  public void setUpgradeHalves(UpgradeHalves halves) {
    node.setUpgradeHalves(halves);
  }

  public MemoryPool getMemoryPool() {
    return pool;
  }

  public NodeMonitor getMonitor() {
    return node;
  }

  /** Returns the network threads, which client sockets share. */
  public EventLoops getEventLoops() {
    return eventLoops;
  }

  public NodeAddress getInternalAddress() {
    return transport.getLocalAddress();
  }

  /** See {@link Node#startDraining}. */
  public void startDraining() {
    node.startDraining();
  }

  /** See {@link Node#announceStop}. */
  public void announceStop() {
    node.announceStop();
  }

  /** See {@link Node#refuseQueries}. */
  public void refuseQueries() {
    node.refuseQueries();
  }

  /** See {@link Node#isIdle}. */
  public boolean isIdle() {
    return node.isIdle();
  }

  /** See {@link Node#isWorkerClientBlocked}. */
  public boolean isWorkerClientBlocked() {
    return node.isWorkerClientBlocked();
  }

  /** Stops the node at once. Other coordinators retry the attempts that it held. */
  @Override
  public synchronized void close() {
    while (!closeActions.isEmpty()) {
      closeActions.pop().run();
    }
  }

  /**
   * A coordinator's network threads also parse, prune and place, which is half of a trivial query.
   */
  private static int countNetworkThreads(NodeRole role, int threadCount) {
    return switch (role) {
      case COORDINATOR -> threadCount;
      case BOTH -> Math.ceilDiv(threadCount, 2);
      case WORKER -> Math.ceilDiv(threadCount, 4);
    };
  }

  private ProcessUsage measureProcess() {
    return new ProcessUsage(
        ManagementFactory.getRuntimeMXBean().getUptime(),
        OPERATING_SYSTEM.getProcessCpuTime(),
        ManagementFactory.getThreadMXBean().getThreadCount(),
        transport.getPeerCount(),
        transport.getSentMessageCount());
  }

  private Executor startPlanners(Runnable initializer) {
    ThreadFactory factory = Thread.ofPlatform().name("sluice-planner-", 0).daemon().factory();

    return startThreads(
        work ->
            factory.newThread(() -> {
              initializer.run();
              work.run();
            }),
        PlanningScheduler.THREAD_COUNT);
  }

  /** Starts threads that give way to those of queries. */
  private Executor startBackgroundThreads(String namePrefix, int threadCount) {
    ThreadFactory factory = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    return startThreads(
        action ->
            factory.newThread(() -> {
              KernelScheduling.lowerPriority();
              action.run();
            }),
        threadCount);
  }

  private Executor startThreads(ThreadFactory factory, int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            factory,
            new ThreadPoolExecutor.DiscardPolicy());
    executor.prestartAllCoreThreads();
    closeActions.push(executor::shutdown);
    return executor;
  }

  private PublishedCatalog openCatalog(Storage storage, Timer timer) {
    RefreshingCatalog catalog = storage.openCatalog(config.tenantColumn(), config.design());
    closeActions.push(catalog::close);
    catalog.startRefreshing(config.refreshSchedule(), timer);
    return new PublishedCatalog(catalog, Clock.SYSTEM);
  }

  private IndexedCatalog followStore(Catalog catalog, StoreRoot root, Timer timer) {

    IndexedCatalog indexed = new IndexedCatalog(catalog, root);
    closeActions.push(indexed::close);
    indexed.startFollowing(
        timer, startThreads(Thread.ofPlatform().name("sluice-log-follower").daemon().factory(), 1));
    return indexed;
  }

  private void startIndexing(NodeRuntime runtime, Storage storage, @Nullable Catalog catalog) {
    NodeIndexing indexing =
        new NodeIndexing(
            runtime, node.getRemoteCalls(), storage, factory -> startThreads(factory, 1));
    closeActions.push(indexing::close);
    node.reportStoreMetrics(indexing::collectMetrics);
    if (config.role().isWorker()) {
      indexing.startWorker(config.threadCount());
    }
    if (catalog != null) {
      indexing.startCoordinator(
          config.settings().nodeId(), config.tenantColumn(), catalog, node::getClusterView);
    }
  }

  private void startCacheAgent(NodeRuntime runtime, SegmentCache cache, Precomputer precomputer) {
    // The I/O threads give way to queries, but a snapshot waits for its arrivals. All threads of
    // both kinds may be waiting for extracts, so yet others have to supply those.
    cache.setArrivalExecutor(
        startThreads(
            Thread.ofPlatform().name("sluice-arrival-", 0).daemon().factory(),
            cache.getArrivalThreadCount()));
    cache.setWriteExecutor(startBackgroundThreads("sluice-cache-writer-", 1));
    cache.setPreloadExecutors(
        startBackgroundThreads("sluice-preload-", ioExecutor.getThreadCount()),
        startThreads(
            Thread.ofPlatform().name("sluice-fill-", 0).daemon().factory(),
            ioExecutor.getThreadCount()));
    ExtractService extracts =
        new ExtractService(
            runtime,
            cache,
            startThreads(
                Thread.ofPlatform().name("sluice-extract-", 0).daemon().factory(),
                2 + config.threadCount() / 2),
            startBackgroundThreads("sluice-decoder-", 2 + config.threadCount() / 2),
            startBackgroundThreads("sluice-export-", ioExecutor.getThreadCount()));
    closeActions.push(extracts::close);

    cache.startWarmUp(ManagementFactory.getCompilationMXBean()::getTotalCompilationTime);
    new CacheAgent(runtime, cache, extracts).registerHandlers();
    FragmentAnnouncer.registerHandlers(runtime, precomputer, extracts::getPeers);
  }

  private CoordinatorRuntime startCoordinatorRuntime(Catalog catalog, SpillSpace spillSpace) {
    // The I/O threads may all be waiting for the memory that a spool frees.
    Executor spoolExecutor =
        startThreads(Thread.ofPlatform().name("sluice-spool").daemon().factory(), 1);
    return new CoordinatorRuntime(catalog, new SpoolSpace(spillSpace, spoolExecutor));
  }

  private WorkerRuntime startWorkerRuntime(Storage storage, SpillSpace spillSpace, Timer timer)
      throws IOException {
    ThreadPoolScheduler scheduler = new ThreadPoolScheduler(config.threadCount());
    closeActions.push(scheduler::close);
    ioExecutor.setStarvationProbe(scheduler::isStarved);
    storage
        .getSegmentCache()
        .setQueryLoadProbe(() -> 2 * scheduler.countIdleThreads() < config.threadCount());

    StateCache states =
        new StateCache(
            pool,
            storage.findPageCache() instanceof TieredPageCache pages
                ? pages::getMarginalReadRate
                : storage.getSegmentCache()::sampleMarginalReadRate,
            Clock.SYSTEM,
            timer,
            config.threadCount(),
            StateCache.DEFAULT_MIN_SPAN_ROW_COUNT);
    return new WorkerRuntime(
        scheduler,
        ioExecutor,
        new ExchangeService(new StreamService(transport, timer, pool), pool),
        spillSpace,
        new DiskProbe(
            spillSpace.getStorage(),
            startThreads(Thread.ofPlatform().name("sluice-disk-probe").daemon().factory(), 1)),
        storage.getTableReader(),
        storage.getSegmentCache(),
        states,
        new Precomputer(
            states, storage.getSegmentCache(), pool, scheduler::createGroup, ioExecutor, timer));
  }
}
