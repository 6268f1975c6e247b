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
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster with TLS whose nodes each have a host of a {@link NamespaceNetwork}. */
public final class NamespaceCluster implements AutoCloseable {
  private static final int INTERNAL_PORT = 7433;

  /**
   * The shape of a cluster.
   *
   * @param stateDirectory a new directory, or that of an earlier cluster of the same shape
   * @param domainCount the failure domains, or 0 if each node has its own
   * @param domainCores the core list of each domain's workers, as taskset takes it; empty for all
   * @param nodeArguments further options of {@code sluice node}
   */
  public record Settings(
      Path stateDirectory,
      int coordinatorCount,
      int workerCount,
      int domainCount,
      List<String> domainCores,
      int threadCount,
      ByteSize memoryCap,
      ByteSize coordinatorMemoryCap,
      List<String> nodeArguments) {
    public ByteSize getMemoryCap(NodeRole role) {
      return role.isWorker() ? memoryCap : coordinatorMemoryCap;
    }
  }

  private final Settings settings;
  private final Path securityDirectory;
  private final NamespaceNetwork network;
  private final LocalCluster processes;
  private volatile Credentials credentials;
  private final List<NodeProcess> nodes;

  /** Starts the nodes. They stop when the cluster is closed or this process exits. */
  public NamespaceCluster(Settings settings, long seed) throws IOException, InterruptedException {
    int nodeCount = settings.coordinatorCount + settings.workerCount;
    ConfigurationException.checkRange(
        "--coordinators plus --workers", nodeCount, 2, NamespaceNetwork.MAX_HOST_COUNT);
    this.settings = settings;
    network = new NamespaceNetwork(nodeCount, seed);
    securityDirectory = settings.stateDirectory.toAbsolutePath().resolve("security");
    if (!Files.exists(securityDirectory)) {
      runSecurityCommand("init", "--hosts=" + String.join(",", listAddresses(nodeCount)));
    }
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

  /** Returns a JDBC URL with which each new connection goes to any coordinator that accepts it. */
  public String getBalancingUrl() {
    return listAddresses(settings.coordinatorCount).stream()
        .map(host -> host + ":" + NodeOptions.DEFAULT_PG_PORT)
        .collect(
            Collectors.joining(
                ",", "jdbc:postgresql://", "/sluice?loadBalanceHosts=true&hostRecheckSeconds=1"));
  }

  /** Takes one step of {@code security rotate}. */
  public void rotateCertificates(String step) throws IOException {
    runSecurityCommand("rotate", step);
    credentials = Credentials.loadCredentials(securityDirectory);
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

  public NodeApi getApi(NodeProcess node) {
    NodeDefinition definition = node.getDefinition();
    return new NodeApi(
        URI.create("https://%s:%d".formatted(definition.host(), definition.httpPort())),
        credentials);
  }

  NamespaceNetwork getNetwork() {
    return network;
  }

  public LocalCluster getProcesses() {
    return processes;
  }

  List<String> createJvmOptions(NodeRole role, String extraOptions) {
    return JvmOptions.createOptions(
        CommonOptions.Profile.STANDARD,
        settings.getMemoryCap(role),
        settings.threadCount,
        extraOptions);
  }

  private void runSecurityCommand(String verb, String argument) throws IOException {
    String directory = "--security-directory=" + securityDirectory;
    if (SluiceMain.createCommandLine(Map.of()).execute("security", verb, directory, argument)
        != 0) {
      throw new IOException("security %s failed with %s".formatted(verb, directory));
    }
  }

  private NodeDefinition defineNode(int hostIndex) {
    boolean isCoordinator = hostIndex < settings.coordinatorCount;
    NodeRole role = isCoordinator ? NodeRole.COORDINATOR : NodeRole.WORKER;
    String nodeId = role + "-" + (hostIndex + 1 - (isCoordinator ? 0 : settings.coordinatorCount));
    String address = NamespaceNetwork.getAddress(hostIndex);
    int domainIndex = settings.domainCount == 0 ? hostIndex : hostIndex % settings.domainCount;
    List<String> commandPrefix = new ArrayList<>(network.getCommandPrefix(hostIndex));
    if (!isCoordinator && !settings.domainCores.isEmpty()) {
      Collections.addAll(commandPrefix, "taskset", "-c", settings.domainCores.get(domainIndex));
    }
    List<String> arguments = new ArrayList<>(settings.nodeArguments);
    Collections.addAll(
        arguments,
        "--node-id=" + nodeId,
        "--failure-domain=domain-" + domainIndex,
        "--role=" + role,
        "--threads=" + settings.threadCount,
        "--memory=" + settings.getMemoryCap(role),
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
        commandPrefix,
        createJvmOptions(role, ""),
        arguments);
  }

  private static List<String> listAddresses(int hostCount) {
    return IntStream.range(0, hostCount).mapToObj(NamespaceNetwork::getAddress).toList();
  }
}
