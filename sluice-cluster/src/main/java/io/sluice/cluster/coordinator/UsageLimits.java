package io.sluice.cluster.coordinator;

import io.sluice.cluster.config.QueryLimits;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * Checks one attempt's usage against a query's limits. Work that a fault has lost does not count.
 */
final class UsageLimits {
  private UsageLimits() {}

  /** Returns the error for the first of {@code limits} that the usage exceeds, or null. */
  static @Nullable QueryException findViolation(
      QueryLimits limits, long scannedRowCount, long cpuNanos) {
    if (scannedRowCount > limits.maxScannedRowCount()) {
      return createError("max_query_scanned_rows", limits.maxScannedRowCount(), scannedRowCount);
    } else if (limits.maxCpuNanos() != QueryLimits.NO_LIMIT && cpuNanos > limits.maxCpuNanos()) {
      return createError(
          "max_query_cpu_millis", limits.maxCpuNanos() / 1_000_000, cpuNanos / 1_000_000);
    }
    return null;
  }

  private static QueryException createError(String limitName, long limit, long value) {
    return new QueryException(
        SqlState.CONFIGURATION_LIMIT_EXCEEDED,
        "query exceeds %s=%d: used=%d".formatted(limitName, limit, value));
  }
}
