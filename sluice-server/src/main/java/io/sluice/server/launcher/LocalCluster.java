package io.sluice.server.launcher;

import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The node processes that one state directory describes. */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /** The time that a node has to log its unfinished queries and exit after its drain. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int HEALTH_TIMEOUT_MILLIS = 5_000;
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
          .map(definition ->
              new NodeProcess(definition, stateDirectory.resolve(definition.nodeId())))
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
      DurableFiles.writeFile(
          getDefinitionFile(),
          JSON.writerWithDefaultPrettyPrinter()
              .writeValueAsString(
                  definitions.stream()
                      .map(node -> node.bindToCluster(clusterId, System.getenv()))
                      .toList()),
          DurableFiles.PUBLIC_PERMISSIONS);
      try {
        startNodes(listNodes());
      } catch (IOException | InterruptedException | RuntimeException e) {
        removeNodes();
        throw e;
      }
    }
  }

  /** Starts a node again with its original options, after stopping it if it runs. */
  public void restartNode(String nodeId) throws IOException, InterruptedException {
    findNode(nodeId);
    try (var _ = CommandLock.lockNode(stateDirectory, nodeId)) {
      // The cluster may have been stopped or started again while this command waited.
      NodeProcess node = findNode(nodeId);
      node.checkStartable(START_TIMEOUT);
      stopNodes(List.of(node), node.getDefinition().findDrainTimeout());
      checkNoOtherNodeAnswers(node.getDefinition());
      startNodes(List.of(node));
    }
  }

  /** Stops all nodes. Logs and caches stay in the state directory. */
  public void stopCluster() throws IOException, InterruptedException {
    if (!Files.isWritable(stateDirectory)) {
      // No command can take the lock, so none starts a node meanwhile.
      stopNodes(listNodes(), STOP_DRAIN_TIMEOUT);
    } else if (Files.exists(getDefinitionFile())) {
      try (var _ = CommandLock.lockCluster(stateDirectory)) {
        removeNodes();
      }
    }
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

  private void removeNodes() throws IOException, InterruptedException {
    stopNodes(listNodes(), STOP_DRAIN_TIMEOUT);
    Files.deleteIfExists(getDefinitionFile());
  }

  private record StartingNode(NodeProcess node, Process process) {}

  private void startNodes(List<NodeProcess> nodes) throws IOException, InterruptedException {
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
    for (StartingNode started : startedNodes) {
      if (started.node().getDefinition().role().isCoordinator()) {
        waitUntilHealthy(started, this::isCoordinatorReady);
      }
    }
  }

  /** Returns whether the catalog is loaded and every responsive local worker has joined. */
  private boolean isCoordinatorReady(JsonNode health) {
    if (!health.path("catalog_loaded").asBoolean(false)) {
      return false;
    }
    List<NodeProcess> runningWorkers =
        listNodes().stream()
            .filter(node -> node.getDefinition().role().isWorker())
            .filter(node -> node.findProcess().isPresent() && !node.isPaused())
            .toList();
    return health.path("active_worker_count").asInt(0) >= runningWorkers.size();
  }

  private static void waitUntilHealthy(StartingNode starting, Predicate<JsonNode> condition)
      throws IOException, InterruptedException {
    NodeProcess node = starting.node();
    long startNanos = System.nanoTime();
    while (!testHealth(node.getDefinition(), condition)) {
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
    if (fetchHealth(node).isPresent()) {
      throw new ConfigurationException(
          "cannot start node %s: port %d on %s is in use"
              .formatted(node.nodeId(), node.httpPort(), node.host()));
    }
  }

  private static boolean testHealth(NodeDefinition node, Predicate<JsonNode> condition) {
    return fetchHealth(node)
        .filter(health -> isFromNode(health, node))
        .filter(condition)
        .isPresent();
  }

  /** All local clusters have the same node ids. An earlier release reports no cluster id. */
  private static boolean isFromNode(JsonNode health, NodeDefinition node) {
    String clusterId = health.path("cluster_id").asString("");
    return health.path("node_id").asString("").equals(node.nodeId())
        && (clusterId.isEmpty() || node.hasClusterId(clusterId));
  }

  private static Optional<JsonNode> fetchHealth(NodeDefinition node) {
    try {
      URI uri = new URI("http", null, node.host(), node.httpPort(), "/health", null, null);
      HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(HEALTH_TIMEOUT_MILLIS);
      connection.setReadTimeout(HEALTH_TIMEOUT_MILLIS);
      try (InputStream body = connection.getInputStream()) {
        return Optional.of(JSON.readTree(body));
      }
    } catch (IOException | URISyntaxException | JacksonException _) {
      return Optional.empty();
    }
  }

  private static void stopNodes(List<NodeProcess> nodes, Duration drainTimeout)
      throws InterruptedException {
    for (NodeProcess node : nodes) {
      // A paused process handles no signal but SIGKILL.
      node.findProcess()
          .ifPresent(node.isPaused() ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
    }
    if (!waitUntilExited(nodes, drainTimeout) && !abortDrains(nodes)) {
      nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
      if (!waitUntilExited(nodes, KILL_TIMEOUT)) {
        throw new ConfigurationException(
            "a node still runs %d s after SIGKILL".formatted(KILL_TIMEOUT.toSeconds()));
      }
    }
  }

  /** Makes the draining {@code nodes} close, and returns whether all have exited in time. */
  private static boolean abortDrains(List<NodeProcess> nodes) throws InterruptedException {
    nodes.forEach(node -> node.setDrainAborted(true));
    try {
      return waitUntilExited(nodes, EXIT_TIMEOUT);
    } finally {
      nodes.forEach(node -> node.setDrainAborted(false));
    }
  }

  private static boolean waitUntilExited(List<NodeProcess> nodes, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    for (NodeProcess node : nodes) {
      while (node.findProcess().isPresent() || node.isExiting()) {
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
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
