package io.sluice.cluster.placement;

import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import java.util.List;

/**
 * Chooses the plan form, the workers and the partition count of each attempt. Thread-safe.
 *
 * <p>One instance on one worker is the cheapest way to run a query, so parallelism is only for
 * queries that read many rows, and for interactive ones only while threads are free. The cost of
 * placing a single-worker query does not depend on the number of workers.
 */
public final class QueryPlacer {
  /** A query that would fill at most this many partitions always runs as one instance. */
  private static final int SINGLE_INSTANCE_PARTITIONS = 4;

  /**
   * A partition of one tenant's query has this many times the rows. A single instance groups and
   * joins on that tenant's dictionary codes, which an exchange discards, so it takes several times
   * less CPU (journal/hash-aggregation.md).
   */
  private static final int TENANT_PARTITION_FACTOR = 8;

  /** A query for one tenant that would fill at most this many partitions is interactive. */
  private static final int INTERACTIVE_PARTITIONS = 16;

  /** Bounds the peers of a worker, unless {@code sluice.partition_count} asks for more. */
  private static final int MAX_WORKER_COUNT = 256;

  private static final int MAX_PARTITION_COUNT = 1024;

  /** A key gets this many times the owners that its share of the work would fill. */
  private static final double OWNER_SLACK = 2;

  /**
   * A key that makes up less than this part of one worker's work stays on its first owner. Moving
   * it would hardly balance the load, and the other worker would have to decode its data first.
   */
  private static final double MIN_REPLICATED_LOAD = 0.05;

  /** The owners beyond the first two whose load is compared, for each query. */
  private static final int SAMPLED_OWNER_COUNT = 3;

  private final long rowsPerPartition;
  private final KeyLoad keyLoad = new KeyLoad();

  public QueryPlacer(long rowsPerPartition) {
    this.rowsPerPartition = rowsPerPartition;
  }

  /**
   * Places one attempt. The view must have a worker.
   *
   * @param forcedPartitionCount the value of {@code sluice.partition_count}
   * @param randomBits decides among equally good choices
   */
  public Placement placeQuery(
      PrunedQuery query, int forcedPartitionCount, ClusterView view, long randomBits) {
    PlanForm distributedForm = query.statement().getDistributedForm();
    long fullPartitionCount =
        Math.ceilDiv(
            query.estimatedRowCount(),
            rowsPerPartition * (query.tenant() == null ? 1 : TENANT_PARTITION_FACTOR));
    boolean isInteractive =
        fullPartitionCount
            <= (query.tenant() == null ? SINGLE_INSTANCE_PARTITIONS : INTERACTIVE_PARTITIONS);
    WorkerRing ring = view.connectedWorkers();
    if (distributedForm.parallelStageCount() == 0) {
      return placeSingleInstance(query, view, randomBits);
    }
    if (forcedPartitionCount > 0) {
      int workerCount = Math.min(forcedPartitionCount, ring.getWorkerCount());
      return spreadQuery(
          query, ring, workerCount, forcedPartitionCount, false, isInteractive, randomBits);
    }
    if (fullPartitionCount <= SINGLE_INSTANCE_PARTITIONS || ring.getThreadCount() == 1) {
      return placeSingleInstance(query, view, randomBits);
    }
    Member owner = ring.getWorker(ring.findOwners(getKey(query, randomBits)).firstIndex());
    if (isInteractive && !owner.hasFreeThread()) {
      return placeSingleInstance(query, view, randomBits);
    }
    int threadCount = ring.getThreadCount() / ring.getWorkerCount();
    // A tenant's rows are cached on its owner, and those of all tenants on all workers.
    long fullWorkerCount =
        query.tenant() == null ? fullPartitionCount : Math.ceilDiv(fullPartitionCount, threadCount);
    int workerCount =
        (int) Math.min(fullWorkerCount, Math.min(ring.getWorkerCount(), MAX_WORKER_COUNT));
    int maxLocalCount = Math.min(threadCount, MAX_PARTITION_COUNT / workerCount);
    int localCount = (int) Math.min(Math.ceilDiv(fullPartitionCount, workerCount), maxLocalCount);
    return spreadQuery(
        query,
        ring,
        workerCount,
        workerCount * localCount,
        workerCount == 1,
        isInteractive,
        randomBits);
  }

  /** Places the single-stage form on one worker. The view must have a worker. */
  public Placement placeSingleInstance(PrunedQuery query, ClusterView view, long randomBits) {
    Member worker = chooseOwner(query, view.workers(), randomBits);
    return new Placement(
        query.statement().getSingleStageForm(),
        List.of(new Placement.Share(worker, query.splits(), query.estimatedRowCount())),
        1,
        true);
  }

  /**
   * Returns the least loaded owner of a hot key whose first owner is busy, else the first owner.
   */
  private Member chooseOwner(PrunedQuery query, WorkerRing ring, long randomBits) {
    int workerCount = ring.getWorkerCount();
    if (workerCount == 1) {
      return ring.getWorker(0);
    }
    if (query.anchorSplit() == null) {
      return ring.getWorker(Math.floorMod(randomBits, workerCount));
    }
    long key = getKey(query, randomBits);
    double share = keyLoad.recordWork(key, Placement.ATTEMPT_COST_ROWS + query.estimatedRowCount());
    WorkerRing.Owners owners = ring.findOwners(key);
    Member chosen = ring.getWorker(owners.firstIndex());
    if (chosen.hasFreeThread() || share * workerCount < MIN_REPLICATED_LOAD) {
      return chosen;
    }
    chosen = chooseLessLoaded(chosen, ring.getWorker(owners.secondIndex()));
    int successorCount = Math.min(workerCount - 1, (int) (OWNER_SLACK * share * workerCount));
    for (int sample = 0; sample < Math.min(successorCount, SAMPLED_OWNER_COUNT); sample++) {
      int offset = 1 + Math.floorMod(randomBits + sample, successorCount);
      chosen = chooseLessLoaded(chosen, ring.getWorker(owners.firstIndex() + offset));
    }
    return chosen;
  }

  private static Member chooseLessLoaded(Member preferred, Member other) {
    return other.getWorkPerThread() < preferred.getWorkPerThread() ? other : preferred;
  }

  private static Placement spreadQuery(
      PrunedQuery query,
      WorkerRing ring,
      int workerCount,
      int partitionCount,
      boolean sharesTables,
      boolean isInteractive,
      long randomBits) {
    // With all workers, the start only decides which of them runs the final stage.
    int startIndex =
        workerCount == ring.getWorkerCount()
            ? Math.floorMod(randomBits, workerCount)
            : ring.findOwners(getKey(query, randomBits)).firstIndex();
    PlanForm form =
        sharesTables
            ? query.statement().getSingleWorkerForm()
            : query.statement().getDistributedForm();
    SplitAssigner assigner = new SplitAssigner(ring, startIndex, workerCount);
    for (int scanId = 0; scanId < query.splits().size(); scanId++) {
      assigner.assignScan(query.splits().get(scanId), form.parallelScanIds().get(scanId));
    }
    return new Placement(form, assigner.listShares(), partitionCount, isInteractive);
  }

  private static long getKey(PrunedQuery query, long randomBits) {
    return query.anchorSplit() == null ? randomBits : query.anchorSplit().placementKey();
  }
}
