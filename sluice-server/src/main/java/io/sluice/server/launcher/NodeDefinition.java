package io.sluice.server.launcher;

import io.sluice.cluster.config.NodeRole;
import io.sluice.server.config.CommonOptions;
import io.sluice.server.config.Durations;
import io.sluice.server.config.NodeOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything needed to start one node process again, as saved in the state directory.
 *
 * @param host the address at which the launcher reaches the node's client ports
 * @param pgPort the PostgreSQL port; 0 on a worker
 * @param commandPrefix the command that runs {@code java}, such as {@code nsenter}; usually empty
 * @param jvmOptions the options between {@code java} and the main class
 * @param arguments the options of {@code sluice node}
 * @param requiredVariableNames the names, never the values, of the environment variables that a
 *     restart needs; null before the start, and in the file of an earlier release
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
    List<String> arguments,
    @Nullable List<String> requiredVariableNames) {
  private static final String CLUSTER_ID_PREFIX = "-D" + NodeOptions.CLUSTER_ID_PROPERTY + "=";

  /** Defines a node that has yet to start. */
  public NodeDefinition(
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
    this(
        nodeId,
        role,
        host,
        pgPort,
        httpPort,
        internalPort,
        workingDirectory,
        commandPrefix,
        jvmOptions,
        arguments,
        null);
  }

  /** Returns this definition with its cluster's id and its dependencies on {@code environment}. */
  NodeDefinition bindToCluster(UUID clusterId, Map<String, String> environment) {
    List<String> allArguments = StorageEnvironment.addRegionFlag(arguments, environment);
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
        allArguments,
        StorageEnvironment.selectRequiredNames(
            StorageEnvironment.listDefinedNames(environment), allArguments));
  }

  boolean hasClusterId(String clusterId) {
    return isClusterId(CLUSTER_ID_PREFIX + clusterId);
  }

  /** Returns the class path of the release that started the cluster. */
  String findClassPath() {
    return jvmOptions.get(jvmOptions.lastIndexOf("-cp") + 1);
  }

  /** Returns whether a process's {@code argument} is the id of this node's cluster. */
  boolean isClusterId(String argument) {
    return argument.startsWith(CLUSTER_ID_PREFIX) && jvmOptions.contains(argument);
  }

  /** Returns this definition with other JVM options, in the same cluster. */
  public NodeDefinition replaceJvmOptions(List<String> newOptions) {
    List<String> options =
        Stream.concat(newOptions.stream(), jvmOptions.stream().filter(this::isClusterId)).toList();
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
        arguments,
        requiredVariableNames);
  }

  Duration findDrainTimeout() {
    return findFlag("--drain-timeout=")
        .map(Durations::parseDuration)
        .orElseGet(() -> new CommonOptions().drainTimeout);
  }

  /** Returns the node's {@code --failure-domain}, or else its id. */
  public String findFailureDomain() {
    return findFlag("--failure-domain=").filter(domain -> !domain.isEmpty()).orElse(nodeId);
  }

  /** Returns the value of the last argument that starts with {@code prefix}. */
  private Optional<String> findFlag(String prefix) {
    return arguments.reversed().stream()
        .filter(argument -> argument.startsWith(prefix))
        .map(argument -> argument.substring(prefix.length()))
        .findFirst();
  }
}
