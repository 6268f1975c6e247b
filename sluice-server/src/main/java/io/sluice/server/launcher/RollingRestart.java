package io.sluice.server.launcher;

import io.sluice.cluster.membership.FailureDomains;
import io.sluice.server.config.ConfigurationException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Restarts groups of a local cluster's nodes, each only while all other nodes are ready and serve
 * their clients about as well as at the start.
 */
public final class RollingRestart {
  /** At 60% of their peak, the other workers are then 80% busy. */
  public static final int DEFAULT_MAX_UNAVAILABLE_PERCENT = 25;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_NAMED_NODE_COUNT = 4;

  /** The share of slow or failed queries may reach twice its initial value, plus this. */
  private static final int DEGRADED_PERCENT_TOLERANCE = 2;

  private final LocalCluster cluster;
  private final Duration readyTimeout;
  private final Consumer<String> output;
  private final int maxDegradedPercent;
  private final long startNanos = System.nanoTime();

  /** Creates a restart that fails once its nodes have made no progress for {@code readyTimeout}. */
  public RollingRestart(LocalCluster cluster, Duration readyTimeout, Consumer<String> output) {
    this.cluster = cluster;
    this.readyTimeout = readyTimeout;
    this.output = output;
    int initialPercent =
        cluster.listDefinitions().stream()
            .filter(node -> node.role().isCoordinator())
            .flatMap(node -> NodeHealth.fetchHealth(node).stream())
            .mapToInt(NodeHealth::getDegradedPercent)
            .max()
            .orElse(0);
    this.maxDegradedPercent = 2 * initialPercent + DEGRADED_PERCENT_TOLERANCE;
  }

  /** Restarts the workers by failure domain, and then each coordinator. */
  public void rollCluster(int maxUnavailablePercent) throws IOException, InterruptedException {
    try (var _ = cluster.lockMaintenance()) {
      rollNodes(cluster.listDefinitions(), maxUnavailablePercent);
    }
  }

  private void rollNodes(List<NodeDefinition> nodes, int maxUnavailablePercent)
      throws IOException, InterruptedException {
    List<NodeDefinition> workers = nodes.stream().filter(node -> node.role().isWorker()).toList();
    List<List<NodeDefinition>> groups =
        divideDomains(
            FailureDomains.groupWorkers(workers, NodeDefinition::findFailureDomain),
            Math.max(1, workers.size() * maxUnavailablePercent / 100));
    nodes.stream()
        .filter(node -> !node.role().isWorker())
        .forEach(node -> groups.add(List.of(node)));
    for (int index = 0; index < groups.size(); index++) {
      waitUntilReady(nodes);
      restartGroup("step %d of %d".formatted(index + 1, groups.size()), groups.get(index));
    }
    waitUntilRestarted(nodes);
    printProgress("all nodes have restarted and are ready");
  }

  /** Divides each domain evenly into the fewest groups of at most {@code maxGroupSize}. */
  static <T> List<List<T>> divideDomains(Collection<List<T>> domains, int maxGroupSize) {
    List<List<T>> groups = new ArrayList<>();
    for (List<T> domain : domains) {
      int count = Math.ceilDiv(domain.size(), maxGroupSize);
      for (int index = 0; index < count; index++) {
        groups.add(
            domain.subList(index * domain.size() / count, (index + 1) * domain.size() / count));
      }
    }
    return groups;
  }

  void restartGroup(String label, List<NodeDefinition> group)
      throws IOException, InterruptedException {
    if (!group.isEmpty()) {
      printProgress(
          label
              + ": restarting "
              + summarizeTexts(group.stream().map(NodeDefinition::nodeId).toList()));
      cluster.replaceNodes(group);
    }
  }

  /** Waits until all nodes are ready. */
  public void waitUntilReady() throws InterruptedException {
    waitUntilReady(cluster.listDefinitions());
  }

  /** Waits until {@code nodes} are ready, and their coordinators use all of their workers. */
  void waitUntilReady(List<NodeDefinition> nodes) throws InterruptedException {
    waitUntilReady(nodes, maxDegradedPercent);
  }

  /** Also accepts slow queries, because no step is left that they could hold back. */
  void waitUntilRestarted(List<NodeDefinition> nodes) throws InterruptedException {
    waitUntilReady(nodes, 100);
  }

  private void waitUntilReady(List<NodeDefinition> nodes, int maxPercent)
      throws InterruptedException {
    long workerCount = nodes.stream().filter(node -> node.role().isWorker()).count();
    waitForNodes(nodes, node -> describeUnreadiness(node, workerCount, maxPercent));
  }

  /**
   * Waits until {@code describeWait} returns null for all. Only a description that is new is
   * progress: arriving files make the fill fall and rise for ever.
   */
  void waitForNodes(
      List<NodeDefinition> nodes, Function<NodeDefinition, @Nullable String> describeWait)
      throws InterruptedException {
    Set<String> seenWaits = new HashSet<>();
    long progressNanos = System.nanoTime();
    long printNanos = progressNanos;
    while (true) {
      nodes.forEach(this::checkRunning);
      List<String> waits = nodes.stream().map(describeWait).filter(Objects::nonNull).toList();
      if (waits.isEmpty()) {
        return;
      }
      long nanos = System.nanoTime();
      progressNanos = seenWaits.addAll(waits) ? nanos : progressNanos;
      if (nanos - progressNanos > readyTimeout.toNanos()) {
        throw new ConfigurationException(
            "no further node is restarted: no progress within --ready-timeout=%ds: %s"
                .formatted(readyTimeout.toSeconds(), summarizeTexts(waits)));
      } else if (nanos - printNanos > PROGRESS_INTERVAL.toNanos()) {
        printNanos = nanos;
        printProgress("waiting: " + summarizeTexts(waits));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  void printProgress(String text) {
    output.accept(
        "%4d s  %s".formatted(Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(), text));
  }

  private void checkRunning(NodeDefinition node) {
    NodeProcess process = cluster.getProcess(node);
    if (process.findProcess().isEmpty()) {
      throw new ConfigurationException(
          "no further node is restarted: node %s does not run; see %s"
              .formatted(node.nodeId(), process.getLogFile()));
    }
  }

  private static @Nullable String describeUnreadiness(
      NodeDefinition node, long workerCount, int maxDegradedPercent) {
    NodeHealth health = NodeHealth.fetchHealth(node).orElse(null);
    if (health == null) {
      return node.nodeId() + " does not answer";
    } else if (!health.isReady()) {
      return "%s is not ready (fill_percent=%d)".formatted(node.nodeId(), health.getFillPercent());
    } else if (health.getDegradedPercent() > maxDegradedPercent) {
      return "%s has over max_degraded_percent=%d of slow or failed queries"
          .formatted(node.nodeId(), maxDegradedPercent);
    }
    return node.role().isCoordinator() && !health.hasWorkers(workerCount)
        ? node.nodeId() + " lacks workers"
        : null;
  }

  private static String summarizeTexts(List<String> texts) {
    int namedCount = Math.min(texts.size(), MAX_NAMED_NODE_COUNT);
    return String.join(", ", texts.subList(0, namedCount))
        + (namedCount < texts.size() ? " and %d more".formatted(texts.size() - namedCount) : "");
  }
}
