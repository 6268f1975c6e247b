package io.sluice.cluster.placement;

import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import io.sluice.storage.catalog.Split;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the plan form, the workers and the partition count of each attempt. Thread-safe.
 *
 * <p>One instance on one worker is the cheapest way to run a query, so parallelism is only for
 * queries that read many rows, and for interactive ones only while threads are free. The cost of
 * placing a single-worker query does not depend on the number of workers.
 */
public final class QueryPlacer {
  /** A query that would fill at most this many partitions runs on one worker. */
  private static final int SINGLE_INSTANCE_PARTITIONS = 4;

  /**
   * While that worker has free threads, such a query over all tenants gets this many times the
   * partitions. A row may cost 1 ns or 1 microsecond (journal/expression-evaluation.md).
   */
  private static final int IDLE_PARTITION_FACTOR = 4;

  /**
   * A partition of one tenant's query has this many times the rows. A single instance groups and
   * joins on that tenant's dictionary codes, which an exchange discards, so it takes several times
   * less CPU (journal/hash-aggregation.md).
   */
  private static final int TENANT_PARTITION_FACTOR = 8;

  /** A query for one tenant that would fill at most this many partitions is interactive. */
  private static final int INTERACTIVE_PARTITIONS = 16;

  /** Bounds the peers of a worker. */
  private static final int MAX_WORKER_COUNT = 256;

  private static final int MAX_PARTITION_COUNT = 1024;

  /**
   * A forced partition count takes at least this many workers, and more only for its rows: an
   * exchange among W workers has W * W streams, whatever its partitions (journal/placement.md).
   */
  private static final int MIN_FORCED_WORKER_COUNT = 8;

  /** The geometric mean of the worker counts that the distributed and the wide plan assume. */
  private static final int MIN_WIDE_WORKER_COUNT = 16;

  private final long rowsPerPartition;
  private final WindowChooser interactiveWindows;
  private final WindowChooser longWindows;

  /** Creates a placer. {@code attemptCount} returns this coordinator's unfinished attempts. */
  public QueryPlacer(long rowsPerPartition, IntSupplier attemptCount) {
    this.rowsPerPartition = rowsPerPartition;
    this.interactiveWindows = new WindowChooser(true, attemptCount);
    this.longWindows = new WindowChooser(false, attemptCount);
  }

  /**
   * Places one attempt. The view must have a worker.
   *
   * @param forcedPartitionCount the value of {@code sluice.partition_count}
   * @param randomBits decides among equally good choices
   */
  public Placement placeQuery(
      PrunedQuery query, int forcedPartitionCount, ClusterView view, long randomBits) {
    long fullPartitionCount =
        Math.ceilDiv(
            query.estimatedRowCount(),
            rowsPerPartition * (query.tenant() == null ? 1 : TENANT_PARTITION_FACTOR));
    boolean isInteractive =
        fullPartitionCount
            <= (query.tenant() == null ? SINGLE_INSTANCE_PARTITIONS : INTERACTIVE_PARTITIONS);
    WorkerRing ring = view.connectedWorkers();
    if (query.statement().getDistributedForm().parallelStageCount() == 0) {
      return placeSingleInstance(query, view, randomBits);
    }
    int threadCount = ring.getThreadCount() / ring.getWorkerCount();
    // A tenant's rows are cached on its owner, and those of all tenants on all workers.
    long fullWorkerCount =
        query.tenant() == null ? fullPartitionCount : Math.ceilDiv(fullPartitionCount, threadCount);
    int workerCount =
        (int) Math.min(fullWorkerCount, Math.min(ring.getWorkerCount(), MAX_WORKER_COUNT));
    if (forcedPartitionCount > 0) {
      int maxWorkerCount = Math.min(forcedPartitionCount, ring.getWorkerCount());
      workerCount = Math.min(Math.max(MIN_FORCED_WORKER_COUNT, workerCount), maxWorkerCount);
      return spreadQuery(
          query,
          view,
          workerCount,
          forcedPartitionCount,
          chooseDistributedForm(query, workerCount),
          isInteractive,
          randomBits);
    }
    if (query.tenant() == null
        && isInteractive
        && fullPartitionCount > 1
        && threadCount > 1
        && findFirstOwner(query, ring).hasFreeThread()) {
      int partitionCount = (int) Math.min(IDLE_PARTITION_FACTOR * fullPartitionCount, threadCount);
      return spreadQuery(
          query,
          view,
          1,
          partitionCount,
          query.statement().getSingleWorkerForm(),
          true,
          randomBits);
    }
    if (fullPartitionCount <= SINGLE_INSTANCE_PARTITIONS
        || ring.getThreadCount() == 1
        || (isInteractive && !findFirstOwner(query, ring).hasFreeThread())) {
      return placeSingleInstance(query, view, randomBits);
    }
    int maxLocalCount = Math.min(threadCount, MAX_PARTITION_COUNT / workerCount);
    int localCount = (int) Math.min(Math.ceilDiv(fullPartitionCount, workerCount), maxLocalCount);
    PlanForm form =
        workerCount == 1
            ? query.statement().getSingleWorkerForm()
            : chooseDistributedForm(query, workerCount);
    return spreadQuery(
        query, view, workerCount, workerCount * localCount, form, isInteractive, randomBits);
  }

