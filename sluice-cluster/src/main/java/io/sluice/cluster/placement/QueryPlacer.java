package io.sluice.cluster.placement;

import io.sluice.cluster.balance.TenantTraffic;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.sql.stage.Topology;
import io.sluice.sql.stage.Topology.ShardUse;
import io.sluice.storage.catalog.Split;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the plan variant, the workers and the partition count of each attempt. Thread-safe.
 *
 * <p>One instance on one worker is the cheapest way to run a query, so parallelism is only for
 * queries that read many rows, and for interactive ones only while threads are free. The cost of
 * placing a single-worker query does not depend on the number of workers.
 */
public final class QueryPlacer {
  /** Forced partitions exchange the inputs of their joins even on one worker. */
  private static final Topology FORCED_SINGLE_WORKER = Topology.createParallel(4, 4);

  /** A unit moves to another holder only to save the time of this many partitions' rows: 5 ms. */
  private static final int MOVE_PARTITION_COUNT = 2;

  private final long rowsPerPartition;
  private final TenantTraffic traffic = new TenantTraffic();
  private final WorkerRangeChooser interactiveRanges;
  private final WorkerRangeChooser longRanges;

  /** Creates a placer. {@code attemptCount} returns this coordinator's unfinished attempts. */
  public QueryPlacer(long rowsPerPartition, IntSupplier attemptCount) {
    this.rowsPerPartition = rowsPerPartition;
    this.interactiveRanges = new WorkerRangeChooser(true, attemptCount);
    this.longRanges = new WorkerRangeChooser(false, attemptCount);
  }

  /**
   * Places one attempt. The view must have a worker.
   *
   * @param forcedPartitionCount the value of {@code sluice.partition_count}
   * @param randomBits decides among equally good choices
   */
  public Placement placeQuery(
      PrunedQuery query, int forcedPartitionCount, ClusterView view, long randomBits) {
    WorkerRing ring = view.connectedWorkers();
    if (query.spansShards()
        && placeOnHolders(query, forcedPartitionCount, view, randomBits)
            instanceof Placement placement) {
      return placement;
    }
    Parallelism parallelism =
        new Parallelism(query, forcedPartitionCount, rowsPerPartition, ring, 1);
    boolean isInteractive = parallelism.isInteractive();
    WorkerRangeChooser ranges = isInteractive ? interactiveRanges : longRanges;
    if (parallelism.isSerial()) {
      return placeSingleInstance(query, view, randomBits);
    }
    int startIndex =
        ranges.chooseStartIndex(
            query, view, ring, parallelism.countRequiredScanWorkers(), randomBits);
    Topology topology = parallelism.chooseTopology(startIndex);
    int partitionCount = parallelism.choosePartitionCount(startIndex, topology.workerCount());
    if (partitionCount == 1 && forcedPartitionCount == 0 && isInteractive) {
      return createSingleInstance(query, ring.getWorker(startIndex));
    }
    PlanVariant variant = selectVariant(parallelism, topology);
    ScanAssignment assignment =
        ScanAssignment.completeShares(
            query,
            variant,
            SplitAssigner.assignSplits(
                query, variant.parallelScanIds(), ring, startIndex, topology.scanWorkerCount()),
            ring,
            startIndex,
            topology.workerCount());
    return new Placement(
        variant,
        assignment.shares(),
        assignment.scans(),
        partitionCount,
        parallelism.chooseMaxReaderCount(startIndex, topology.scanWorkerCount()),
        isInteractive);
  }

  public TenantTraffic getTraffic() {
    return traffic;
  }

  /** Records the rows that an attempt of {@code query} has scanned. */
  public void recordAttempt(PrunedQuery query, long scannedRowCount) {
    Split anchor = query.anchorSplit();
    traffic.recordAttempt(
        anchor == null || query.tenant() == null ? null : anchor.tenant(),
        scannedRowCount,
        query.estimatedRowCount());
  }

  /** Places the single-stage variant on one worker. The view must have a worker. */
  public Placement placeSingleInstance(PrunedQuery query, ClusterView view, long randomBits) {
    WorkerRing ring = view.workers();
    return createSingleInstance(
        query,
        ring.getWorker(interactiveRanges.chooseStartIndex(query, view, ring, 1, randomBits)));
  }

  /**
   * Returns the workers of an interactive {@code placement} that are slow or have just started, and
   * whose rows have a faster owner.
   */
  public static Set<Member> findSlowerWorkers(Placement placement, ClusterView view) {
    Set<Member> slowerWorkers = Set.of();
    for (Placement.Share share : placement.shares()) {
      if (placement.isInteractive()
          && (share.worker().isWarmingUp() || share.worker().isSlow())
          && view.hasActiveWorker()
          && hasFasterOwner(share, view.workers())) {
        slowerWorkers = new HashSet<>(slowerWorkers);
        slowerWorkers.add(share.worker());
      }
    }
    return slowerWorkers;
  }

