package io.sluice.bench.production;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Cumulative counters of a cluster and its cores, or their growth in an interval. */
public record ResourceUsage(
    double seconds,
    double stealSeconds,
    double cpuSeconds,
    double sourceBytes,
    double diskReadBytes,
    double diskTierBytes) {

  /** Reads the counters. Without a {@code cluster}, its counters are zero. */
  public static ResourceUsage readCounters(@Nullable ReleaseCluster cluster, CoreRange cores)
      throws IOException {
    double seconds = System.nanoTime() / 1e9;
    double stealSeconds = cores.readStealSeconds();
    return cluster == null
        ? new ResourceUsage(seconds, stealSeconds, 0, 0, 0, 0)
        : new ResourceUsage(
            seconds,
            stealSeconds,
            cluster.sumMetric("process_cpu_seconds_total"),
            cluster.sumMetric("sluice_storage_read_bytes_total"),
            cluster.sumMetric("sluice_disk_cache_read_bytes_total"),
            cluster.sumMetric("sluice_disk_cache_bytes"));
  }

  public ResourceUsage subtractUsage(ResourceUsage start) {
    return new ResourceUsage(
        seconds - start.seconds,
        stealSeconds - start.stealSeconds,
        cpuSeconds - start.cpuSeconds,
        sourceBytes - start.sourceBytes,
        diskReadBytes - start.diskReadBytes,
        diskTierBytes - start.diskTierBytes);
  }
}
