package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.api.ClientMemory;
import io.sluice.cluster.api.QueryRequest;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.cache.CacheAgent;
import io.sluice.cluster.cache.ExtractService;
import io.sluice.cluster.cache.HintSender;
import io.sluice.cluster.cache.PublishedCatalog;
import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.NodeSettings;
import io.sluice.cluster.config.ProcessUsage;
import io.sluice.cluster.config.QueryLimits;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.config.WorkerRuntime;
import io.sluice.cluster.coordinator.CoordinatorRuntime;
import io.sluice.cluster.coordinator.SpoolSpace;
import io.sluice.cluster.protocol.NodeUsage;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.exchange.ExchangeService;
import io.sluice.execution.result.ResultFormat;
import io.sluice.execution.reuse.Precomputer;
import io.sluice.execution.reuse.StateCache;
import io.sluice.execution.spill.SpillSpace;
import io.sluice.runtime.io.DiskProbe;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.stream.StreamService;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.storage.Storage;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.scan.CacheReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Real nodes on a simulated clock, network and disk, with one generated table. */
public final class SimulatedCluster {
  /** The tables are small, and their partial results are to be reused all the same. */
  private static final int MIN_SPAN_ROW_COUNT = 64;

  public static final int TENANT_COUNT = 20;
  public static final int ROW_COUNT = 20_000;

  private static final int ROW_GROUP_SIZE = 1_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Catalog CATALOG = createCatalog();

  private final Simulation simulation;
  private final List<NodeAddress> coordinatorAddresses = new ArrayList<>();
  private final Map<String, Incarnation> processes = new LinkedHashMap<>();

  private Catalog catalog = CATALOG;
  private QueryLimits limits = QueryLimits.DEFAULT;
  private TenantPolicy tenants = TenantPolicy.DEFAULT;
  private long poolBytes = 256 << 20;

  private int threadCount = 2;
  private boolean sendsHints;
  private UnaryOperator<String> getDomain = nodeId -> nodeId;
  private StorageConfig storageConfig = StorageConfig.forDirectory("simulated");
  private int rowsPerPartition = ROW_GROUP_SIZE;
  private int exchangeBufferBytes = 64 << 10;

  /** One incarnation of a node. */
  public record Incarnation(
      String nodeId,
      NodeRole role,
      Node node,
      SimulatedNode host,
      MemoryPool pool,
      ClientMemory clientMemory) {}

  public SimulatedCluster(long seed) {
    simulation = new Simulation(seed);
  }

  public static NodeAddress getAddress(String nodeId) {
    return new NodeAddress(nodeId, 1);
  }

  public static SessionState createSession(String tenant, int partitionCount, long timeoutMillis) {
    return new SessionState(
        "sluice", tenant, false, ZoneOffset.UTC, partitionCount, timeoutMillis, 0, Map.of());
  }

  public SimulatedCluster setCatalog(Catalog catalog) {
    this.catalog = catalog;
    return this;
  }

  /** Makes the coordinators keep the workers' caches in step with the catalog, as real ones do. */
  public SimulatedCluster enableHints() {
    sendsHints = true;
    return this;
  }

  public SimulatedCluster setRowsPerPartition(int rowsPerPartition) {
    this.rowsPerPartition = rowsPerPartition;
    return this;
  }

  /** Gives the only worker a disk tier in the real {@code directory}. */
  public SimulatedCluster setDiskTier(Path directory) {
    storageConfig =
        new StorageConfig("simulated", storageConfig.s3(), directory, 64 << 20, false, false);
    return this;
  }

  /** Puts each node into the failure domain of its index modulo {@code domainCount}. */
  public SimulatedCluster setDomainCount(int domainCount) {
    getDomain = nodeId -> "d" + Integer.parseInt(nodeId.substring(1)) % domainCount;
    return this;
  }

  public SimulatedCluster setLimits(QueryLimits limits) {
    this.limits = limits;
    return this;
  }

  public SimulatedCluster setTenants(TenantPolicy tenants) {
    this.tenants = tenants;
    return this;
  }

