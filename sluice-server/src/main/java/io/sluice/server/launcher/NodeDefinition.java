package io.sluice.server.launcher;

import io.sluice.cluster.config.NodeRole;
import io.sluice.server.config.CommonOptions;
import io.sluice.server.config.Durations;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Everything needed to start one node process again, as saved in the state directory.
 *
 * @param host the address at which the launcher reaches the node's client ports
 * @param pgPort the PostgreSQL port; 0 on a worker
 * @param commandPrefix the command that runs {@code java}, such as {@code nsenter}; usually empty
 * @param jvmOptions the options between {@code java} and the main class
 * @param arguments the options of {@code sluice node}
 */
public record NodeDefinition(
    String nodeId,
    NodeRole role,
    String host,
    int pgPort,
    int httpPort,
    int internalPort,
    String workingDirectory,
    List<String> commandPrefix,
    List<String> jvmOptions,
    List<String> arguments) {
  private static final String DRAIN_TIMEOUT_FLAG = "--drain-timeout=";
  private static final String CLUSTER_ID_PREFIX = "-Dsluice.cluster.id=";

  /** Returns this definition with an option that all processes of one cluster have. */
  NodeDefinition withClusterId(UUID clusterId) {
    List<String> options =
        Stream.concat(jvmOptions.stream(), Stream.of(CLUSTER_ID_PREFIX + clusterId)).toList();
    return new NodeDefinition(
        nodeId,
        role,
        host,
        pgPort,
        httpPort,
        internalPort,
        workingDirectory,
        commandPrefix,
        options,
        arguments);
  }

  /** Returns whether a process's {@code argument} is the id of this node's cluster. */
  boolean isClusterId(String argument) {
    return argument.startsWith(CLUSTER_ID_PREFIX) && jvmOptions.contains(argument);
  }

  /** Returns the node's {@code --drain-timeout}. The last flag counts. */
  Duration findDrainTimeout() {
    return arguments.reversed().stream()
        .filter(argument -> argument.startsWith(DRAIN_TIMEOUT_FLAG))
        .map(argument -> Durations.parseDuration(argument.substring(DRAIN_TIMEOUT_FLAG.length())))
        .findFirst()
        .orElseGet(() -> new CommonOptions().drainTimeout);
  }
}
