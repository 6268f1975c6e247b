package io.sluice.cluster.placement;

import io.sluice.cluster.protocol.CostClass;
import io.sluice.runtime.scheduler.PriorityLevels;

/**
 * Predicts the CPU time of one statement shape from its earlier executions. Thread-safe; of two
 * concurrent samples, one may be lost.
 *
 * <p>An interactive attempt is always assumed to be cheap, because a wrong prediction would queue
 * it behind heavy queries.
 */
public final class CostModel {
  /** A scan takes at least about this long for each row. */
  private static final long MIN_NANOS_PER_ROW = 2;

  /** The prediction falls at once, and one sample raises it by this factor at most. */
  private static final double MAX_GROWTH_FACTOR = 2;

  private static final double UNKNOWN = Double.POSITIVE_INFINITY;

  private final RowCost rowCost = new RowCost();

  /** Of the attempts that were not interactive. */
  private volatile double nanosPerRow = UNKNOWN;

  /**
   * Records that an attempt with {@code placement} has completed.
   *
   * @param firstWorkerCpuNanos exact, whereas the other workers have yet to report their final
   *     usage
   * @param cpuNanos reported by all workers so far
   */
  public void recordCompletion(Placement placement, long firstWorkerCpuNanos, long cpuNanos) {
    rowCost.recordAttempt(placement.shares().getFirst().estimatedRowCount(), firstWorkerCpuNanos);
    if (!placement.isInteractive()) {
      double previous = nanosPerRow;
      double sample = Math.max(1.0, (double) cpuNanos) / (double) Math.max(1, countRows(placement));
      nanosPerRow = Math.min(sample, previous * MAX_GROWTH_FACTOR);
    }
  }

  public CostClass predictCostClass(Placement placement) {
    return (placement.isInteractive() ? CostClass.SHORT : CostClass.MEDIUM)
        .raiseToCover(predictCpuNanos(placement));
  }

  /**
   * Returns the CPU time at whose priority an attempt starts. A heavy query would reach it anyway,
   * but would compete with lighter ones until then. Without a sample, the bound keeps a scan that
   * ends early ahead of the queries that have really run long.
   */
  public long computeInitialCpuNanos(Placement placement) {
    if (placement.isInteractive()) {
      return 0;
    }
    return nanosPerRow == UNKNOWN
        ? Math.min(predictCpuNanos(placement), PriorityLevels.BACKGROUND_CPU_NANOS)
        : predictCpuNanos(placement) / 2;
  }

  RowCost getRowCost() {
    return rowCost;
  }

  private long predictCpuNanos(Placement placement) {
    double learned = nanosPerRow;
    double rate = placement.isInteractive() || learned == UNKNOWN ? MIN_NANOS_PER_ROW : learned;
    return (long) (rate * (double) countRows(placement));
  }

  private static long countRows(Placement placement) {
    long rowCount = 0;
    for (Placement.Share share : placement.shares()) {
      rowCount += share.estimatedRowCount();
    }
    return rowCount;
  }
}
