package io.sluice.cluster.placement;

import io.sluice.cluster.membership.WorkerRing;
import io.sluice.storage.catalog.Split;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides the splits of a query among consecutive workers of a ring, by consistent hashing with
 * bounded loads: a split goes to its owner, which has it cached, unless that would exceed the
 * owner's share of the scan. The result depends only on the splits and the workers.
 */
final class SplitAssigner {
  /** A worker may get this many times the mean rows of a scan. */
  private static final double LOAD_FACTOR = 1.1;

  /** A split with more than this share of a worker's mean rows is divided. */
  private static final double MAX_SPLIT_SHARE = 0.25;

  /** A scan is not worth spreading in smaller parts than this. */
  private static final long MIN_WORKER_ROW_COUNT = 1 << 16;

  private final WorkerRing ring;
  private final int startIndex;
  private final int workerCount;
  private final List<List<List<Split>>> splitsByWorker = new ArrayList<>();
  private final long[] totalRowCounts;

  SplitAssigner(WorkerRing ring, int startIndex, int workerCount) {
    this.ring = ring;
    this.startIndex = startIndex;
    this.workerCount = workerCount;
    this.totalRowCounts = new long[workerCount];
    for (int index = 0; index < workerCount; index++) {
      splitsByWorker.add(new ArrayList<>());
    }
  }

  /** Assigns the next scan. Unless it {@code isParallel}, the first worker gets all of it. */
  void assignScan(List<Split> splits, boolean isParallel) {
    splitsByWorker.forEach(scans -> scans.add(new ArrayList<>(0)));
    if (!isParallel || workerCount == 1) {
      splits.forEach(split -> addSplit(0, split));
      return;
    }
    long rowCount = splits.stream().mapToLong(Split::estimatedRowCount).sum();
    double meanRowCount = (double) rowCount / workerCount;
    double maxRowCount = Math.max(MIN_WORKER_ROW_COUNT, LOAD_FACTOR * meanRowCount);
    long maxSplitRowCount = Math.max(MIN_WORKER_ROW_COUNT, (long) (MAX_SPLIT_SHARE * meanRowCount));
    long[] rowCounts = new long[workerCount];
    for (Split split : divideLargeSplits(splits, maxSplitRowCount)) {
      int workerIndex = chooseWorker(split, rowCounts, maxRowCount);
      rowCounts[workerIndex] += split.estimatedRowCount();
      addSplit(workerIndex, split);
    }
  }

  List<Placement.Share> listShares() {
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

  /** The parts come last, so that they fill the space that the undivided splits leave. */
  private static List<Split> divideLargeSplits(List<Split> splits, long maxRowCount) {
    List<Split> result = new ArrayList<>(splits.size());
    List<Split> parts = new ArrayList<>();
    for (Split split : splits) {
      if (split.estimatedRowCount() > maxRowCount) {
        parts.addAll(split.divideBySourceSet());
      } else {
        result.add(split);
      }
    }
    result.addAll(parts);
    return result;
  }

  /** Returns the first worker from the split's owner on that has room, or else the least loaded. */
  private int chooseWorker(Split split, long[] rowCounts, double maxRowCount) {
    int ownerIndex = ring.findOwners(split.placementKey()).firstIndex();
    int firstChoice = Math.floorMod(ownerIndex - startIndex, ring.getWorkerCount());
    if (firstChoice >= workerCount) {
      firstChoice = Math.floorMod(split.placementKey(), workerCount);
    }
    int leastLoaded = firstChoice;
    for (int step = 0; step < workerCount; step++) {
      int index = (firstChoice + step) % workerCount;
      if (rowCounts[index] == 0 || rowCounts[index] + split.estimatedRowCount() <= maxRowCount) {
        return index;
      }
      leastLoaded = rowCounts[index] < rowCounts[leastLoaded] ? index : leastLoaded;
    }
    return leastLoaded;
  }

  private void addSplit(int workerIndex, Split split) {
    splitsByWorker.get(workerIndex).getLast().add(split);
    totalRowCounts[workerIndex] += split.estimatedRowCount();
  }
}
