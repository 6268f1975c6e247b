package io.sluice.server.launcher;

import io.sluice.cluster.config.NodeRole;
import java.util.List;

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
    List<String> arguments) {}
