package io.sluice.cluster.placement;

import io.sluice.cluster.protocol.AttemptUsage;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Compares the workers of one completed attempt. They have run the same operators on similar rows,
 * so their CPU time for each row differs mostly by their machines.
 */
public final class SpeedComparison {
  /** The first worker is not compared, because it runs the final stages too. */
  public static final int MIN_WORKER_COUNT = 4;

  /** Below this, the set-up of an attempt hides the cost of its rows. */
  private static final long MIN_MEDIAN_CPU_NANOS = 1_000_000;

  /** A worker whose share of reused rows differs by more has done other work. */
  private static final double MAX_REUSE_DIFFERENCE = 0.1;

  /** With fewer rows than the median divided by this, a worker's time is mostly its set-up. */
  private static final int MAX_ROW_DEFICIT_FACTOR = 8;

  private SpeedComparison() {}

  /** Updates the slowdowns of the workers from their last reports. */
  public static void compareWorkers(Placement placement, List<AttemptUsage> finalUsages) {
    List<AttemptUsage> scanningUsages =
        finalUsages.stream()
            .filter(usage -> usage.workerIndex() > 0 && countRows(usage) > 0)
            .toList();
    double medianReuse = computeMedian(scanningUsages, SpeedComparison::computeReusedShare);
    double minRowCount =
        computeMedian(scanningUsages, usage -> (double) countRows(usage)) / MAX_ROW_DEFICIT_FACTOR;
    List<AttemptUsage> usages =
        scanningUsages.stream()
            .filter(usage -> (double) countRows(usage) >= minRowCount)
            .filter(
                usage -> Math.abs(computeReusedShare(usage) - medianReuse) <= MAX_REUSE_DIFFERENCE)
            .toList();
    long medianNanos = (long) computeMedian(usages, usage -> (double) usage.cpuNanos());
    if (usages.size() < MIN_WORKER_COUNT - 1 || medianNanos < MIN_MEDIAN_CPU_NANOS) {
      return;
    }
    ToDoubleFunction<AttemptUsage> rowNanos =
        usage -> (double) usage.cpuNanos() / (double) countRows(usage);
    double medianRowNanos = computeMedian(usages, rowNanos);
    for (AttemptUsage usage : usages) {
      placement
          .shares()
          .get(usage.workerIndex())
          .worker()
          .getSlowdown()
          .recordCpuFactor(rowNanos.applyAsDouble(usage) / medianRowNanos, medianNanos);
    }
  }

  private static long countRows(AttemptUsage usage) {
    return usage.scannedRowCount() + usage.reusedRowCount();
  }

  private static double computeReusedShare(AttemptUsage usage) {
    return (double) usage.reusedRowCount() / (double) countRows(usage);
  }

  private static double computeMedian(
      List<AttemptUsage> usages, ToDoubleFunction<AttemptUsage> measure) {
    double[] values = usages.stream().mapToDouble(measure).sorted().toArray();
    return values.length == 0 ? 0 : values[values.length / 2];
  }
}
