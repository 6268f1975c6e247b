package io.sluice.server.launcher;

import io.sluice.cluster.config.NodeRole;
import io.sluice.server.config.ByteSize;
import io.sluice.server.config.CommonOptions;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.MemoryLayout;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.config.OptionSources;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The shape of a local cluster, from which each node's definition is derived. */
public final class ClusterOptions {
  private static final ByteSize SMALL_PROFILE_CAP = new ByteSize(96 * ByteSize.MEBIBYTE);
  private static final int MAX_COORDINATOR_THREAD_COUNT = 8;
  private static final long DEFAULT_COORDINATOR_CAP_BYTES = 4 * ByteSize.GIBIBYTE;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Worker processes. Default: 3. With 0, coordinators have both roles.")
  int workerCount = 3;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "Coordinator processes. Default: 1. With 0, --join names remote ones.")
  int coordinatorCount = 1;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Internal addresses of the coordinators on other machines.")
  List<String> remoteCoordinatorAddresses = List.of();

  @Option(
      names = "--node-id-prefix",
      paramLabel = "TEXT",
      description = "Prefix of the node ids. Default: the advertised address if --join is set.")
  @Nullable String nodeIdPrefix;

  @Option(
      names = "--failure-domain",
      paramLabel = "NAME",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Zones or racks, which the nodes of each role take in turn. Default: none.")
  List<String> failureDomains = List.of();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Compute threads per worker. Default: the cores divided among the workers.")
  @Nullable Integer threadCount;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Memory cap per node. Default: 60%% of the machine's memory, divided.")
  @Nullable ByteSize memoryCap;

  @Option(
      names = "--coordinator-memory",
      paramLabel = "SIZE",
      description = "Memory cap of a node that is only a coordinator. Default: --memory.")
  @Nullable ByteSize coordinatorMemoryCap;

  @Option(
      names = "--pg-port",
      paramLabel = "N",
      description = "First coordinator's PostgreSQL port. Default: 5433. 0 takes free ports.")
  int pgPort = NodeOptions.DEFAULT_PG_PORT;

  @Option(
      names = "--http-port",
      paramLabel = "N",
      description = "First coordinator's HTTP port. Default: 8080. 0 takes free ports.")
  int httpPort = NodeOptions.DEFAULT_HTTP_PORT;

  @Option(
      names = "--internal-port",
      paramLabel = "N",
      description = "First coordinator's port for traffic between nodes. Default: free ports.")
  int internalPort;

  @Option(
      names = "--worker-port",
      paramLabel = "N",
      description = "First of the workers' consecutive ports, two for each. Default: free ports.")
  int workerPort;

  /**
   * Returns the definitions of all nodes, coordinators first.
   *
   * @param commonArguments the flags that reproduce {@code common} on a node's command line
   */
  public List<NodeDefinition> defineNodes(
      CommonOptions common, List<String> commonArguments, PortAllocator ports) {
    validateOptions();
    int[] coordinatorPorts = new int[coordinatorCount];
    List<String> coordinatorAddresses = new ArrayList<>(remoteCoordinatorAddresses);
    for (int index = 0; index < coordinatorCount; index++) {
      coordinatorPorts[index] = ports.allocatePort("--internal-port", internalPort, index);
      coordinatorAddresses.add(common.getAdvertisedHost() + ":" + coordinatorPorts[index]);
    }
    List<String> arguments = new ArrayList<>(commonArguments);
    arguments.add("--join=" + String.join(",", coordinatorAddresses));

    List<NodeDefinition> nodes = new ArrayList<>();
    for (int index = 0; index < coordinatorCount; index++) {
      Ports nodePorts =
          new Ports(
              ports.allocatePort("--pg-port", pgPort, index),
              ports.allocatePort("--http-port", httpPort, index),
              coordinatorPorts[index]);
      NodeRole role = hasDedicatedCoordinators() ? NodeRole.COORDINATOR : NodeRole.BOTH;
      nodes.add(defineNode(common, arguments, role, index, nodePorts));
    }
    for (int index = 0; index < workerCount; index++) {
      Ports nodePorts =
          new Ports(
              0,
              ports.allocatePort("--worker-port", workerPort, 2 * index),
              ports.allocatePort("--worker-port", workerPort, 2 * index + 1));
      nodes.add(defineNode(common, arguments, NodeRole.WORKER, index, nodePorts));
    }
    return nodes;
  }

  private record Ports(int pgPort, int httpPort, int internalPort) {}

  private boolean hasDedicatedCoordinators() {
    return workerCount > 0;
  }

  private NodeDefinition defineNode(
      CommonOptions common, List<String> sharedArguments, NodeRole role, int index, Ports ports) {
    String prefix =
        Objects.requireNonNullElse(
            nodeIdPrefix,
            remoteCoordinatorAddresses.isEmpty() ? "" : common.getAdvertisedHost() + "-");
    String nodeId = prefix + (role == NodeRole.BOTH ? "node" : role) + "-" + (index + 1);
    int nodeThreadCount = chooseThreadCount(role);
    ByteSize cap = chooseMemoryCap(common, role);
    List<String> arguments = new ArrayList<>(sharedArguments);
    Collections.addAll(
        arguments,
        "--node-id=" + nodeId,
        "--role=" + role,
        "--threads=" + nodeThreadCount,
        "--memory=" + cap,
        "--pg-port=" + ports.pgPort(),
        "--http-port=" + ports.httpPort(),
        "--internal-port=" + ports.internalPort());
    if (!failureDomains.isEmpty()) {
      arguments.add("--failure-domain=" + failureDomains.get(index % failureDomains.size()));
    }
    InetAddress host =
        common.listenAddress.isAnyLocalAddress()
            ? InetAddress.getLoopbackAddress()
            : common.listenAddress;
    CommonOptions.Profile profile = chooseProfile(role, common);
    return new NodeDefinition(
        nodeId,
        role,
        host.getHostAddress(),
        ports.pgPort(),
        ports.httpPort(),
        ports.internalPort(),
        System.getProperty("user.dir"),
        List.of(),
        JvmOptions.createOptions(profile, cap, nodeThreadCount, common.javaOptions),
        arguments);
  }

  private int chooseThreadCount(NodeRole role) {
    if (threadCount != null && role.isWorker()) {
      return threadCount;
    }
    int sharingCount = role == NodeRole.WORKER ? workerCount : coordinatorCount;
    int coreCount = Math.max(1, Runtime.getRuntime().availableProcessors() / sharingCount);
    return role.isWorker() ? coreCount : Math.min(coreCount, MAX_COORDINATOR_THREAD_COUNT);
  }

  private ByteSize chooseMemoryCap(CommonOptions common, NodeRole role) {
    if (role == NodeRole.COORDINATOR && coordinatorMemoryCap != null) {
      return coordinatorMemoryCap;
    } else if (memoryCap != null) {
      return memoryCap;
    } else if (role == NodeRole.COORDINATOR) {
      long shareBytes = MemoryLayout.computeDefaultCap(4 * coordinatorCount).bytes();
      return new ByteSize(Math.min(shareBytes, DEFAULT_COORDINATOR_CAP_BYTES));
    } else if (common.profile == CommonOptions.Profile.SMALL) {
      return SMALL_PROFILE_CAP;
    }
    return MemoryLayout.computeDefaultCap(role == NodeRole.WORKER ? workerCount : coordinatorCount);
  }

  /** A local cluster's {@code --profile} is for its many workers. */
  public static CommonOptions.Profile chooseProfile(NodeRole role, CommonOptions common) {
    return role == NodeRole.COORDINATOR ? CommonOptions.Profile.STANDARD : common.profile;
  }

  private void validateOptions() {
    int minimumCoordinatorCount = remoteCoordinatorAddresses.isEmpty() || workerCount == 0 ? 1 : 0;
    ConfigurationException.checkRange("--workers", workerCount, 0, 4000);
    ConfigurationException.checkRange(
        "--coordinators", coordinatorCount, minimumCoordinatorCount, 100);
    if (threadCount != null) {
      ConfigurationException.checkRange("--threads", threadCount, 1, 1024);
    }
  }
}