  /** Places the single-stage form on one worker. The view must have a worker. */
  public Placement placeSingleInstance(PrunedQuery query, ClusterView view, long randomBits) {
    WorkerRing ring = view.workers();
    return createSingleInstance(
        query,
        ring.getWorker(interactiveWindows.chooseStartIndex(query, view, ring, 1, randomBits)));
  }

  /**
   * Places the single-stage form on an owner that is warmer than the only worker of {@code
   * placement}. Returns null if there is none, or the attempt is not interactive.
   */
  public static @Nullable Placement placeOnWarmerOwner(
      PrunedQuery query, ClusterView view, Placement placement) {
    Member worker = placement.shares().getFirst().worker();
    Split anchorSplit = query.anchorSplit();
    if (!worker.isWarmingUp()
        || !placement.isInteractive()
        || placement.shares().size() > 1
        || anchorSplit == null
        || !view.hasActiveWorker()) {
      return null;
    }
    WorkerRing.Owners owners = view.workers().findOwners(anchorSplit.placementKey());
    Member owner = view.workers().getWorker(owners.firstIndex());
    if (owner == worker) {
      owner = view.workers().getWorker(owners.secondIndex());
    }
    return worker.isColderThan(owner) ? createSingleInstance(query, owner) : null;
  }

  private static Placement createSingleInstance(PrunedQuery query, Member worker) {
    return new Placement(
        query.statement().getSingleStageForm(),
        List.of(new Placement.Share(worker, query.splits(), query.estimatedRowCount())),
        1,
        true);
  }

  private Placement spreadQuery(
      PrunedQuery query,
      ClusterView view,
      int workerCount,
      int partitionCount,
      PlanForm form,
      boolean isInteractive,
      long randomBits) {
    WorkerRing ring = view.connectedWorkers();
    int startIndex =
        (isInteractive ? interactiveWindows : longWindows)
            .chooseStartIndex(query, view, ring, workerCount, randomBits);
    SplitAssigner assigner = new SplitAssigner(ring, startIndex, workerCount);
    for (int scanId = 0; scanId < query.splits().size(); scanId++) {
      assigner.assignScan(query.splits().get(scanId), form.parallelScanIds().get(scanId));
    }
    return new Placement(form, assigner.listShares(), partitionCount, isInteractive);
  }

  private static PlanForm chooseDistributedForm(PrunedQuery query, int workerCount) {
    CachedQuery statement = query.statement();
    return workerCount < MIN_WIDE_WORKER_COUNT
        ? statement.getDistributedForm()
        : statement.getWideForm();
  }

  /** The query must read a split. */
  private static Member findFirstOwner(PrunedQuery query, WorkerRing ring) {
    long key = Objects.requireNonNull(query.anchorSplit()).placementKey();
    return ring.getWorker(ring.findOwners(key).firstIndex());
  }
}
