package io.sluice.cluster.placement;

import io.sluice.cluster.balance.TenantTraffic;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The CPU time that recent executions of a statement took for each estimated row. It covers costly
 * expressions, scans that end early and wrong estimates alike. Thread-safe, and approximate: one of
 * two concurrent updates may be lost.
 */
public final class RowCost {
  /** Rows in this range of costs have the weight 1, so that noise changes few placements. */
  private static final double MIN_ORDINARY_NANOS = 2;

  private static final double MAX_ORDINARY_NANOS = 20;
  private static final double MAX_WEIGHT = 64;

  /** With less CPU time and fewer rows, the fixed cost of an attempt hides that of its rows. */
  private static final long MIN_MEASURED_NANOS = 10_000_000;

  private static final long MIN_MEASURED_ROW_COUNT = 2 * TenantTraffic.ATTEMPT_COST_ROWS;

  /** An estimate that is too low by this factor, for a scan of this many rows, is remembered. */
  private static final double MIN_TENANT_SKEW = 2;

  private static final long MIN_SKEWED_ROW_COUNT = 100_000;
  private static final int MAX_SKEWED_TENANT_COUNT = 64;

  /**
   * By tenant, its scanned rows for each estimated one. Files that mix tenants give all the same
   * estimate.
   */
  private final Map<String, Double> tenantSkews = new ConcurrentHashMap<>(0);

  private volatile double weight = 1;

  /** Records a completed attempt for {@code tenant}, which scanned {@code scannedRowCount} rows. */
  public void recordAttempt(
      @Nullable String tenant, long estimatedRowCount, long scannedRowCount, long cpuNanos) {
    double skew = (double) scannedRowCount / Math.max(1, estimatedRowCount);
    boolean isSkewed =
        tenant != null && skew >= MIN_TENANT_SKEW && scannedRowCount >= MIN_SKEWED_ROW_COUNT;
    if (tenant != null && isSkewed) {
      if (tenantSkews.size() >= MAX_SKEWED_TENANT_COUNT) {
        tenantSkews.clear();
      }
      tenantSkews.put(tenant, skew);
    } else if (tenant != null && skew < MIN_TENANT_SKEW) {
      tenantSkews.remove(tenant);
    }
    recordAttempt(isSkewed ? scannedRowCount : estimatedRowCount, cpuNanos);
  }

  /**
   * Records a completed attempt. One attempt, which may have been cold, at most doubles the weight.
   */
  public void recordAttempt(long estimatedRowCount, long cpuNanos) {
    if (cpuNanos < MIN_MEASURED_NANOS
        && Math.max(estimatedRowCount, scaleRowCount(estimatedRowCount)) < MIN_MEASURED_ROW_COUNT) {
      return;
    }
    double nanos =
        (double) cpuNanos / (double) (estimatedRowCount + TenantTraffic.ATTEMPT_COST_ROWS);
    double measured = nanos / Math.clamp(nanos, MIN_ORDINARY_NANOS, MAX_ORDINARY_NANOS);
    double previous = weight;
    weight = Math.min((previous + measured) / 2, Math.clamp(2 * previous, 1, MAX_WEIGHT));
  }

  /** Like {@link #scaleRowCount(long)}, after correcting the estimate for {@code tenant}. */
  long scaleRowCount(@Nullable String tenant, long rowCount) {
    return scaleRowCount(
        tenant == null
            ? rowCount
            : Math.round((double) rowCount * tenantSkews.getOrDefault(tenant, 1.0)));
  }

  /** Returns how many ordinary rows cost as much as {@code rowCount} rows of the statement. */
  private long scaleRowCount(long rowCount) {
    return Math.round((double) rowCount * weight);
  }
}
