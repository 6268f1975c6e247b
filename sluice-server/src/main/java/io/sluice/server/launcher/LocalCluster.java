package io.sluice.server.launcher;

import io.sluice.cluster.config.NodeRole;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.DurableFiles;
import io.sluice.server.node.SluiceNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The node processes that one state directory describes. */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /** The time that a node has to log its unfinished queries and exit after its drain. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final JsonMapper JSON = JsonMapper.shared();

  private final Path stateDirectory;

  public LocalCluster(Path stateDirectory) {
    this.stateDirectory = stateDirectory.toAbsolutePath().normalize();
  }

  /** Returns the cluster's nodes, running or not; none if it was never started or was stopped. */
  public List<NodeProcess> listNodes() {
    // No node starts before the file is complete, so an empty one defines none.
    if (getDefinitionFile().toFile().length() == 0) {
      return List.of();
    }
    try {
      return Arrays.stream(JSON.readValue(getDefinitionFile(), NodeDefinition[].class))
          .map(this::getProcess)
          .toList();
    } catch (JacksonException e) {
      throw new ConfigurationException(
          "cannot read %s: %s".formatted(getDefinitionFile(), e.getOriginalMessage()));
    }
  }

  /** Throws if any node of this state directory runs. */
  public void checkNotRunning() {
    if (listNodes().stream().anyMatch(node -> node.findProcess().isPresent())) {
      throw new ConfigurationException(
          "a cluster already runs in --state-directory=%s; stop it first"
              .formatted(stateDirectory));
    }
  }

  /** Starts all nodes and returns once they answer queries. Stops them all if one fails. */
  public void startCluster(List<NodeDefinition> definitions)
      throws IOException, InterruptedException {
    Files.createDirectories(stateDirectory);
    try (var _ = CommandLock.lockCluster(stateDirectory)) {
      checkNotRunning();
      UUID clusterId = UUID.randomUUID();
      writeDefinitions(
          definitions.stream()
              .map(node -> node.bindToCluster(clusterId, System.getenv()))
              .toList());
      deleteUpgradeFiles();
      try {
        startNodes(listNodes(), this::isCoordinatorReady);
      } catch (IOException | InterruptedException | RuntimeException e) {
        removeNodes();
        throw e;
      }
    }
  }

  /** Starts a node again with its original options, after stopping it if it runs. */
  public void restartNode(String nodeId) throws IOException, InterruptedException {
    findNode(nodeId);
    try (CommandLock lock = CommandLock.lockNode(stateDirectory, nodeId)) {
      // The cluster may have been stopped or started again while this command waited.
      NodeProcess node = findNode(nodeId);
      node.checkStartable(START_TIMEOUT);
      drainNodes(List.of(node), lock);
      checkNoOtherNodeAnswers(node.getDefinition());
      startNodes(List.of(node), health -> isCoordinatorReady(health) || lock.isStopWaiting());
    }
  }

  /** Stops all nodes. Logs and caches stay in the state directory. */
  public void stopCluster() throws IOException, InterruptedException {
    if (!Files.isWritable(stateDirectory)) {
      // No command can take the lock, so none starts a node meanwhile.
      stopNodes(listNodes(), () -> STOP_DRAIN_TIMEOUT);
    } else if (Files.exists(getDefinitionFile())) {
      try (var _ = CommandLock.lockClusterForStop(stateDirectory)) {
        stopNodes(listNodes(), () -> STOP_DRAIN_TIMEOUT);
        checkNoUnrecordedNode();
        Files.deleteIfExists(getDefinitionFile());
      }
    }
  }

  /** Returns the definitions of the nodes, and throws if there are none. */
  List<NodeDefinition> listDefinitions() {
    List<NodeDefinition> definitions =
        listNodes().stream().map(NodeProcess::getDefinition).toList();
    if (definitions.isEmpty()) {
      throw new ConfigurationException("no cluster runs in --state-directory=" + stateDirectory);
    }
    return definitions;
  }

  NodeProcess getProcess(NodeDefinition definition) {
    return new NodeProcess(definition, stateDirectory.resolve(definition.nodeId()));
  }

  /**
   * Drains nodes together, and starts them with {@code definitions}, which later restarts use too.
   */
  void replaceNodes(List<NodeDefinition> definitions) throws IOException, InterruptedException {
    try (CommandLock lock = CommandLock.lockCluster(stateDirectory)) {
      Map<String, NodeDefinition> definitionsById = new LinkedHashMap<>();
      Stream.concat(listDefinitions().stream(), definitions.stream())
          .forEach(definition -> definitionsById.put(definition.nodeId(), definition));
      List<NodeProcess> nodes = definitions.stream().map(this::getProcess).toList();
      for (NodeProcess node : nodes) {
        node.checkStartable(START_TIMEOUT);
      }
      writeDefinitions(List.copyOf(definitionsById.values()));
      drainForReplacement(nodes, lock);
      definitions.forEach(LocalCluster::checkNoOtherNodeAnswers);
      var _ = startProcesses(nodes);
    }
  }

  /** Drains nodes together that a later step replaces. */
  void stopForReplacement(List<NodeDefinition> definitions)
      throws IOException, InterruptedException {
    try (CommandLock lock = CommandLock.lockCluster(stateDirectory)) {
      drainForReplacement(definitions.stream().map(this::getProcess).toList(), lock);
    }
  }

  private static void drainForReplacement(List<NodeProcess> nodes, CommandLock lock)
      throws IOException, InterruptedException {
    for (NodeProcess node : nodes) {
      Files.writeString(node.resolveFile(SluiceNode.ROLLING_FILE_NAME), "");
    }
    if (!nodes.isEmpty()) {
      drainNodes(nodes, lock);
    }
  }

  /** Waits until no other roll or upgrade runs, whose definitions this one would overwrite. */
  CommandLock lockMaintenance() throws IOException, InterruptedException {
    var _ = listDefinitions();
    return CommandLock.lockMaintenance(stateDirectory);
  }

  /** Throws unless the JVM accepts the options of all {@code definitions}. */
  void checkJvmOptions(List<NodeDefinition> definitions) throws IOException, InterruptedException {
    Set<List<String>> checkedOptions = new HashSet<>();
    for (NodeDefinition definition : definitions) {
      if (checkedOptions.add(definition.jvmOptions())) {
        getProcess(definition).checkJvmOptions(START_TIMEOUT);
      }
    }
  }

  /** Throws unless the first of {@code definitions} with each role could replace its node. */
  void checkRolesStartable(List<NodeDefinition> definitions)
      throws IOException, InterruptedException {
    try (var _ = CommandLock.lockCluster(stateDirectory)) {
      Set<NodeRole> checkedRoles = EnumSet.noneOf(NodeRole.class);
      for (NodeDefinition definition : definitions) {
        if (checkedRoles.add(definition.role())) {
          getProcess(definition).checkStartable(START_TIMEOUT);
        }
      }
    }
  }

  /** Returns the file that exists from the first restart of an upgrade until its end. */
  Path getUpgradeMarker() {
    return stateDirectory.resolve("upgrading");
  }

  void deleteUpgradeFiles() throws IOException {
    Files.deleteIfExists(getUpgradeMarker());
    for (NodeProcess node : listNodes()) {
      Files.deleteIfExists(node.resolveFile(SluiceNode.UPGRADE_HALF_FILE_NAME));
    }
  }

  private void writeDefinitions(List<NodeDefinition> definitions) throws IOException {
    DurableFiles.writeFile(
        getDefinitionFile(),
        JSON.writerWithDefaultPrettyPrinter().writeValueAsString(definitions),
        DurableFiles.PUBLIC_PERMISSIONS);
  }

  private NodeProcess findNode(String nodeId) {
    return listNodes().stream()
        .filter(node -> node.getDefinition().nodeId().equals(nodeId))
        .findAny()
        .orElseThrow(() ->
            new ConfigurationException(
                "--node=%s is not a node of --state-directory=%s"
                    .formatted(nodeId, stateDirectory)));
  }

  private void checkNoUnrecordedNode() {
    for (NodeProcess node : listNodes()) {
      if (node.hasUnrecordedProcess()) {
        throw new ConfigurationException(
            "node %s still answers at port %d, but %s is of another `cluster start`, as after a restored backup; end the processes that have -Dsluice.pid.file below %s"
                .formatted(
                    node.getDefinition().nodeId(),
                    node.getDefinition().httpPort(),
                    getDefinitionFile(),
                    stateDirectory));
      }
    }
  }

  private void removeNodes() throws IOException, InterruptedException {
    stopNodes(listNodes(), () -> STOP_DRAIN_TIMEOUT);
    Files.deleteIfExists(getDefinitionFile());
  }

  private record StartingNode(NodeProcess node, Process process) {}

  private static void startNodes(
      List<NodeProcess> nodes, Predicate<NodeHealth> coordinatorCondition)
      throws IOException, InterruptedException {
    for (StartingNode started : startProcesses(nodes)) {
      if (started.node().getDefinition().role().isCoordinator()) {
        waitUntilHealthy(started, coordinatorCondition);
      }
    }
  }

  /** Starts {@code nodes}, and returns once each answers a health check. */
  private static List<StartingNode> startProcesses(List<NodeProcess> nodes)
      throws IOException, InterruptedException {
    // Starting more JVMs than this at once only delays the heartbeats of those that run.
    int concurrency = Math.max(8, 2 * Runtime.getRuntime().availableProcessors());
    Queue<StartingNode> startingNodes = new ArrayDeque<>();
    List<StartingNode> startedNodes = new ArrayList<>();
    for (NodeProcess node : nodes) {
      if (startingNodes.size() == concurrency) {
        waitUntilHealthy(startingNodes.remove(), _ -> true);
      }
      startedNodes.add(new StartingNode(node, node.startProcess()));
      startingNodes.add(startedNodes.getLast());
    }
    while (!startingNodes.isEmpty()) {
      waitUntilHealthy(startingNodes.remove(), _ -> true);
    }
    return startedNodes;
  }

  /**
   * Returns whether the catalog is loaded and every responsive local worker has joined. During an
   * upgrade none is required, because those of the other protocol version cannot join.
   */
  private boolean isCoordinatorReady(NodeHealth health) {
    long workerCount =
        listNodes().stream()
            .filter(node -> node.getDefinition().role().isWorker())
            .filter(node -> node.findProcess().isPresent() && !node.isPaused())
            .count();
    return health.hasWorkers(Files.exists(getUpgradeMarker()) ? 0 : workerCount);
  }

  private static void waitUntilHealthy(StartingNode starting, Predicate<NodeHealth> condition)
      throws IOException, InterruptedException {
    NodeProcess node = starting.node();
    long startNanos = System.nanoTime();
    while (NodeHealth.fetchHealth(node.getDefinition()).filter(condition).isEmpty()) {
      boolean hasExited = starting.process().waitFor(POLL_INTERVAL);
      if (hasExited || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        throw new ConfigurationException(
            "node %s %s. The end of %s:%n%s"
                .formatted(
                    node.getDefinition().nodeId(),
                    hasExited
                        ? "exited with status " + starting.process().exitValue()
                        : "is not ready after " + START_TIMEOUT.toSeconds() + " s",
                    node.getLogFile(),
                    node.readLogTail()));
      }
    }
  }

  /** Throws if the HTTP port of the stopped {@code node} answers a health check. */
  private static void checkNoOtherNodeAnswers(NodeDefinition node) {
    if (NodeHealth.fetchFromPort(node).isPresent()) {
      throw new ConfigurationException(
          "cannot start node %s: port %d on %s is in use"
              .formatted(node.nodeId(), node.httpPort(), node.host()));
    }
  }

  /**
   * Stops {@code nodes} within their drain timeout, or that of a stop that waits for {@code lock}.
   */
  private static void drainNodes(List<NodeProcess> nodes, CommandLock lock)
      throws InterruptedException {
    Duration timeout = nodes.getFirst().getDefinition().findDrainTimeout();
    stopNodes(nodes, () -> lock.isStopWaiting() ? STOP_DRAIN_TIMEOUT : timeout);
  }

  private static void stopNodes(List<NodeProcess> nodes, Supplier<Duration> drainTimeout)
      throws InterruptedException {
    for (NodeProcess node : nodes) {
      // A paused process handles no signal but SIGKILL.
      node.findProcess()
          .ifPresent(node.isPaused() ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
    }
    if (!waitUntilExited(nodes, drainTimeout) && !abortDrains(nodes)) {
      nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
      if (!waitUntilExited(nodes, () -> KILL_TIMEOUT)) {
        throw new ConfigurationException(
            "a node still runs %d s after SIGKILL".formatted(KILL_TIMEOUT.toSeconds()));
      }
    }
  }

  /** Makes the draining {@code nodes} close, and returns whether all have exited in time. */
  private static boolean abortDrains(List<NodeProcess> nodes) throws InterruptedException {
    nodes.forEach(node -> node.setDrainAborted(true));
    try {
      return waitUntilExited(nodes, () -> EXIT_TIMEOUT);
    } finally {
      nodes.forEach(node -> node.setDrainAborted(false));
    }
  }

  private static boolean waitUntilExited(List<NodeProcess> nodes, Supplier<Duration> timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    for (NodeProcess node : nodes) {
      while (node.findProcess().isPresent() || node.isExiting()) {
        if (System.nanoTime() - startNanos > timeout.get().toNanos()) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
    return true;
  }

  private Path getDefinitionFile() {
    return stateDirectory.resolve("cluster.json");
  }
}
