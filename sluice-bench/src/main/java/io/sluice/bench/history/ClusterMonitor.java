package io.sluice.bench.history;

import io.sluice.bench.client.NodeApi;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Samples the queries of each coordinator, which a comment in their text ties to requests. */
public final class ClusterMonitor implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final Pattern REQUEST_COMMENT = Pattern.compile("/\\* request_id=(\\d+) \\*/");

  private final List<NodeApi> coordinators;
  private final Map<Long, List<QuerySample>> samples = new ConcurrentHashMap<>();
  private final List<Thread> threads = new ArrayList<>();

  /** Starts a thread for each of {@code coordinators}. */
  public ClusterMonitor(List<NodeApi> coordinators) {
    this.coordinators = coordinators;
    for (NodeApi coordinator : coordinators) {
      threads.add(Thread.ofPlatform().daemon().start(() -> sampleRepeatedly(coordinator)));
    }
  }

  /** Returns the number of workers that the first coordinator knows. */
  public long countWorkers() throws IOException {
    return countActiveWorkers(coordinators.getFirst().fetchStatus());
  }

  /**
   * Waits until each coordinator has no query and {@code workerCount} active workers, and no node
   * holds query memory or instances. Returns what is still different after 30 s.
   */
  public List<String> waitForRecovery(long workerCount) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (true) {
      List<String> differences = new ArrayList<>();
      for (NodeApi coordinator : coordinators) {
        collectDifferences(coordinator.fetchStatus(), workerCount, differences);
      }
      if (differences.isEmpty() || System.nanoTime() > deadlineNanos) {
        return differences;
      }
      Thread.sleep(SAMPLE_INTERVAL);
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  static String labelStatement(String sql, long requestId) {
    return "/* request_id=" + requestId + " */ " + sql;
  }

  List<NodeApi> getCoordinators() {
    return coordinators;
  }

  Map<Long, List<QuerySample>> getSamples() {
    return samples;
  }

  @Nullable String findQueryId(long requestId) {
    List<QuerySample> known = samples.getOrDefault(requestId, List.of());
    return known.isEmpty() ? null : known.getFirst().queryId();
  }

  private static void collectDifferences(
      JsonNode status, long workerCount, List<String> differences) {
    if (countActiveWorkers(status) < workerCount || status.path("running_count").asInt() > 0) {
      differences.add(
          "no recovery: node_id=%s has active_worker_count=%d of %d, running_count=%s"
              .formatted(
                  status.path("node_id").asString(),
                  countActiveWorkers(status),
                  workerCount,
                  status.path("running_count")));
    }
    for (JsonNode node : status.path("nodes")) {
      if (node.path("query_memory_bytes").asLong() > 0
          || node.path("live_instance_count").asLong() > 0) {
        differences.add("leak: " + node);
      }
      if (node.path("memory_peak_bytes").asLong() > node.path("memory_limit_bytes").asLong()) {
        differences.add("memory: " + node);
      }
    }
  }

  private static long countActiveWorkers(JsonNode status) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("state").asString().equals("active"))
        .filter(node -> !node.path("role").asString().equals("coordinator"))
        .count();
  }

  private void sampleRepeatedly(NodeApi coordinator) {
    try {
      while (true) {
        Thread.sleep(SAMPLE_INTERVAL);
        try {
          coordinator.fetchStatus().path("queries").forEach(this::addSample);
        } catch (IOException | JacksonException _) {
          // The coordinator has a fault. Its queries show no progress meanwhile.
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void addSample(JsonNode query) {
    Matcher comment = REQUEST_COMMENT.matcher(query.path("sql").asString());
    if (!comment.lookingAt()) {
      return;
    }
    boolean isRunning = query.path("state").asString().equals("running");
    QuerySample sample =
        new QuerySample(
            System.nanoTime(),
            query.path("query_id").asString(),
            query.path("attempt_count").asInt(),
            query.path("cpu_millis").asDouble(),
            isRunning
                ? query.path("worker_ids").valueStream().map(JsonNode::asString).toList()
                : List.of());
    samples
        .computeIfAbsent(Long.parseLong(comment.group(1)), _ -> new CopyOnWriteArrayList<>())
        .add(sample);
  }
}
