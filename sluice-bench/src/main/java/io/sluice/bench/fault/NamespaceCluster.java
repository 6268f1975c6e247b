package io.sluice.bench.fault;

import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.NodeApi;
import io.sluice.cluster.config.NodeRole;
import io.sluice.server.cli.SluiceMain;
import io.sluice.server.config.ByteSize;
import io.sluice.server.config.CommonOptions;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.launcher.JvmOptions;
import io.sluice.server.launcher.LocalCluster;
import io.sluice.server.launcher.NodeDefinition;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A cluster with TLS whose nodes each have a host of a {@link NamespaceNetwork}. */
public final class NamespaceCluster implements AutoCloseable {
  private static final int INTERNAL_PORT = 7433;

  /**
   * The shape of a cluster.
   *
   * @param stateDirectory a new or empty directory
   * @param domainCount the failure domains, or 0 if each node has its own
   * @param nodeArguments further options of {@code sluice node}
   */
  public record Settings(
      Path stateDirectory,
      int coordinatorCount,
      int workerCount,
      int domainCount,
      int threadCount,
      ByteSize memoryCap,
      List<String> nodeArguments) {}

  private final Settings settings;
  private final Path securityDirectory;
  private final NamespaceNetwork network;
  private final LocalCluster processes;
  private final Credentials credentials;
  private final List<NodeProcess> nodes;

  /** Starts the nodes. They stop when the cluster is closed or this process exits. */
  public NamespaceCluster(Settings settings, long seed) throws IOException, InterruptedException {
    int nodeCount = settings.coordinatorCount + settings.workerCount;
    ConfigurationException.checkRange(
        "--coordinators plus --workers", nodeCount, 2, NamespaceNetwork.MAX_HOST_COUNT);
    this.settings = settings;
    network = new NamespaceNetwork(nodeCount, seed);
    securityDirectory = settings.stateDirectory.toAbsolutePath().resolve("security");
    initializeSecurity();
    credentials = Credentials.loadCredentials(securityDirectory);

    processes = new LocalCluster(settings.stateDirectory);
    processes.startCluster(IntStream.range(0, nodeCount).mapToObj(this::defineNode).toList());
    nodes = processes.listNodes();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public Settings getSettings() {
    return settings;
  }

  public Credentials getCredentials() {
    return credentials;
  }

  /** Returns the nodes by host index, coordinators first. */
  public List<NodeProcess> getNodes() {
    return nodes;
  }

  /** Returns a JDBC URL and an HTTP URL of each coordinator. */
  public List<String> listUrls() {
    List<String> urls = new ArrayList<>();
    for (NodeProcess node : nodes.subList(0, settings.coordinatorCount)) {
      NodeDefinition definition = node.getDefinition();
      urls.add("jdbc:postgresql://%s:%d/sluice".formatted(definition.host(), definition.pgPort()));
      urls.add(getApi(node).baseUri().toString());
    }
    return urls;
  }

  /** Returns the nodes that have exited, and the errors in the nodes' logs. */
  public List<String> listNodeFailures() throws IOException {
    List<String> failures = new ArrayList<>();
    for (NodeProcess node : nodes) {
      String nodeId = node.getDefinition().nodeId();
      if (node.findProcess().isEmpty()) {
        failures.add("crash: node_id=" + nodeId + " exited without a fault");
      }
      for (String line : Files.readAllLines(node.getLogFile())) {
        if (line.contains("\"level\":\"ERROR\"") || line.contains("OutOfMemoryError")) {
          failures.add("logged error: node_id=" + nodeId + " " + line);
        }
      }
    }
    return failures;
  }

  @Override
  public void close() {
    // Nothing is left to drain, and a paused node handles no other signal.
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    network.close();
  }

  NodeApi getApi(NodeProcess node) {
    NodeDefinition definition = node.getDefinition();
    return new NodeApi(
        URI.create("https://%s:%d".formatted(definition.host(), definition.httpPort())),
        credentials);
  }

  NamespaceNetwork getNetwork() {
    return network;
  }

  LocalCluster getProcesses() {
    return processes;
  }

  List<String> createJvmOptions(String extraOptions) {
    return JvmOptions.createOptions(
        CommonOptions.Profile.STANDARD, settings.memoryCap, settings.threadCount, extraOptions);
  }

  private void initializeSecurity() throws IOException {
    String hosts =
        "--hosts="
            + String.join(",", listAddresses(settings.coordinatorCount + settings.workerCount));
    String directory = "--security-directory=" + securityDirectory;
    if (SluiceMain.createCommandLine(Map.of()).execute("security", "init", directory, hosts) != 0) {
      throw new IOException("--state-directory=" + settings.stateDirectory + " is not empty");
    }
  }

  private NodeDefinition defineNode(int hostIndex) {
    boolean isCoordinator = hostIndex < settings.coordinatorCount;
    NodeRole role = isCoordinator ? NodeRole.COORDINATOR : NodeRole.WORKER;
    String nodeId = role + "-" + (hostIndex + 1 - (isCoordinator ? 0 : settings.coordinatorCount));
    String address = NamespaceNetwork.getAddress(hostIndex);
    List<String> arguments = new ArrayList<>(settings.nodeArguments);
    Collections.addAll(
        arguments,
        "--node-id=" + nodeId,
        "--failure-domain=domain-"
            + (settings.domainCount == 0 ? hostIndex : hostIndex % settings.domainCount),
        "--role=" + role,
        "--threads=" + settings.threadCount,
        "--memory=" + settings.memoryCap,
        "--listen-address=" + address,
        "--internal-port=" + INTERNAL_PORT,
        "--security-directory=" + securityDirectory);
    listAddresses(settings.coordinatorCount)
        .forEach(host -> arguments.add("--join=" + host + ":" + INTERNAL_PORT));
    return new NodeDefinition(
        nodeId,
        role,
        address,
        isCoordinator ? NodeOptions.DEFAULT_PG_PORT : 0,
        NodeOptions.DEFAULT_HTTP_PORT,
        INTERNAL_PORT,
        System.getProperty("user.dir"),
        network.getCommandPrefix(hostIndex),
        createJvmOptions(""),
        arguments);
  }

  private static List<String> listAddresses(int hostCount) {
    return IntStream.range(0, hostCount).mapToObj(NamespaceNetwork::getAddress).toList();
  }
}
