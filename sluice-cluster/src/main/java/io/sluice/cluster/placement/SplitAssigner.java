package io.sluice.cluster.placement;

import io.sluice.cluster.membership.WorkerRing;
import io.sluice.storage.catalog.Split;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Divides the splits of a query among consecutive workers of a ring, by rendezvous hashing with
 * bounded loads: a split goes to its owner, which has it cached, unless that would exceed the
 * owner's share of the scan. A scan of all tenants on all workers keeps each bucket on the workers
 * that hold it, since any other would read the files.
 */
final class SplitAssigner {
  /** A worker may get this many times the mean rows of a scan. */
  private static final double LOAD_FACTOR = 1.1;

  /** A split with more than this share of a worker's mean rows is divided. */
  private static final double MAX_SPLIT_SHARE = 0.25;

  /**
   * Fewer rows take about 2 ms to scan. Spreading them costs more: each further worker caches the
   * tenant, builds the broadcast join tables and sends partial groups of its own.
   */
  private static final long MIN_WORKER_ROW_COUNT = 1 << 19;

  private static final int MAX_PART_COUNT = 1 << 12;

  private final WorkerRing ring;
  private final int startIndex;
  private final int workerCount;
  private final List<List<List<Split>>> splitsByWorker = new ArrayList<>();
  private final long[] totalRowCounts;

  private SplitAssigner(WorkerRing ring, int startIndex, int workerCount) {
    this.ring = ring;
    this.startIndex = startIndex;
    this.workerCount = workerCount;
    this.totalRowCounts = new long[workerCount];
    for (int index = 0; index < workerCount; index++) {
      splitsByWorker.add(new ArrayList<>());
    }
  }

  /** Returns the shares of the {@code workerCount} workers from {@code startIndex} on. */
  static List<Placement.Share> assignSplits(
      PrunedQuery query, BitSet parallelScanIds, WorkerRing ring, int startIndex, int workerCount) {
    SplitAssigner assigner = new SplitAssigner(ring, startIndex, workerCount);
    for (int scanId = 0; scanId < query.splits().size(); scanId++) {
      assigner.assignScan(query.splits().get(scanId), parallelScanIds.get(scanId));
    }
    return assigner.listShares();
  }

  /** Assigns the next scan. Unless it {@code isParallel}, the first worker gets all of it. */
  private void assignScan(List<Split> splits, boolean isParallel) {
    splitsByWorker.forEach(scans -> scans.add(new ArrayList<>(0)));
    if (!isParallel || workerCount == 1) {
      splits.forEach(split -> addSplit(0, split));
      return;
    }
    long rowCount = splits.stream().mapToLong(Split::estimatedRowCount).sum();
    double meanRowCount = (double) rowCount / roundDownWorkerCount();
    double maxRowCount = Math.max(MIN_WORKER_ROW_COUNT, LOAD_FACTOR * meanRowCount);
    long maxSplitRowCount = Math.max(MIN_WORKER_ROW_COUNT, (long) (MAX_SPLIT_SHARE * meanRowCount));
    long[] rowCounts = new long[workerCount];
    List<Split> overflow = new ArrayList<>();
    for (Split split :
        divideLargeSplits(
            splits,
            split ->
                isHeld(split)
                    ? Math.max(maxSplitRowCount, (long) meanRowCount)
                    : maxSplitRowCount)) {
      int index = ring.findOwnerOffset(split.placementKey(), startIndex, workerCount);
      if (hasCapacity(rowCounts[index], split, maxRowCount)) {
        rowCounts[index] += split.estimatedRowCount();
        addSplit(index, split);
      } else {
        overflow.add(split);
      }
    }
    // These come last, so that they displace no split from its owner.
    for (Split split : overflow) {
      int index = chooseOtherWorker(split, rowCounts, maxRowCount);
      rowCounts[index] += split.estimatedRowCount();
      addSplit(index, split);
    }
  }

  private List<Placement.Share> listShares() {
    List<Placement.Share> shares = new ArrayList<>(workerCount);
    for (int index = 0; index < workerCount; index++) {
      shares.add(
          new Placement.Share(
              ring.getWorker(startIndex + index),
              splitsByWorker.get(index),
              totalRowCounts[index]));
    }
    return shares;
  }

  /**
   * Keeps four significant bits, so that most changes of a large cluster leave the limits as they
   * are. Each change of a limit moves splits among all full workers.
   */
  private int roundDownWorkerCount() {
    return workerCount & -Math.max(1, Integer.highestOneBit(workerCount) / 8);
  }

  /** The parts come last, so that they fill the space that the undivided splits leave. */
  private static List<Split> divideLargeSplits(
      List<Split> splits, ToLongFunction<Split> rowLimits) {
    List<Split> result = new ArrayList<>(splits.size());
    List<Split> parts = new ArrayList<>();
    for (Split split : splits) {
      long maxRowCount = rowLimits.applyAsLong(split);
      if (split.estimatedRowCount() > maxRowCount) {
        int partCount =
            (int) Math.min(MAX_PART_COUNT, Math.ceilDiv(split.estimatedRowCount(), maxRowCount));
        parts.addAll(split.divideByManifest(Integer.highestOneBit(2 * partCount - 1)));
      } else {
        result.add(split);
      }
    }
    result.addAll(parts);
    return result;
  }

  /**
   * Returns the less loaded holder, or else the highest-ranking worker with room, or the least
   * loaded.
   */
  private int chooseOtherWorker(Split split, long[] rowCounts, double maxRowCount) {
    if (isHeld(split)) {
      WorkerRing.Owners owners = ring.findOwners(split.placementKey());
      int firstOffset = Math.floorMod(owners.firstIndex() - startIndex, workerCount);
      int secondOffset = Math.floorMod(owners.secondIndex() - startIndex, workerCount);
      return owners.hasStandby() && rowCounts[secondOffset] < rowCounts[firstOffset]
          ? secondOffset
          : firstOffset;
    }
    int index =
        ring.findOwnerOffset(
            split.placementKey(),
            startIndex,
            workerCount,
            offset -> hasCapacity(rowCounts[offset], split, maxRowCount));
    return index >= 0
        ? index
        : IntStream.range(0, workerCount)
            .boxed()
            .min(Comparator.comparingLong(offset -> rowCounts[offset]))
            .orElseThrow();
  }

  private boolean isHeld(Split split) {
    long key = split.placementKey();
    return split.tenant() == null
        && workerCount == ring.getWorkerCount()
        && ring.holdsUnit(ring.findOwners(key).firstIndex(), key);
  }

  private static boolean hasCapacity(long rowCount, Split split, double maxRowCount) {
    return rowCount == 0 || rowCount + split.estimatedRowCount() <= maxRowCount;
  }

  private void addSplit(int workerIndex, Split split) {
    splitsByWorker.get(workerIndex).getLast().add(split);
    totalRowCounts[workerIndex] += split.estimatedRowCount();
  }
}
