package io.sluice.bench.command;

import io.sluice.bench.client.QueryClient;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Future;

/** The maxima of a local cluster's resource use while some queries run. */
final class MemorySampler {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);

  private final List<NodeProcess> nodes;
  private final QueryClient client;
  private final long startNanos = System.nanoTime();
  private double maxQueryBytes;
  private double maxSpillBytes;
  private long maxRunningCount;

  MemorySampler(List<NodeProcess> nodes, QueryClient client) {
    this.nodes = nodes;
    this.client = client;
  }

  void sampleUntilDone(Future<?> work) throws IOException, SQLException, InterruptedException {
    while (!work.isDone()) {
      for (NodeProcess node : nodes) {
        maxQueryBytes = Math.max(maxQueryBytes, readMetric(node, "sluice_query_memory_bytes"));
        maxSpillBytes = Math.max(maxSpillBytes, readMetric(node, "sluice_spill_bytes"));
      }
      maxRunningCount = Math.max(maxRunningCount, countRunningQueries());
      Thread.sleep(SAMPLE_INTERVAL);
    }
  }

  long getMaxRunningCount() {
    return maxRunningCount;
  }

  String describeMaxima() {
    return String.format(
        Locale.ROOT,
        "%6.1f s; %d running at once; on one node %3.0f MB of query memory, %4.0f MB spilled",
        (System.nanoTime() - startNanos) / 1e9,
        maxRunningCount,
        maxQueryBytes / (1 << 20),
        maxSpillBytes / (1 << 20));
  }

  static double readMetric(NodeProcess node, String name) throws IOException {
    return LocalClusterOptions.sumMetrics(node, Set.of(name));
  }

  private long countRunningQueries() throws SQLException {
    return client
        .executeQuery(
            "SELECT 1 FROM system.queries WHERE state = 'running' AND scanned_row_count > 0"
                + " AND sql NOT LIKE '%system.queries%'",
            0)
        .rowCount();
  }
}
