package io.sluice.cluster.placement;

import io.sluice.cluster.balance.TenantTraffic;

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

  private volatile double weight = 1;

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

  /** Returns how many ordinary rows cost as much as {@code rowCount} rows of the statement. */
  long scaleRowCount(long rowCount) {
    return Math.round((double) rowCount * weight);
  }
}
