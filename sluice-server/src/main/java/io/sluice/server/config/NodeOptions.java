package io.sluice.server.config;

import io.sluice.cluster.config.NodeRole;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** All options of one node. */
public final class NodeOptions {
  public static final int DEFAULT_PG_PORT = 5433;
  public static final int DEFAULT_HTTP_PORT = 8080;

  /** The system property that holds the id of a node's local cluster. */
  public static final String CLUSTER_ID_PROPERTY = "sluice.cluster.id";

  /**
   * The system property that makes {@code --print-jvm-options} also load the configuration files.
   * It is not a flag, because a node of an earlier release would reject that.
   */
  public static final String CHECK_FILES_PROPERTY = "sluice.check.files";

  @Mixin public CommonOptions common = new CommonOptions();

  @Option(
      names = "--node-id",
      paramLabel = "ID",
      description = "Unique name, which determines the data that a worker caches.")
  public @Nullable String nodeId;

  @Option(
      names = "--failure-domain",
      paramLabel = "NAME",
      description =
          "Zone or rack. A unit's two owners are in different ones. Default: the node id.")
  public String failureDomain = "";

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "coordinator, worker or both (default).")
  public NodeRole role = NodeRole.BOTH;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Internal addresses of the coordinators. A DNS name may stand for several.")
  public List<String> coordinatorAddresses = List.of();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Compute threads. Default: the available cores.")
  public int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Memory cap, such as 256MB or 8GB. Default: 60%% of the machine's memory.")
  public @Nullable ByteSize memoryCap;

  @Option(names = "--pg-port", paramLabel = "N", description = "PostgreSQL port. Default: 5433.")
  public int pgPort = DEFAULT_PG_PORT;

  @Option(names = "--http-port", paramLabel = "N", description = "HTTP port. Default: 8080.")
  public int httpPort = DEFAULT_HTTP_PORT;

  @Option(
      names = "--internal-port",
      paramLabel = "N",
      description = "Port for traffic between nodes. Default: any free port.")
  public int internalPort;

  @Option(
      names = "--state-directory",
      paramLabel = "DIR",
      description = "Caches and spill files. Default: .sluice/node.")
  public Path stateDirectory = Path.of(".sluice", "node");

  public String getNodeId() {
    if (nodeId != null) {
      return nodeId;
    }
    // A free port differs at each start, whereas a state directory is one node's and stays.
    byte[] path =
        stateDirectory.toAbsolutePath().normalize().toString().getBytes(StandardCharsets.UTF_8);
    return common.getAdvertisedHost()
        + ":"
        + (httpPort != 0 ? httpPort : UUID.nameUUIDFromBytes(path).toString().substring(0, 13));
  }

  public String getFailureDomain() {
    return failureDomain.isEmpty() ? getNodeId() : failureDomain;
  }

  public ByteSize getMemoryCap() {
    return Objects.requireNonNullElseGet(memoryCap, () -> MemoryLayout.computeDefaultCap(1));
  }

  /**
   * Returns the configured limit on client connections, which bounds the memory that idle sessions
   * hold.
   */
  public int getMaxConnections() {
    return Objects.requireNonNullElseGet(
        common.maxConnections, () -> (int) Math.min(100_000, getMemoryCap().bytes() >> 16));
  }

  /** Only a coordinator accepts tokens, so a worker needs no keys. */
  public TokenOptions getTokenOptions() {
    return role.isCoordinator() ? common.tokens : new TokenOptions();
  }

  /** Throws a {@link ConfigurationException} for the first invalid option. */
  public void validateOptions() {
    common.validateOptions();
    common.checkStateDirectory(stateDirectory);
    ConfigurationException.checkRange("--threads", threadCount, 1, 1024);
    ConfigurationException.checkRange("--pg-port", pgPort, 0, 65535);
    ConfigurationException.checkRange("--http-port", httpPort, 0, 65535);
    ConfigurationException.checkRange("--internal-port", internalPort, 0, 65535);
    if (role == NodeRole.WORKER && coordinatorAddresses.isEmpty()) {
      throw new ConfigurationException("--role=worker needs --join");
    }
    for (String address : coordinatorAddresses) {
      if (!address.matches(".+:\\d{1,5}")) {
        throw new ConfigurationException("--join=" + address + " is not of the form HOST:PORT");
      }
    }
  }
}