  public SimulatedCluster setResources(long poolBytes, int threadCount, int exchangeBufferBytes) {
    this.poolBytes = poolBytes;
    this.threadCount = threadCount;
    this.exchangeBufferBytes = exchangeBufferBytes;
    return this;
  }

  /**
   * Starts nodes {@code c0..} and {@code w0..}; without workers, the coordinators have both roles.
   */
  public SimulatedCluster startNodes(int coordinatorCount, int workerCount) {
    launchNodes(coordinatorCount, workerCount);
    runUntil(() ->
        coordinatorAddresses.stream()
            .allMatch(
                address -> getService(address.host()).listNodes().size() == processes.size()));
    simulation.runFor(Duration.ofMillis(1));
    return this;
  }

  /** The same, without waiting for the nodes to join. */
  public void launchNodes(int coordinatorCount, int workerCount) {
    IntStream.range(0, coordinatorCount)
        .forEach(index -> coordinatorAddresses.add(getAddress("c" + index)));
    for (NodeAddress address : coordinatorAddresses) {
      startNode(address.host(), workerCount == 0 ? NodeRole.BOTH : NodeRole.COORDINATOR);
    }
    IntStream.range(0, workerCount).forEach(index -> startNode("w" + index, NodeRole.WORKER));
  }

  /** Starts a new incarnation of {@code nodeId}, which must not be running. */
  public void startNode(String nodeId, NodeRole role) {
    startNode(nodeId, role, _ -> {});
  }

  /** Starts a worker that warms up until {@code compilationMillis} stops growing. */
  public void startColdWorker(String nodeId, LongSupplier compilationMillis) {
    startNode(
        nodeId,
        NodeRole.WORKER,
        services -> {
          services.segmentCache().startWarmUp(compilationMillis);
          services.segmentCache().getWarmUp().recordHint(true);
        });
  }

