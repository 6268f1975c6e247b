package io.sluice.server.node;

import io.sluice.cluster.ClusterNode;
import io.sluice.cluster.ClusterNodeConfig;
import io.sluice.cluster.balance.UpgradeHalves;
import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.config.NodeSettings;
import io.sluice.columnar.time.ZoneDatabase;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.transport.TransportConfig;
import io.sluice.server.config.CommonOptions;
import io.sluice.server.config.ConfigPart;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.FileReloader;
import io.sluice.server.config.LiveConfig;
import io.sluice.server.config.MemoryLayout;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.config.ViewFiles;
import io.sluice.server.monitoring.LogConfigurator;
import io.sluice.server.security.ClusterSecurity;
import io.sluice.server.security.NodeCertificates;
import io.sluice.server.security.SecurityDirectory;
import io.sluice.server.security.TokenVerifier;
import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.sql.catalog.View;
import io.sluice.storage.catalog.RefreshSchedule;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: its part of the cluster, and its client ports. */
public final class SluiceNode implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SluiceNode.class);

  private static final String LOCK_FILE_NAME = "lock";
  private static final String REFUSED_VIEWS_FILE_NAME = "refused-views.json";

  /** A file of this name in the state directory ends a drain before its timeout. */
  public static final String ABORT_DRAIN_FILE_NAME = "abort-drain";

  /** A file of this name in a coordinator's state directory lists the first half of an upgrade. */
  public static final String UPGRADE_HALF_FILE_NAME = "upgrade-half";

  /** A file of this name in the state directory marks a drain as a step of a roll or an upgrade. */
  public static final String ROLLING_FILE_NAME = "rolling";

  private static final Duration ROLLING_SESSION_TIMEOUT = Duration.ofSeconds(40);
  private static final int ABORT_POLL_INTERVAL_MILLIS = 100;

  private final NodeOptions options;
  private final ClusterNode cluster;
  private final ClientPorts ports;

  /** What has been opened, most recent first. */
  private final ArrayDeque<AutoCloseable> resources;

  private SluiceNode(NodeOptions options, ArrayDeque<AutoCloseable> resources) throws IOException {
    this.options = options;
    this.resources = resources;
    LOGGER.atInfo().addKeyValue("node_id", options.getNodeId()).log("node starting");
    resources.push(lockStateDirectory(options.stateDirectory));
    Files.deleteIfExists(options.stateDirectory.resolve(ABORT_DRAIN_FILE_NAME));
    Files.deleteIfExists(options.stateDirectory.resolve(ROLLING_FILE_NAME));
    if (options.common.hasQueryLog && options.role.isCoordinator()) {
      LogConfigurator.openQueryLog(options.stateDirectory.resolve("queries.jsonl"));
      resources.push(LogConfigurator::closeQueryLog);
    }
    ScheduledExecutorService reloadExecutor = startScheduler("sluice-reload");
    Supplier<NodeCertificates> certificates =
        options.common.securityDirectory instanceof Path directory
            ? NodeCertificates.watchCertificates(
                new SecurityDirectory(directory.toAbsolutePath()), reloadExecutor)
            : null;
    LiveConfig liveConfig = new LiveConfig(options);
    resources.push(liveConfig);
    cluster = ClusterNode.start(createClusterConfig(options, liveConfig, certificates));
    resources.push(cluster);
    watchDataVolume(options.common.getDataLocation());
    followConfig(liveConfig);
    if (options.role.isCoordinator()) {
      watchUpgradeHalves(options.stateDirectory.resolve(UPGRADE_HALF_FILE_NAME), reloadExecutor);
    }
    ports =
        ClientPorts.openPorts(
            options,
            liveConfig.users,
            certificates,
            cluster.getEventLoops(),
            cluster.getMemoryPool(),
            cluster.getMonitor(),
            options.role.isCoordinator() ? cluster.getQueryService() : null);
    resources.push(ports);
    LOGGER
        .atInfo()
        .addKeyValue("node_id", options.getNodeId())
        .addKeyValue("role", options.role)
        .addKeyValue("pg_port", ports.getPgPort())
        .addKeyValue("http_port", ports.getHttpPort())
        .addKeyValue("internal_address", cluster.getInternalAddress())
        .addKeyValue("thread_count", options.threadCount)
        .addKeyValue("memory", options.getMemoryCap())
        .addKeyValue("tzdata_version", ZoneDatabase.readVersion())
        .log("node started");
  }

  /** Starts a node with validated {@code options}, and returns once its ports are open. */
  public static SluiceNode startNode(NodeOptions options) {
    ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new SluiceNode(options, resources);
    } catch (IOException | QueryException e) {
      closeResources(resources);
      throw new ConfigurationException("cannot start node " + options.getNodeId(), e);
    } catch (RuntimeException e) {
      closeResources(resources);
      throw e;
    }
  }

  /**
   * Throws if {@link #startNode} would reject the views, limits or security files, or the node
   * could not use its data locations. Opens no port.
   */
  public static void checkConfigurationFiles(NodeOptions options) {
    options.common.storage.checkAccess(options);
    try (LiveConfig liveConfig = new LiveConfig(options)) {
      var _ = readSettings(options, liveConfig);
      if (options.common.securityDirectory != null) {
        NodeCertificates certificates =
            NodeCertificates.loadWorkingCertificates(
                new SecurityDirectory(options.common.securityDirectory));
        try (ClusterSecurity security =
            ClusterSecurity.loadSecurity(
                Objects.requireNonNull(liveConfig.users),
                options.getTokenOptions(),
                options.common.maxCredentialStaleness,
                () -> certificates,
                1,
                1)) {
          // The running node has keys, and its successor would refuse every token.
          if (security.tokens() instanceof TokenVerifier tokens) {
            tokens.checkKeysLoaded();
          }
        }
      }
    }
  }

  /** Returns whether a node has used {@code directory} for its state. */
  public static boolean isStateDirectory(Path directory) {
    return Files.exists(directory.resolve(LOCK_FILE_NAME));
  }

  public ClientPorts getPorts() {
    return ports;
  }

  /** Takes no new work, lets running queries finish within the drain timeout, and closes. */
  public void drainAndClose() {
    LOGGER.info("node draining");
    ports.startDraining();
    if (options.role == NodeRole.BOTH) {
      // Its open sessions may have no other worker of their protocol version.
      cluster.announceStop();
    } else {
      cluster.startDraining();
    }
    try {
      waitForDrain();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    close();
    LOGGER.info("node stopped");
  }

  @Override
  public void close() {
    closeResources(resources);
  }

  private void waitForDrain() throws InterruptedException {
    CommonOptions common = options.common;
    var drain =
        new NodeDrain(common.drainTimeout, chooseSessionTimeout(), common.stalledDrainTimeout);
    BooleanSupplier isAborted = watchAbortFile();
    boolean isWorkerDraining = options.role != NodeRole.BOTH;
    long startNanos = System.nanoTime();
    long progressCount = ports.countClientProgress();
    while (!isAborted.getAsBoolean()) {
      long previousProgressCount = progressCount;
      progressCount = ports.countClientProgress();
      var status =
          new NodeDrain.Status(
              cluster.getMonitor().getHealth().activeWorkerCount() > 0,
              ports.pollRequests(),
              cluster.isIdle() && ports.isIdle(),
              ports.isClientBlocked(),
              progressCount != previousProgressCount || !cluster.isWorkerClientBlocked());
      switch (drain.advancePhase(Duration.ofNanos(System.nanoTime() - startNanos), status)) {
        case SERVING_SESSIONS -> {}
        case FINISHING_QUERIES -> {
          cluster.refuseQueries();
          if (!isWorkerDraining) {
            isWorkerDraining = true;
            cluster.startDraining();
          }
        }
        case ENDED -> {
          return;
        }
      }
      Thread.sleep(NodeDrain.POLL_INTERVAL);
    }
  }

  /** Looks for the file on another thread, so that a stalled disk cannot prolong the drain. */
  private Duration chooseSessionTimeout() {
    if (options.common.sessionDrainTimeout != null) {
      return options.common.sessionDrainTimeout;
    }
    Path file = options.stateDirectory.resolve(ROLLING_FILE_NAME);
    return CompletableFuture.supplyAsync(() -> Files.exists(file), startScheduler("sluice-drain"))
            .completeOnTimeout(false, 1, TimeUnit.SECONDS)
            .join()
        ? ROLLING_SESSION_TIMEOUT
        : Duration.ZERO;
  }

  /** Polls on another thread, so that a stalled disk cannot prolong the drain. */
  private BooleanSupplier watchAbortFile() {
    Path file = options.stateDirectory.resolve(ABORT_DRAIN_FILE_NAME);
    AtomicBoolean fileExists = new AtomicBoolean();
    var _ =
        startScheduler("sluice-drain")
            .scheduleWithFixedDelay(
                () -> fileExists.set(Files.exists(file)),
                0,
                ABORT_POLL_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    return fileExists::get;
  }

  private ScheduledExecutorService startScheduler(String threadName) {
    ScheduledExecutorService scheduler =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(threadName).daemon().factory());
    resources.push(scheduler::shutdownNow);
    return scheduler;
  }

  private void watchDataVolume(String location) {
    if (!location.contains("://")) {
      DataVolumeCheck.startChecking(
          Path.of(location), startScheduler("sluice-data-check"), cluster::setDataPresence);
    }
  }

  private void watchUpgradeHalves(Path file, ScheduledExecutorService executor) {
    FileReloader.loadAndWatch(
        file,
        executor,
        () -> {
          try {
            cluster.setUpgradeHalves(
                UpgradeHalves.fromFirstHalf(
                    Files.exists(file) ? Files.readAllLines(file) : List.of()));
          } catch (IOException e) {
            throw new ConfigurationException("cannot read " + file, e);
          }
        });
  }

  /**
   * Each part has its own thread, so that a slow read delays neither another part nor a
   * certificate.
   */
  private void followConfig(LiveConfig config) {

    cluster.reportConfigStatuses(config::listStatuses);
    if (config.tenantLimits != null) {
      config.tenantLimits.loadAndWatch(
          startScheduler("sluice-tenant-limits"),
          files -> cluster.setTenantPolicy(options.common.limits.createTenantPolicy(files)));
    }
    if (config.views != null) {
      config.views.loadAndWatch(
          startScheduler("sluice-views"),
          options.stateDirectory.resolve(REFUSED_VIEWS_FILE_NAME),
          (files, wasRefused) -> cluster.replaceViews(ViewFiles.parseViews(files), wasRefused));
    }
  }

  private static void closeResources(ArrayDeque<AutoCloseable> resources) {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOGGER.atWarn().setCause(e).log("cannot stop part of the node");
      }
    }
  }

  /** Excludes other nodes, which would delete this one's spill files. */
  private static FileChannel lockStateDirectory(Path directory) throws IOException {
    Path file = Files.createDirectories(directory).resolve(LOCK_FILE_NAME);
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException _) {
      // The other node runs in this process.
    }
    channel.close();
    throw new ConfigurationException("another node uses --state-directory=" + directory);
  }

  private static NodeSettings readSettings(NodeOptions options, LiveConfig liveConfig) {
    CommonOptions common = options.common;
    return new NodeSettings(
        options.getNodeId(),
        options.getFailureDomain(),
        new CatalogSettings(
            Set.copyOf(common.sharedTables),
            readInitialViews(options, liveConfig.views),
            Set.copyOf(common.schemaLocations.keySet())),
        common.limits.createQueryLimits(),
        common.limits.createTenantPolicy(LiveConfig.readFiles(liveConfig.tenantLimits)),
        common.rowsPerPartition);
  }

  /** Throws if a current file does not parse. Later changes are validated against the result. */
  private static Map<String, View> readInitialViews(
      NodeOptions options, @Nullable ConfigPart part) {
    if (part == null) {
      return Map.of();
    }
    var _ = ViewFiles.parseViews(part.readFiles());
    return ViewFiles.parseViews(
        part.readInitialFiles(options.stateDirectory.resolve(REFUSED_VIEWS_FILE_NAME)));
  }

  private static ClusterNodeConfig createClusterConfig(
      NodeOptions options, LiveConfig liveConfig, @Nullable Supplier<NodeCertificates> certificates)
      throws IOException {
    CommonOptions common = options.common;
    return new ClusterNodeConfig(
        readSettings(options, liveConfig),
        options.role,
        common.storage.createStorageConfig(options),
        common.tenantColumn,
        common.createDesign(),
        new RefreshSchedule(common.refreshInterval, common.maxStaleness),
        options.threadCount,
        MemoryLayout.divideCap(options.getMemoryCap()).poolBytes(),
        options.stateDirectory,
        usedBytes ->
            common.maxSpillSize == null
                ? (options.stateDirectory.toFile().getUsableSpace() + usedBytes) / 2
                : common.maxSpillSize.bytes(),
        new TransportConfig(
            common.listenAddress.getHostAddress(),
            options.internalPort,
            common.getAdvertisedHost(),
            certificates == null ? null : () -> certificates.get().internalServerContext(),
            certificates == null ? null : () -> certificates.get().internalClientContext(),
            TransportConfig.DEFAULT_HEARTBEAT_INTERVAL),
        options.coordinatorAddresses);
  }
}
