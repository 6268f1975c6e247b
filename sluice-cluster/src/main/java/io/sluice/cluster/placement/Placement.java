package io.sluice.cluster.placement;

import io.sluice.cluster.membership.Member;
import io.sluice.execution.exchange.HashShares;
import io.sluice.execution.exchange.ScanPlacement;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.storage.catalog.Split;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where one attempt runs.
 *
 * @param shares the first one's worker runs the stages that have one partition
 * @param scans by scan id; empty for a single instance
 * @param partitionCount the partitions of each parallel stage
 * @param maxReaderCount the partitions of a worker that may read one scan
 * @param isInteractive whether the attempt counts in its workers' load
 */
public record Placement(
    PlanVariant variant,
    List<Share> shares,
    List<ScanPlacement> scans,
    int partitionCount,
    int maxReaderCount,
    boolean isInteractive) {

  private static final long BASE_BYTES = 256 << 10;
  private static final long STAGE_BYTES = 32 << 10;
  private static final long INSTANCE_BYTES = 2 << 10;
  private static final long BASE_ROW_COUNT = 1 << 19;
  private static final long BYTES_PER_ROW = 2;
  private static final long MAX_STATE_BYTES_PER_PARTITION = 4 << 20;
  private static final int STATE_POOL_DIVISOR = 20;
  private static final int MINIMUM_POOL_DIVISOR = 6;
  private static final int MINIMUM_GROWTH_FACTOR = 8;

  /** The limits of rows and CPU time that classify a query apply to each this many workers. */
  static final int REFERENCE_WORKER_COUNT = 4;

  /** Two minimums of this share of the pool leave no room for a third heavy query. */
  private static final double EXCLUSIVE_POOL_SHARE = 0.45;

  /**
   * One worker's part.
   *
   * @param splits by scan id
   */
  public record Share(Member worker, List<List<Split>> splits, long estimatedRowCount) {}

  /** Returns how hash exchanges divide their keys among the workers, by their present speed. */
  public HashShares computeHashShares() {
    return HashShares.createForSlowdowns(
        shares.stream().mapToDouble(share -> share.worker().getSlowdown().getFactor()).toArray());
  }

  /**
   * Returns whether each worker prioritizes the attempt by its own CPU time alone. A light attempt
   * on many workers waits for the slowest of them, and at a background level one of them nearly
   * always has other work.
   */
  public boolean usesLocalPriority(long totalCpuNanos) {
    return isInteractive && isWideAndLight(totalCpuNanos, shares.size());
  }

  /**
   * Returns the part of {@code totalCpuNanos} that classifies the attempt. A query that takes each
   * of 100 workers 50 ms burdens them no more than the same on four.
   */
  public long scaleCpuNanos(long totalCpuNanos) {
    return scaleCpuNanos(totalCpuNanos, shares.size());
  }

  private static long scaleCpuNanos(long totalCpuNanos, int workerCount) {
    return isWide(workerCount)
        ? totalCpuNanos / workerCount * REFERENCE_WORKER_COUNT
        : totalCpuNanos;
  }

  /**
   * Returns the CPU time that sets an interactive attempt's priority on a worker with a mean share.
   */
  public static long computePriorityNanos(long totalCpuNanos, int workerCount) {
    return isWideAndLight(totalCpuNanos, workerCount)
        ? totalCpuNanos / workerCount
        : scaleCpuNanos(totalCpuNanos, workerCount);
  }

  private static boolean isWideAndLight(long totalCpuNanos, int workerCount) {
    return isWide(workerCount)
        && scaleCpuNanos(totalCpuNanos, workerCount) < PriorityLevels.MAX_LIGHT_CPU_NANOS;
  }

  /** Returns whether an attempt on {@code workerCount} workers is classified by their shares. */
  public static boolean isWide(int workerCount) {
    return workerCount > REFERENCE_WORKER_COUNT;
  }

  /**
   * Returns this placement with a quarter of the partitions for each attempt that lacked memory,
   * and at least one for each worker. Every instance needs buffers that it cannot spill.
   */
  public Placement reducePartitions(int memoryFailureCount) {
    int reducedCount = Math.max(partitionCount >> (2 * memoryFailureCount), shares.size());
    return reducedCount >= partitionCount
        ? this
        : new Placement(variant, shares, scans, reducedCount, maxReaderCount, isInteractive);
  }

  /** Returns the estimated rows of all shares. */
  public long countRows() {
    long rowCount = 0;
    for (Share share : shares) {
      rowCount += share.estimatedRowCount;
    }
    return rowCount;
  }

  /** Returns whether the minimum on any worker includes operator state. */
  public boolean scansManyRows() {
    for (Share share : shares) {
      if (share.estimatedRowCount > BASE_ROW_COUNT) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the memory with which a worker admits its share: fixed buffers, and some operator state
   * if it scans many rows. The attempt may grow beyond it, and spills if it cannot.
   *
   * @param failureCount the attempts that have run out of memory. Each raises the minimum, up to a
   *     sixth of the pool, and then to a size that excludes other heavy queries
   */
  public long computeMinimumBytes(int workerIndex, int failureCount) {
    Share share = shares.get(workerIndex);
    long poolBytes = share.worker.getDescription().poolBytes();
    int localPartitionCount = Math.ceilDiv(partitionCount, shares.size());
    long fixedBytes =
        BASE_BYTES
            + STAGE_BYTES * variant.stages().size()
            + INSTANCE_BYTES * variant.countInstances(localPartitionCount);
    long maxStateBytes =
        Math.min(
            MAX_STATE_BYTES_PER_PARTITION * localPartitionCount, poolBytes / STATE_POOL_DIVISOR);
    long stateBytes =
        Math.min(
            BYTES_PER_ROW * Math.max(0, share.estimatedRowCount - BASE_ROW_COUNT), maxStateBytes);
    long sharedLimitBytes = computeMaxSharedMinimum(workerIndex);
    long minimumBytes = Math.min(fixedBytes + stateBytes, sharedLimitBytes);
    for (int failure = 0; failure < failureCount; failure++) {
      if (minimumBytes == sharedLimitBytes) {
        return (long) ((double) poolBytes * EXCLUSIVE_POOL_SHARE);
      }
      minimumBytes = Math.min(minimumBytes * MINIMUM_GROWTH_FACTOR, sharedLimitBytes);
    }
    return minimumBytes;
  }

  /** Returns the largest minimum, except for that of a query's last retry. */
  public long computeMaxSharedMinimum(int workerIndex) {
    return shares.get(workerIndex).worker.getDescription().poolBytes() / MINIMUM_POOL_DIVISOR;
  }

  /** Returns whether one more failure raises a minimum that is still below {@code limitBytes}. */
  public boolean canRaiseMinimum(int failureCount, long limitBytes) {
    return IntStream.range(0, shares.size())
        .anyMatch(index ->
            computeMinimumBytes(index, failureCount)
                < Math.min(limitBytes, computeMinimumBytes(index, failureCount + 1)));
  }
}
