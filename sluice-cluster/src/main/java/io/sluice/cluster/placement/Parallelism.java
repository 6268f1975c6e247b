package io.sluice.cluster.placement;

import io.sluice.cluster.membership.WorkerRing;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.sql.stage.Topology;
import io.sluice.storage.catalog.Split;

/**
 * How many workers and partitions one attempt gets: those that its rows require and, for lower
 * latency, some that are idle.
 *
 * @param forcedPartitionCount the value of {@code sluice.partition_count}
 * @param ownerCount the workers that own the query's shards, or 1 if it reads none
 */
record Parallelism(
    PrunedQuery query,
    int forcedPartitionCount,
    long rowsPerPartition,
    WorkerRing ring,
    int ownerCount) {
  /** A query that would fill at most this many partitions requires only one instance. */
  private static final int SINGLE_INSTANCE_PARTITIONS = 4;

  /** While threads are free, an interactive query gets up to this many times the partitions. */
  private static final int IDLE_PARTITION_FACTOR = 4;

  /**
   * A required partition of one tenant's query has this many times the rows. Each reader of a
   * tenant sees most of its groups, so further ones add CPU time (journal/elastic-parallelism.md).
   */
  private static final int TENANT_PARTITION_FACTOR = 8;

  /**
   * A query for one tenant that would fill at most this many partitions for each four owners is
   * interactive.
   */
  private static final int INTERACTIVE_TENANT_PARTITIONS = 16;

  /** An idle worker must get at least this many partitions, and one for each of its threads. */
  private static final int MIN_IDLE_WORKER_PARTITIONS = 4;

  /** Bounds the peers of a worker. */
  private static final int MAX_WORKER_COUNT = 256;

  /**
   * A forced partition count takes at least this many workers, and more only for its rows: an
   * exchange among W workers has W * W streams, whatever its partitions (journal/placement.md).
   */
  private static final int MIN_FORCED_WORKER_COUNT = 8;

  /** Returns whether the attempt is one instance, whatever the load. */
  boolean isSerial() {
    boolean isSmall =
        countFullPartitions() <= SINGLE_INSTANCE_PARTITIONS
            && estimateWeightedRowCount() <= rowsPerPartition;
    return (forcedPartitionCount == 0 && (isSmall || ring.getThreadCount() == 1))
        || query.statement().selectVariant(Topology.createParallel(1, 1)).parallelStageCount() == 0;
  }

  boolean isInteractive() {
    int referenceCount = Placement.REFERENCE_WORKER_COUNT;
    return countFullPartitions()
        <= (hasTenant()
            ? INTERACTIVE_TENANT_PARTITIONS * Math.max(ownerCount, referenceCount) / referenceCount
            : SINGLE_INSTANCE_PARTITIONS);
  }

  /** Returns the priority level at which the attempt is expected to end on each worker. */
  int predictLevel() {
    return isInteractive()
        ? query.statement().getCostModel().predictLevel(query.estimatedRowCount(), ownerCount)
        : PriorityLevels.LOWEST;
  }

  /** A tenant's rows are cached on its owner, and those of all tenants on all workers. */
  int countRequiredScanWorkers() {
    return hasTenant()
        ? Math.clamp(
            Math.ceilDiv(countFullPartitions(), getThreadsPerWorker()),
            1,
            getMaxTenantWorkerCount())
        : Math.clamp(countFullPartitions(), getMinWorkerCount(), getMaxWorkerCount());
  }

  /** Chooses how many workers, from {@code startIndex} on, run the attempt and its scans. */
  Topology chooseTopology(int startIndex) {
    int scanWorkerCount = countRequiredScanWorkers();
    if (hasTenant()) {
      // Each count divides the splits in another way, so few counts keep the caches effective.
      scanWorkerCount *=
          Math.max(
              1, Integer.highestOneBit(countEligibleIdleWorkers(startIndex) / scanWorkerCount));
    }
    return Topology.createParallel(Math.max(scanWorkerCount, getMinWorkerCount()), scanWorkerCount);
  }

  int choosePartitionCount(int startIndex, int workerCount) {
    return forcedPartitionCount > 0
        ? forcedPartitionCount
        : workerCount * chooseThreadCount(startIndex, workerCount);
  }

  /**
   * Returns how many partitions of a worker may share the morsels of a scan. Forced partitions give
   * a tenant no further readers, each of which would repeat most of its groups.
   */
  int chooseMaxReaderCount(int startIndex, int scanWorkerCount) {
    return forcedPartitionCount > 0 && hasTenant() && isInteractive()
        ? chooseThreadCount(startIndex, scanWorkerCount)
        : Integer.MAX_VALUE;
  }

  private int chooseThreadCount(int startIndex, int workerCount) {
    long fullCount = countFullPartitions();
    long localCount =
        fullCount <= SINGLE_INSTANCE_PARTITIONS ? 1 : Math.ceilDiv(fullCount, workerCount);
    if (isInteractive() || hasTenant()) {
      long usefulCount =
          IDLE_PARTITION_FACTOR
              * Math.ceilDiv(estimateWeightedRowCount() / workerCount, rowsPerPartition);
      int freeCount = countFreeThreads(startIndex);
      // The last quarter of the threads is left to further queries.
      if (4 * freeCount > getThreadsPerWorker()) {
        localCount = Math.max(localCount, Math.min(usefulCount, freeCount));
      } else if (isInteractive()) {
        // A partition without a free thread adds CPU time and does not reduce latency.
        localCount = Math.min(localCount, freeCount);
      }
    }
    return Math.clamp(localCount, 1, getThreadsPerWorker());
  }

  /**
   * Counts the consecutive workers that have half of their threads free, and would get enough rows.
   */
  private int countEligibleIdleWorkers(int startIndex) {
    long partitionCount =
        Math.min(query.estimatedRowCount(), estimateWeightedRowCount()) / rowsPerPartition;
    long limit =
        Math.min(
            getMaxTenantWorkerCount(),
            partitionCount / Math.max(MIN_IDLE_WORKER_PARTITIONS, getThreadsPerWorker()));
    int count = 0;
    while (count < limit && 2 * countFreeThreads(startIndex + count) >= getThreadsPerWorker()) {
      count++;
    }
    return count;
  }

  private int countFreeThreads(int workerIndex) {
    return ring.getWorker(workerIndex).countFreeThreads(predictLevel());
  }

  private long countFullPartitions() {
    return Math.ceilDiv(
        Math.ceilDiv(query.estimatedRowCount(), rowsPerPartition),
        hasTenant() ? TENANT_PARTITION_FACTOR : 1);
  }

  private long estimateWeightedRowCount() {
    return query.statement().getRowCost().scaleRowCount(query.tenant(), query.estimatedRowCount());
  }

  int getMinWorkerCount() {
    return forcedPartitionCount > 0 ? Math.min(MIN_FORCED_WORKER_COUNT, getMaxWorkerCount()) : 1;
  }

  /** A tenant that is too large to replicate is scanned only where it is cached. */
  private int getMaxTenantWorkerCount() {
    Split anchor = query.anchorSplit();
    return anchor == null
            || query.spansShards()
            || ring.findOwners(anchor.placementKey()).isReplicable()
        ? getMaxWorkerCount()
        : 1;
  }

  int getMaxWorkerCount() {
    int count = Math.min(ring.getWorkerCount(), MAX_WORKER_COUNT);
    return forcedPartitionCount > 0 ? Math.min(forcedPartitionCount, count) : count;
  }

  private int getThreadsPerWorker() {
    return ring.getThreadCount() / ring.getWorkerCount();
  }

  private boolean hasTenant() {
    return query.tenant() != null;
  }
}
