package io.sluice.cluster.placement;

import io.sluice.cluster.balance.TenantTraffic;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import java.util.function.IntSupplier;

/**
 * Chooses a query's worker range: the consecutive workers of a ring on which it runs. Thread-safe.
 *
 * <p>A range starts at the first owner of the query's key, where the data is cached. Only a hot key
 * whose range is busy also uses the second owner, and its replicas: those that have loaded it
 * ahead, or as many as its current load would fill if that is far more. A worker that is filling
 * its cache takes no other worker's keys. Interactive and other attempts have separate choosers,
 * because the scheduler keeps the two from delaying each other.
 *
 * <p>A first owner that has just started gets an interactive attempt only while it has a free
 * thread. The second owner, which served the key meanwhile, takes the rest, so the new worker's
 * share grows with its speed (journal/failover.md). A substitute for an absent owner takes nothing,
 * because loading the rows takes longer than running cold code.
 */
final class WorkerRangeChooser {
  /** A key gets this many times the workers that its load would fill. */
  private static final double OWNER_SLACK = 2;

  /**
   * A key that makes up less than this part of one range's work stays on its first owner. Moving it
   * would hardly balance the load, and other workers would have to decode its data first.
   */
  private static final double MIN_REPLICATED_LOAD = 0.05;

  /** The ranges beyond those of both owners whose load is compared, for each query. */
  private static final int SAMPLED_RANGE_COUNT = 3;

  /** Each takes all of a worker's threads, but not all the time. */
  private static final int LONG_ATTEMPTS_PER_WORKER = 2;

  /**
   * A unit that is too large to replicate goes to its second owner only if the first has this many
   * times the work. The second owner's memory is meant for its own units.
   */
  private static final int OVERLOAD_FACTOR = 3;

  /** The second owner of a whole tenant takes its queries only if it is this many times faster. */
  private static final double MIN_AVOIDED_SLOWDOWN = 2.5;

  /** The second owner's reads from its disk take about as long as a scan of this many rows. */
  private static final long MOVE_ROW_COUNT = 1_000_000;

  private final boolean isInteractive;
  private final IntSupplier attemptCount;
  private final KeyLoad keyLoad = new KeyLoad();

  /** Creates a chooser. {@code attemptCount} returns this coordinator's unfinished attempts. */
  WorkerRangeChooser(boolean isInteractive, IntSupplier attemptCount) {
    this.isInteractive = isInteractive;
    this.attemptCount = attemptCount;
  }

  /** Returns the index in {@code ring} at which a range of {@code workerCount} workers starts. */
  int chooseStartIndex(
      PrunedQuery query, ClusterView view, WorkerRing ring, int workerCount, long randomBits) {
    int ringSize = ring.getWorkerCount();
    if (query.anchorSplit() == null || workerCount == ringSize) {
      return Math.floorMod(randomBits, ringSize);
    }
    return chooseStartIndex(
        query.anchorSplit().placementKey(),
        query.estimatedRowCount(),
        view,
        ring,
        workerCount,
        randomBits);
  }

