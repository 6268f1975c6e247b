package io.sluice.cluster.balance;

import io.sluice.cluster.membership.WorkerRing;
import io.sluice.columnar.Value;
import io.sluice.storage.source.Shard;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Gives each unit one owner. Units stay with their preferred workers, and then as few as possible
 * move until all workers have about the mean weight. Each move reduces the sum of the workers'
 * squared weights, so the search ends. The shards of a tenant are kept on different workers.
 */
final class UnitAssigner {
  static final int NO_WORKER = -1;

  private static final double TOLERATED_DEVIATION = 0.06;

  /** A unit moves only between workers that differ by this many times its weight. */
  private static final double MIN_DIFFERENCE_FACTOR = 1.2;

  /**
   * A unit to assign.
   *
   * @param preferredWorker the index of the worker that has it cached, or {@link #NO_WORKER}
   * @param forbiddenWorker that of its other owner, whose failure domain it avoids, or {@link
   *     #NO_WORKER}
   */
  record Request(BucketDivider.WeightedUnit unit, int preferredWorker, int forbiddenWorker) {}

  private final List<Request> requests;
  private final List<Long> workerHashes;
  private final List<Long> domainIds;
  private final int[] owners;
  private final Weight[] totals;
  private final Weight mean;

  /**
   * For each unit, how many shards of its tenant each worker has in either role. Those shards share
   * the array.
   */
  private final int[][] shardCounts;

  /** Assigns each unit to its preferred worker, or else by rendezvous hashing. */
  UnitAssigner(List<Request> requests, List<Long> workerHashes, List<Long> domainIds) {
    this.domainIds = domainIds;
    this.requests = requests;
    this.workerHashes = workerHashes;
    this.owners = new int[requests.size()];
    this.totals = new Weight[workerHashes.size()];
    Arrays.fill(totals, Weight.ZERO);
    Map<Value, int[]> countsByTenant = new HashMap<>();
    this.shardCounts =
        requests.stream()
            .map(request ->
                request.unit.unit().shard() instanceof Shard.KeyRange range
                    ? countsByTenant.computeIfAbsent(range.tenant(), _ -> new int[totals.length])
                    : new int[totals.length])
            .toArray(int[][]::new);
    for (int unit = 0; unit < owners.length; unit++) {
      if (requests.get(unit).forbiddenWorker != NO_WORKER) {
        shardCounts[unit][requests.get(unit).forbiddenWorker]++;
      }
    }
    IntStream.range(0, owners.length)
        .boxed()
        .sorted(Comparator.comparing(unit -> requests.get(unit).preferredWorker == NO_WORKER))
        .forEach(unit -> addUnit(unit, chooseInitialOwner(unit)));
    this.mean =
        Arrays.stream(totals).reduce(Weight.ZERO, Weight::addWeight).divideBy(totals.length);
  }

  int getOwner(int unit) {
    return owners[unit];
  }

  /**
   * Moves units only from or to the workers that exceed the mean by more than {@code maxExcess}. A
   * unit that cannot be divided may keep one worker there, which must not make the others exchange
   * units whenever their measured loads vary.
   */
  void reduceExcess(Weight maxExcess) {
    for (int worker : listUnevenWorkers()) {
      boolean shouldMove = hasExcess(worker, maxExcess);
      while (shouldMove) {
        shouldMove = tryMoveUnit(worker) && hasExcess(worker, maxExcess.divideBy(4));
      }
    }
  }

  private boolean hasExcess(int worker, Weight maxExcess) {
    Weight excess = totals[worker].subtractWeight(mean);
    return excess.bytes() > maxExcess.bytes() || excess.load() > maxExcess.load();
  }

  void balanceWorkers() {
    boolean hasMoved = true;
    while (hasMoved) {
      hasMoved = false;
      for (int worker : listUnevenWorkers()) {
        hasMoved |= measureDeviation(worker) > TOLERATED_DEVIATION && tryMoveUnit(worker);
      }
    }
  }

  private List<Integer> listUnevenWorkers() {
    return IntStream.range(0, totals.length)
        .boxed()
        .sorted(Comparator.comparingDouble(worker -> -measureDeviation(worker)))
        .toList();
  }

  private double measureDeviation(int worker) {
    Weight deviation = totals[worker].subtractWeight(mean);
    return Math.max(Math.abs(deviation.bytes()), Math.abs(deviation.load()));
  }

  /** Makes the best move from or to {@code worker}, if any gains. */
  private boolean tryMoveUnit(int worker) {
    int bestUnit = -1;
    int bestTarget = NO_WORKER;
    double bestGain = 0;
    for (int unit = 0; unit < owners.length; unit++) {
      boolean isOwned = owners[unit] == worker;
      for (int target = isOwned ? 0 : worker;
          target < (isOwned ? totals.length : worker + 1);
          target++) {
        double gain = computeGain(unit, target);
        if (gain > bestGain) {
          bestUnit = unit;
          bestTarget = target;
          bestGain = gain;
        }
      }
    }
    if (bestUnit >= 0) {
      int source = owners[bestUnit];
      totals[source] = totals[source].subtractWeight(getWeight(bestUnit));
      shardCounts[bestUnit][source]--;
      addUnit(bestUnit, bestTarget);
    }
    return bestUnit >= 0;
  }

  private double computeGain(int unit, int target) {
    if (isForbidden(requests.get(unit), target)
        || shardCounts[unit][target] >= shardCounts[unit][owners[unit]]) {
      return 0;
    }
    Weight weight = getWeight(unit);
    return totals[owners[unit]].subtractWeight(totals[target]).computeDotProduct(weight)
        - MIN_DIFFERENCE_FACTOR * weight.computeDotProduct(weight);
  }

  private int chooseInitialOwner(int unit) {
    Request request = requests.get(unit);
    long key = request.unit.unit().getKey();
    return request.preferredWorker != NO_WORKER
        ? request.preferredWorker
        : IntStream.range(0, totals.length)
            .boxed()
            .max(
                Comparator.<Integer, Boolean>comparing(worker -> !isForbidden(request, worker))
                    .thenComparingInt(worker -> -shardCounts[unit][worker])
                    .thenComparingLong(
                        worker -> WorkerRing.computeScore(key, workerHashes.get(worker))))
            .orElseThrow();
  }

  private boolean isForbidden(Request request, int worker) {
    return shareDomain(domainIds, worker, request.forbiddenWorker);
  }

  /** Returns whether {@code otherWorker} is a worker in the failure domain of {@code worker}. */
  static boolean shareDomain(List<Long> domainIds, int worker, int otherWorker) {
    return otherWorker != NO_WORKER && domainIds.get(worker).equals(domainIds.get(otherWorker));
  }

  private void addUnit(int unit, int worker) {
    owners[unit] = worker;
    totals[worker] = totals[worker].addWeight(getWeight(unit));
    shardCounts[unit][worker]++;
  }

  private Weight getWeight(int unit) {
    return requests.get(unit).unit.weight();
  }
}