  private static boolean hasFasterOwner(Placement.Share share, WorkerRing ring) {
    for (List<Split> splits : share.splits()) {
      if (!splits.isEmpty()) {
        WorkerRing.Owners owners = ring.findOwners(splits.getFirst().placementKey());
        return share.worker().isSlowerThan(ring.getWorker(owners.firstIndex()))
            || (owners.hasStandby()
                && share.worker().isSlowerThan(ring.getWorker(owners.secondIndex())));
      }
    }
    return false;
  }

  /** Returns null if the query's shards are on more workers than it may use. */
  private @Nullable Placement placeOnHolders(
      PrunedQuery query, int forcedPartitionCount, ClusterView view, long randomBits) {
    WorkerRing ring = view.connectedWorkers();
    OwnerAssigner owners = new OwnerAssigner(query, ring);
    Parallelism parallelism =
        new Parallelism(
            query, forcedPartitionCount, rowsPerPartition, ring, owners.getWorkers().size());
    boolean isInteractive = parallelism.isInteractive();
    if (query.tenant() != null) {
      WorkerRangeChooser ranges = isInteractive ? interactiveRanges : longRanges;
      owners.spreadHotUnits((key, rowCount) ->
          ring.getWorker(ranges.chooseStartIndex(key, rowCount, view, ring, 1, randomBits ^ key)));
    }
    // Equal queries differ by a level. All that work has ended long before a heavy attempt does.
    int level = Math.min(parallelism.predictLevel() + 1, PriorityLevels.LOWEST);
    HolderBalancer balancer =
        new HolderBalancer(
            query.statement().getCostModel().getWorkPerRow(),
            MOVE_PARTITION_COUNT * rowsPerPartition,
            worker -> isInteractive ? worker.sumWorkPerThread(level) : 0);
    owners.balanceUnits(balancer, parallelism.getMaxWorkerCount() == ring.getWorkerCount());
    List<Member> workers = owners.getWorkers();
    if (workers.size() > parallelism.getMaxWorkerCount()) {
      return null;
    }
    // The better of two random workers runs the final stages, so that queries do not all take one.
    Member first = workers.get(Math.floorMod(randomBits, workers.size()));
    Member second = workers.get(Math.floorMod(randomBits >> Integer.SIZE, workers.size()));
    boolean prefersSecond =
        balancer.estimateMeanShareTime(second) < balancer.estimateMeanShareTime(first);
    return createShardedPlacement(owners, parallelism, prefersSecond ? second : first);
  }

  private static Placement createShardedPlacement(
      OwnerAssigner owners, Parallelism parallelism, Member firstWorker) {
    PrunedQuery query = parallelism.query();
    WorkerRing ring = parallelism.ring();
    int ownerCount = owners.getWorkers().size();
    int firstIndex = ring.findIndex(firstWorker);
    int workerCount = Math.max(ownerCount, parallelism.getMinWorkerCount());
    int partitionCount = parallelism.choosePartitionCount(firstIndex, workerCount);
    boolean isForced = parallelism.forcedPartitionCount() > 0;
    ShardUse shardUse =
        isForced ? ShardUse.JOINS : partitionCount == ownerCount ? ShardUse.SERIAL : ShardUse.ALL;
    PlanVariant variant =
        selectVariant(
            parallelism,
            ownerCount > 1 && query.readsOneDividedTenant()
                ? Topology.createSharded(ownerCount, shardUse)
                : Topology.createParallel(workerCount, ownerCount));
    if (variant.parallelStageCount() == 0
        || (partitionCount == 1 && !isForced && parallelism.isInteractive())) {
      return createSingleInstance(query, firstWorker);
    }
    ScanAssignment assignment =
        ScanAssignment.completeShares(
            query,
            variant,
            owners.listShares(firstWorker, variant.parallelScanIds()),
            ring,
            firstIndex,
            workerCount);
    return new Placement(
        variant,
        assignment.shares(),
        assignment.scans(),
        partitionCount,
        parallelism.chooseMaxReaderCount(firstIndex, ownerCount),
        parallelism.isInteractive());
  }

  private static PlanVariant selectVariant(Parallelism parallelism, Topology topology) {
    return parallelism
        .query()
        .statement()
        .selectVariant(
            parallelism.forcedPartitionCount() > 0 && topology.workerCount() == 1
                ? FORCED_SINGLE_WORKER
                : topology);
  }

  private static Placement createSingleInstance(PrunedQuery query, Member worker) {
    return createSingleInstance(
        query, new Placement.Share(worker, query.splits(), query.estimatedRowCount()));
  }

  static Placement createSingleInstance(PrunedQuery query, Placement.Share share) {
    return new Placement(
        query.statement().getSingleStageVariant(), List.of(share), List.of(), 1, 1, true);
  }
}
