package io.sluice.bench.command;

import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.NodeApi;
import io.sluice.cluster.config.NodeRole;
import io.sluice.server.launcher.LocalCluster;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects a cluster that runs on this machine, for commands that observe its nodes. */
final class LocalClusterOptions {
  @Option(names = "--state-directory", description = "State directory of the running cluster.")
  Path stateDirectory = Path.of(".sluice", "cluster");

  /** Returns the running nodes whose role passes {@code filter}; there is at least one. */
  List<NodeProcess> listNodes(Predicate<NodeRole> filter) {
    List<NodeProcess> nodes = streamNodes(filter).toList();
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("no cluster runs in --state-directory=" + stateDirectory);
    }
    return nodes;
  }

  /** Returns the first running node whose role passes {@code filter}, or null. */
  @Nullable NodeProcess findNode(Predicate<NodeRole> filter) {
    return streamNodes(filter).findFirst().orElse(null);
  }

  private Stream<NodeProcess> streamNodes(Predicate<NodeRole> filter) {
    return new LocalCluster(stateDirectory)
        .listNodes().stream()
            .filter(
                node -> filter.test(node.getDefinition().role()) && node.findProcess().isPresent());
  }

  static URI getHttpUri(NodeProcess node) {
    return URI.create(
        "http://" + node.getDefinition().host() + ":" + node.getDefinition().httpPort());
  }

  /** Returns the sum of the metrics of {@code node} that are called one of {@code names}. */
  static double sumMetrics(NodeProcess node, Set<String> names) throws IOException {
    return new NodeApi(getHttpUri(node), Credentials.NONE).sumMetrics(names);
  }
}
