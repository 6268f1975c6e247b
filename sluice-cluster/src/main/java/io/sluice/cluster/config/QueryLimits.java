package io.sluice.cluster.config;

import java.time.Duration;

/**
 * The limits on each query. {@link #NO_LIMIT} disables one.
 *
 * @param queueTimeout the longest that a query waits for admission
 * @param maxCpuNanos summed over all workers and attempts
 * @param maxScannedRowCount summed over the workers of one attempt
 * @param maxMemoryBytes on each worker
 * @param maxSpillBytes on each worker
 */
public record QueryLimits(
    Duration queueTimeout,
    long maxCpuNanos,
    long maxScannedRowCount,
    long maxMemoryBytes,
    long maxSpillBytes) {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  public static final QueryLimits DEFAULT =
      new QueryLimits(Duration.ofMinutes(5), NO_LIMIT, NO_LIMIT, NO_LIMIT, NO_LIMIT);
}