  private void startNode(String nodeId, NodeRole role, Consumer<WorkerRuntime> initializer) {
    SimulatedNode host = simulation.startNode(getAddress(nodeId), threadCount);
    MemoryPool pool = new MemoryPool(poolBytes, simulation, host);
    long startNanos = simulation.getNanos();
    NodeRuntime runtime =
        new NodeRuntime(
            simulation,
            host,
            host.getTransport(),
            pool,
            action -> host.getIoExecutor().execute(null, action),
            action -> host.getIoExecutor().execute(null, action),
            action -> host.getIoExecutor().execute(null, action),
            host.getSerialExecutor(),
            () -> coordinatorAddresses,
            () -> new ProcessUsage((simulation.getNanos() - startNanos) / 1_000_000, 0, 0, 0, 0),
            simulation.getRandom().nextLong());
    NodeSettings settings =
        new NodeSettings(
            nodeId,
            getDomain.apply(nodeId),
            CatalogSettings.DEFAULT,
            limits,
            tenants,
            rowsPerPartition);
    SpillSpace spillSpace = new SpillSpace(host.getDisk(), host.getIoExecutor(), 1L << 30);
    SpoolSpace spoolSpace =
        new SpoolSpace(spillSpace, action -> host.getIoExecutor().execute(null, action));
    WorkerRuntime services = role.isWorker() ? createWorkerRuntime(host, pool, spillSpace) : null;
    initializer.accept(services);
    PublishedCatalog published = new PublishedCatalog(catalog, simulation);
    Node node =
        new Node(
            settings,
            runtime,
            role.isCoordinator()
                ? new CoordinatorRuntime(sendsHints ? published : catalog, spoolSpace)
                : null,
            services);
    if (sendsHints && role.isCoordinator()) {
      new HintSender(runtime, published, node::getClusterView).startSending();
    }
    if (sendsHints && role.isWorker()) {
      Executor executor = runtime.planningExecutor();
      SegmentCache cache = services.segmentCache();
      new CacheAgent(
              runtime, cache, new ExtractService(runtime, cache, executor, executor, executor))
          .registerHandlers();
    }
    processes.put(nodeId, new Incarnation(nodeId, role, node, host, pool, new ClientMemory(pool)));
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public Incarnation getProcess(String nodeId) {
    return processes.get(nodeId);
  }

  /** Returns the processes that have not crashed. */
  public List<Incarnation> listProcesses() {
    return processes.values().stream().filter(process -> !process.host.isCrashed()).toList();
  }

  public QueryService getService(String nodeId) {
    return getProcess(nodeId).node.getQueryService();
  }

  public RecordedQuery startQuery(String coordinatorId, SessionState session, String sql) {
    RecordedQuery query = new RecordedQuery(getProcess(coordinatorId).host);
    ClientMemory.Account memory =
        getProcess(coordinatorId).clientMemory.createAccount(session.user());
    QueryRequest request =
        new QueryRequest(session, sql, List.of(), List.of(), ResultFormat.JSON, memory);
    query.setHandle(getService(coordinatorId).startQuery(request, query));
    return query;
  }

  /** Starts a query on the first coordinator. */
  public RecordedQuery startQuery(String sql, int partitionCount) {
    return startQuery("c0", createSession(null, partitionCount, 0), sql);
  }

  /** Runs a query on the first coordinator until it ends. */
  public RecordedQuery runQuery(String sql, int partitionCount) {
    RecordedQuery query = startQuery(sql, partitionCount);
    runUntil(query::hasEnded);
    return query;
  }

  public void runUntil(BooleanSupplier condition) {
    assertThat(simulation.runUntil(condition, TIMEOUT))
        .as("the condition holds within " + TIMEOUT)
        .isTrue();
  }

  /** Asserts that within {@code timeout} no node holds a query, memory, an instance or a file. */
  public void assertReleasedWithin(Duration timeout) {
    simulation.runUntil(
        () -> listProcesses().stream().allMatch(SimulatedCluster::isReleased), timeout);
    assertThat(listProcesses())
        .filteredOn(process -> !isReleased(process))
        .extracting(process -> process.nodeId + ": " + process.node.measureUsage())
        .isEmpty();
  }

  private static boolean isReleased(Incarnation process) {
    NodeUsage usage = process.node.measureUsage();
    return process.node.isIdle()
        && usage.queryBytes() == 0
        && usage.liveInstanceCount() == 0
        && process.host.getDisk().getOpenFileCount() == 0;
  }

  private WorkerRuntime createWorkerRuntime(
      SimulatedNode host, MemoryPool pool, SpillSpace spillSpace) {
    IoExecutor ioExecutor = host.getIoExecutor();

    SegmentCache segments =
        new Storage(storageConfig, pool, simulation, ioExecutor, host).getSegmentCache();
    StateCache states =
        new StateCache(
            pool,
            segments::sampleMarginalReadRate,
            simulation,
            host,
            threadCount,
            MIN_SPAN_ROW_COUNT);
    return new WorkerRuntime(
        host.getScheduler(),
        ioExecutor,
        new ExchangeService(
            new StreamService(host.getTransport(), host, pool), pool, exchangeBufferBytes),
        spillSpace,
        new DiskProbe(host.getDisk(), action -> ioExecutor.execute(null, action)),
        new CacheReader(segments),
        segments,
        states,
        new Precomputer(
            states, segments, pool, host.getScheduler()::createGroup, ioExecutor, host));
  }

  /**
   * Creates {@code events}, in which row {@code i} has tenant {@code i % 20} and amount {@code i %
   * 7}.
   */
  private static Catalog createCatalog() {
    List<List<Value>> rows = new ArrayList<>();
    for (int index = 0; index < ROW_COUNT; index++) {
      rows.add(
          List.of(
              Value.fromLong(index % TENANT_COUNT),
              Value.fromLong(index),
              Value.fromLong(index * 31L % 1_009),
              Value.fromLong(index % 7),
              Value.fromText("a label with the number " + index % 101)));
    }
    List<Column> columns =
        List.of(
            new Column("tenant_id", DataType.BIGINT),
            new Column("event_id", DataType.BIGINT),
            new Column("user_id", DataType.BIGINT),
            new Column("amount", DataType.BIGINT),
            new Column("label", DataType.TEXT));
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable("events", columns, rows, ROW_GROUP_SIZE);
    return catalog;
  }
}
