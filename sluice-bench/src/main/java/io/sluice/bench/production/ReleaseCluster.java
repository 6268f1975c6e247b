package io.sluice.bench.production;

import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.NodeApi;
import io.sluice.bench.process.FileTrees;
import io.sluice.server.launcher.LocalCluster;
import io.sluice.server.launcher.NodeDefinition;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A cluster that the {@code bin/sluice} of any release runs. When it is closed or this process
 * exits, it stops and deletes its disk tiers, and keeps its logs.
 */
public final class ReleaseCluster implements AutoCloseable {
  private record MetricKey(String nodeId, String name) {}

  private final Path program;
  private final Path stateDirectory;
  private final CoreRange cores;
  private final Thread exitHook = new Thread(this::stopNodes, "stop-cluster");
  private final Map<MetricKey, Double> latestValues = new HashMap<>();

  public ReleaseCluster(Path program, Path stateDirectory, CoreRange cores) {
    this.program = program;
    this.stateDirectory = stateDirectory;
    this.cores = cores;
    Runtime.getRuntime().addShutdownHook(exitHook);
  }

  public void startNodes(List<String> options) throws IOException {
    runCommand("start", options);
  }

  public String getJdbcUrl() {
    NodeDefinition coordinator = listNodes().getFirst();
    return "jdbc:postgresql://%s:%d/sluice".formatted(coordinator.host(), coordinator.pgPort());
  }

  /** Sums a metric over all nodes. A node that does not reply counts with its latest value. */
  double sumMetric(String name) {
    double sum = 0;
    for (NodeDefinition node : listNodes()) {
      var key = new MetricKey(node.nodeId(), name);

      try {
        latestValues.put(key, createApi(node).sumMetrics(Set.of(name)));
      } catch (IOException failure) {
        IO.println("node_id=%s returned no %s: %s".formatted(node.nodeId(), name, failure));
      }
      sum += latestValues.getOrDefault(key, 0.0);
    }
    return sum;
  }

  /** Returns the lowest fill percentage of the nodes, unless the release reports none. */
  public OptionalInt fetchFillPercent() throws IOException {
    IntStream.Builder percentages = IntStream.builder();
    for (NodeDefinition node : listNodes()) {
      createApi(node).fetchFillPercent().ifPresent(percentages);
    }
    return percentages.build().min();
  }

  private static NodeApi createApi(NodeDefinition node) {
    return new NodeApi(
        URI.create("http://%s:%d".formatted(node.host(), node.httpPort())), Credentials.NONE);
  }

  private List<NodeDefinition> listNodes() {
    return new LocalCluster(stateDirectory)
        .listNodes().stream().map(NodeProcess::getDefinition).toList();
  }

  private void runCommand(String verb, List<String> options) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(program.toString(), "cluster", verb, "--state-directory=" + stateDirectory));
    command.addAll(options);
    int exitStatus = cores.createProcess(command).start().onExit().join().exitValue();
    if (exitStatus != 0) {
      throw new IOException("cluster %s failed with exit_status=%d".formatted(verb, exitStatus));
    }
  }

  private void stopNodes() {
    List<NodeDefinition> nodes = listNodes();
    if (nodes.isEmpty()) {
      return;
    }
    try {
      runCommand("stop", List.of());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    nodes.stream()
        .map(node -> stateDirectory.resolve(node.nodeId(), "cache"))
        .filter(Files::exists)
        .forEach(FileTrees::deleteTree);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(exitHook);
    stopNodes();
  }
}
