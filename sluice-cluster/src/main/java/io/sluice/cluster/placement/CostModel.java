package io.sluice.cluster.placement;

import io.sluice.cluster.balance.TenantTraffic;
import io.sluice.cluster.protocol.CostClass;
import io.sluice.runtime.scheduler.PriorityLevels;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Predicts the CPU time of one statement shape from its earlier executions. Thread-safe; of two
 * concurrent samples, one may be lost.
 *
 * <p>An interactive attempt starts no lower than the medium class and the first background level,
 * because a wrong prediction would queue it behind heavy queries.
 */
public final class CostModel {
  /** A scan takes at least about this long for each row. */
  private static final long MIN_NANOS_PER_ROW = 2;

  /** The prediction falls at once, and one sample raises it by this factor at most. */
  private static final double MAX_GROWTH_FACTOR = 2;

  /** Work is counted in rows of this cost. */
  private static final double ORDINARY_NANOS_PER_ROW = 5;

  /**
   * An attempt with at least this many rows, or this much work, replaces half of {@link
   * #workPerRow}.
   */
  private static final double FULL_SAMPLE_ROW_COUNT = 10_000_000;

  private static final int MAX_HEAVY_TENANT_COUNT = 64;

  private static final double UNKNOWN = Double.POSITIVE_INFINITY;

  /** Of the attempts that were not interactive. */
  private volatile double nanosPerRow = UNKNOWN;

  private volatile double workPerRow = 1;

  /**
   * Only attempts of fewer rows can be light. Row counts do not bound the work of a join, so a
   * completion raises it to at most twice its own rows. It never falls, because one tenant's
   * parameters say nothing about others.
   */
  private volatile long lightRowCountLimit;

  /**
   * A tenant's attempts of this many rows are not short, since a running one of twice as many is
   * heavy. That may be due to its parameters, so it says nothing about other tenants.
   */
  private final Map<String, Long> heavyRowCounts = new ConcurrentHashMap<>();

  private final UsageHistory usageHistory = new UsageHistory();

  public UsageHistory getUsageHistory() {
    return usageHistory;
  }

  /** Returns the CPU time of an attempt, summed over its workers. */
  public long predictTotalCpuNanos(Placement placement) {
    if (placement.isInteractive()) {
      return predictInteractiveCpuNanos(placement.countRows());
    }
    long predictedNanos = predictCpuNanos(placement);
    return nanosPerRow == UNKNOWN
        ? Math.max(predictedNanos, PriorityLevels.BACKGROUND_CPU_NANOS)
        : predictedNanos;
  }

  /** Records that an attempt has turned out to be heavy, long before it completes. */
  public void recordHeavyAttempt(String tenant, Placement placement) {
    if (heavyRowCounts.size() >= MAX_HEAVY_TENANT_COUNT) {
      heavyRowCounts.clear();
    }
    heavyRowCounts.merge(tenant, placement.countRows() / 2, Math::min);
  }

  /**
   * Records that an attempt with {@code placement} has completed.
   *
   * @param firstWorkerCpuNanos exact, whereas the other workers have yet to report their final
   *     usage
   * @param cpuNanos reported by all workers so far
   * @param firstWorkerRowCount the rows that the first worker has scanned
   */
  public void recordCompletion(
      String tenant,
      Placement placement,
      long firstWorkerCpuNanos,
      long cpuNanos,
      long firstWorkerRowCount) {
    long scaledNanos = placement.scaleCpuNanos(cpuNanos);
    if (isKnownAsHeavy(tenant, placement)
        && CostClass.SHORT.raiseToCover(scaledNanos) == CostClass.SHORT) {
      heavyRowCounts.remove(tenant);
    }
    double lightShare = (double) PriorityLevels.MAX_LIGHT_CPU_NANOS / (double) scaledNanos;
    // A small tenant in the row group of large ones has their estimate, and proves nothing for
    // them.
    double scannedShare =
        Math.min(
            1,
            (2.0 * firstWorkerRowCount + 1)
                / (placement.shares().getFirst().estimatedRowCount() + 1.0));
    long lightRowCount =
        (long) (Math.min(2, lightShare) * scannedShare * (double) placement.countRows());
    lightRowCountLimit = Math.max(lightRowCountLimit, lightRowCount + 1);
    double firstRowCount = countSharedRows(placement, 0);
    double work =
        Math.min(
            MAX_GROWTH_FACTOR * workPerRow,
            (double) firstWorkerCpuNanos / ORDINARY_NANOS_PER_ROW / firstRowCount);
    double previousWork = workPerRow;
    double sampleSize =
        Math.max(
            (double) placement.countRows(),
            Math.max(
                previousWork * firstRowCount,
                (double) firstWorkerCpuNanos / ORDINARY_NANOS_PER_ROW));
    double weight = Math.min(1, sampleSize / FULL_SAMPLE_ROW_COUNT) / 2;
    workPerRow = previousWork + weight * (work - previousWork);
    if (!placement.isInteractive()) {
      double previous = nanosPerRow;
      double sample =
          Math.max(1.0, (double) cpuNanos) / (double) Math.max(1, placement.countRows());
      nanosPerRow = Math.min(sample, previous * MAX_GROWTH_FACTOR);
    }
  }

