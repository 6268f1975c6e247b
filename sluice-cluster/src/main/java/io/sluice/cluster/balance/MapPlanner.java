package io.sluice.cluster.balance;

import io.sluice.cluster.protocol.PlacementMap;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the owners of a placement map's units, as a pure function of the previous map.
 *
 * @param workerHashes ascending and not empty
 * @param domainIds for each of those workers, a number that is equal within a failure domain
 */
record MapPlanner(PlacementMap previous, List<Long> workerHashes, List<Long> domainIds) {
  // With the same workers, units move only once a worker exceeds the mean by this much.
  private static final double MAX_EXCESS_BYTES = 0.25;
  private static final double MAX_EXCESS_LOAD = 0.3;

  List<PlacementMap.Entry> assignOwners(
      List<BucketDivider.WeightedUnit> units, boolean isLoadMeasured) {
    Weight maxExcess =
        new Weight(MAX_EXCESS_BYTES, isLoadMeasured ? MAX_EXCESS_LOAD : Double.POSITIVE_INFINITY);
    UnitAssigner first = assignUnits(units, _ -> UnitAssigner.NO_WORKER, maxExcess);
    UnitAssigner second = assignUnits(units, first::getOwner, maxExcess);
    return IntStream.range(0, units.size())
        .mapToObj(index ->
            new PlacementMap.Entry(
                units.get(index).unit(),
                units.get(index).bucketShare(),
                workerHashes.get(first.getOwner(index)),
                workerHashes.get(second.getOwner(index))))
        .toList();
  }

  private UnitAssigner assignUnits(
      List<BucketDivider.WeightedUnit> units, IntUnaryOperator otherOwners, Weight maxExcess) {
    UnitAssigner assigner =
        new UnitAssigner(
            IntStream.range(0, units.size())
                .mapToObj(index -> createRequest(units.get(index), otherOwners.applyAsInt(index)))
                .toList(),
            workerHashes,
            domainIds);
    if (workerHashes.equals(previous.getWorkerHashes())) {
      assigner.reduceExcess(maxExcess);
    } else {
      assigner.balanceWorkers();
    }
    return assigner;
  }

  /** A unit prefers its previous owners, so one that moves has its former first owner as second. */
  private UnitAssigner.Request createRequest(BucketDivider.WeightedUnit unit, int otherOwner) {
    int preferredWorker =
        Stream.ofNullable(previous.findEntry(unit.unit().getKey()))
            .flatMap(entry -> Stream.of(entry.firstOwner(), entry.secondOwner()))
            .mapToInt(hash -> Collections.binarySearch(workerHashes, hash))
            .filter(
                worker -> worker >= 0 && !UnitAssigner.shareDomain(domainIds, worker, otherOwner))
            .findFirst()
            .orElse(UnitAssigner.NO_WORKER);
    return new UnitAssigner.Request(unit, preferredWorker, otherOwner);
  }
}