  /** The same, for a range that reads {@code rowCount} rows of {@code key}. */
  int chooseStartIndex(
      long key,
      long rowCount,
      ClusterView view,
      WorkerRing ring,
      int workerCount,
      long randomBits) {
    int ringSize = ring.getWorkerCount();
    double share =
        keyLoad.recordWork(key, workerCount * TenantTraffic.ATTEMPT_COST_ROWS + rowCount);
    WorkerRing.Owners owners = ring.findOwners(key);
    int chosenIndex = owners.firstIndex();
    Member firstOwner = ring.getWorker(chosenIndex);
    Member secondOwner = ring.getWorker(owners.secondIndex());
    if (owners.hasStandby()
        && (isSlowAndBusy(firstOwner, secondOwner)
            || (workerCount == 1 && isMuchSlower(firstOwner, secondOwner, rowCount)))) {
      chosenIndex = owners.secondIndex();
    }
    if (share * ringSize < MIN_REPLICATED_LOAD * workerCount
        || hasCapacity(ring, chosenIndex, workerCount)) {
      return chosenIndex;
    }
    if (!owners.isReplicable()) {
      boolean isOverloaded =
          isInteractive
              && sumLoad(ring, chosenIndex, 1)
                  > OVERLOAD_FACTOR * (secondOwner.getWorkPerThread() + rowCount);
      return isOverloaded
              && owners.hasStandby()
              && secondOwner.getCacheProgress().hasStoredStandbyRows()
              && !isSlowAndBusy(secondOwner, ring.getWorker(chosenIndex))
          ? owners.secondIndex()
          : chosenIndex;
    }
    double busyWorkerCount = Math.min(ringSize, estimateBusyWorkers(view, ring) * workerCount);
    int requiredCount = (int) (OWNER_SLACK * share * busyWorkerCount);
    int loadedCount = Math.max(0, owners.copyCount() - 2);
    int replicaCount =
        Math.min(
            ringSize - 2,
            requiredCount > 2 * owners.replicaCount() + 1 ? requiredCount : loadedCount);
    boolean isHeld = ring.holdsUnit(owners.firstIndex(), key);
    long chosenLoad = sumLoad(ring, chosenIndex, workerCount);
    int sampleCount = Math.min(replicaCount, SAMPLED_RANGE_COUNT);
    for (int sample = 0; sample <= sampleCount; sample++) {
      int index = owners.secondIndex();
      if (sample > 0) {
        int rank =
            Math.floorMod(randomBits + (long) sample * replicaCount / sampleCount, replicaCount);
        // Overlapping ranges mostly agree on the worker of each split.
        index = workerCount == 1 ? ring.findReplica(owners, rank) : owners.firstIndex() + 1 + rank;
      }
      Member worker = ring.getWorker(index);
      long load = sumLoad(ring, index, workerCount);
      if (load < chosenLoad
          && !worker.getCacheProgress().isFillingCache()
          && (ring.holdsUnit(index, key) || (sample > 0 && !worker.isCatchingUp()) || !isHeld)
          && !isSlowAndBusy(worker, ring.getWorker(chosenIndex))) {
        chosenIndex = index % ringSize;
        chosenLoad = load;
      }
    }
    return chosenIndex;
  }

  /** Returns whether {@code alternative} would finish {@code rowCount} rows far sooner. */
  private static boolean isMuchSlower(Member worker, Member alternative, long rowCount) {
    double slowdown = worker.getSlowdown().getFactor();
    double otherSlowdown = alternative.getSlowdown().getFactor();
    return slowdown >= MIN_AVOIDED_SLOWDOWN * otherSlowdown
        && slowdown * (double) rowCount + (double) worker.getWorkPerThread()
            > otherSlowdown * (double) (rowCount + MOVE_ROW_COUNT)
                + (double) alternative.getWorkPerThread()
        && !alternative.getCacheProgress().isFillingCache()
        && !alternative.isSlowerThan(worker);
  }

  private boolean isSlowAndBusy(Member worker, Member alternative) {
    return isInteractive && !worker.hasFreeThread() && worker.isSlowerThan(alternative);
  }

  /** Assumes one worker for each attempt, and as many attempts on each other coordinator. */
  private double estimateBusyWorkers(ClusterView view, WorkerRing ring) {
    double totalCount = (double) attemptCount.getAsInt() * Math.max(1, view.coordinatorCount());
    return isInteractive ? totalCount * ring.getWorkerCount() / ring.getThreadCount() : totalCount;
  }

  private boolean hasCapacity(WorkerRing ring, int startIndex, int workerCount) {
    for (int index = startIndex; index < startIndex + workerCount; index++) {
      Member worker = ring.getWorker(index);
      if (isInteractive
          ? !worker.hasFreeThread()
          : worker.getLongAttemptCount() >= LONG_ATTEMPTS_PER_WORKER) {
        return false;
      }
    }
    return true;
  }

  private long sumLoad(WorkerRing ring, int startIndex, int workerCount) {
    long load = 0;
    for (int index = startIndex; index < startIndex + workerCount; index++) {
      Member worker = ring.getWorker(index);
      load += isInteractive ? worker.getWorkPerThread() : worker.getLongAttemptCount();
    }
    return load;
  }
}