  /** Returns the cost of each worker's share, in ordinary rows. */
  public long[] predictWork(Placement placement) {
    long[] work = new long[placement.shares().size()];
    Arrays.setAll(work, index -> (long) (workPerRow * countSharedRows(placement, index)));
    return work;
  }

  /** Returns the priority level at which an interactive attempt of {@code rowCount} rows ends. */
  public int predictLevel(long rowCount, int workerCount) {
    return PriorityLevels.computeLevel(
        Placement.computePriorityNanos(predictInteractiveCpuNanos(rowCount), workerCount));
  }

  /** Returns the cost of one of the statement's rows, in ordinary rows. */
  double getWorkPerRow() {
    return workPerRow;
  }

  public CostClass predictCostClass(String tenant, Placement placement) {
    boolean isShort = startsInForeground(placement) && !isKnownAsHeavy(tenant, placement);
    return (isShort ? CostClass.SHORT : CostClass.MEDIUM)
        .raiseToCover(placement.scaleCpuNanos(predictCpuNanos(placement)));
  }

  /**
   * Returns the CPU time at whose priority an attempt starts. It would reach that anyway, but would
   * compete with lighter ones until then, and then wait with its state half built. Without a
   * sample, one that is not interactive starts at the first background level: behind the light
   * queries, and ahead of those that have really run long.
   */
  public long computeInitialCpuNanos(Placement placement) {
    if (placement.isInteractive()) {
      return Math.min(predictPriorityCpuNanos(placement), PriorityLevels.BACKGROUND_CPU_NANOS);
    }
    if (nanosPerRow == UNKNOWN) {
      return PriorityLevels.BACKGROUND_CPU_NANOS;
    }
    long predictedNanos = placement.scaleCpuNanos(predictCpuNanos(placement));
    return predictedNanos < PriorityLevels.HEAVY_CPU_NANOS
        ? predictedNanos / 2
        : Math.max(predictedNanos / 2, PriorityLevels.HEAVY_CPU_NANOS);
  }

  /** Returns whether an attempt is interactive, and predicted to take under a core-second. */
  public boolean predictsLightAttempt(String tenant, Placement placement) {
    long rowCount = placement.countRows();
    return placement.isInteractive()
        && rowCount < lightRowCountLimit
        && !isKnownAsHeavy(tenant, placement)
        && placement.scaleCpuNanos(predictInteractiveCpuNanos(rowCount))
            < PriorityLevels.MAX_LIGHT_CPU_NANOS;
  }

  private boolean isKnownAsHeavy(String tenant, Placement placement) {
    return placement.countRows() >= heavyRowCounts.getOrDefault(tenant, Long.MAX_VALUE);
  }

  private boolean startsInForeground(Placement placement) {
    return placement.isInteractive()
        && predictPriorityCpuNanos(placement) < PriorityLevels.BACKGROUND_CPU_NANOS;
  }

  /** Returns the CPU time that will count toward the priority of an interactive attempt. */
  private long predictPriorityCpuNanos(Placement placement) {
    return Placement.computePriorityNanos(
        predictInteractiveCpuNanos(placement.countRows()), placement.shares().size());
  }

  private long predictInteractiveCpuNanos(long rowCount) {
    double work = workPerRow * (double) (TenantTraffic.ATTEMPT_COST_ROWS + rowCount);
    return (long) (work * ORDINARY_NANOS_PER_ROW);
  }

  private long predictCpuNanos(Placement placement) {
    double learned = nanosPerRow;
    double rate = placement.isInteractive() || learned == UNKNOWN ? MIN_NANOS_PER_ROW : learned;
    return (long) (rate * (double) placement.countRows());
  }

  /** Half of the work is taken to follow a worker's splits, and half to follow its partitions. */
  private static double countSharedRows(Placement placement, int workerIndex) {
    double meanRowCount = (double) placement.countRows() / placement.shares().size();
    double ownRowCount = (double) placement.shares().get(workerIndex).estimatedRowCount();
    return TenantTraffic.ATTEMPT_COST_ROWS + (ownRowCount + meanRowCount) / 2;
  }
}
