package io.sluice.bench.resilience;

import io.sluice.bench.fault.NamespaceCluster;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Sums the bytes that workers have read from source files, also across their restarts. */
final class SourceReadCounter implements AutoCloseable {
  private static final Set<String> METRIC_NAMES = Set.of("sluice_storage_read_bytes_total");
  private static final int SAMPLE_INTERVAL_SECONDS = 3;

  private final NamespaceCluster cluster;
  private final Map<Long, Double> bytesByPid = new HashMap<>();
  private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();

  SourceReadCounter(NamespaceCluster cluster) {
    this.cluster = cluster;
    var _ =
        sampler.scheduleWithFixedDelay(
            this::fetchBytes, 0, SAMPLE_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  synchronized double fetchBytes() {
    for (NodeProcess node : cluster.getNodes()) {
      if (node.getDefinition().role().isWorker()) {
        try {
          // A process that starts during the request has not read anything yet.
          long pid = node.readPid();
          bytesByPid.merge(pid, cluster.getApi(node).sumMetrics(METRIC_NAMES), Math::max);
        } catch (IOException _) {
          // The worker is down, and counts with its latest sample.
        }
      }
    }
    return bytesByPid.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  @Override
  public void close() {
    sampler.close();
  }
}
