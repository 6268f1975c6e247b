package io.sluice.cluster.placement;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import io.sluice.cluster.placement.HolderBalancer.Unit;
import io.sluice.storage.catalog.Split;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;

/** Gives each split of a query that spans shards to a holder of its unit. */
final class OwnerAssigner {
  private final PrunedQuery query;
  private final WorkerRing ring;
  private final Map<Long, Unit> unitsByKey = new LinkedHashMap<>();
  private List<Member> workers;

  /** Gives each unit that the query reads of the tables with a shard key to its first owner. */
  OwnerAssigner(PrunedQuery query, WorkerRing ring) {
    this.query = query;
    this.ring = ring;
    Map<Long, Long> rowCounts = new LinkedHashMap<>();
    query.keyedScanIds().stream()
        .mapToObj(query.splits()::get)
        .flatMap(List::stream)
        .forEach(
            split -> rowCounts.merge(split.placementKey(), split.estimatedRowCount(), Long::sum));
    rowCounts.forEach((key, rowCount) ->
        unitsByKey.put(
            key, new Unit(key, rowCount, ring.getWorker(ring.findOwners(key).firstIndex()))));
    this.workers = listAssignedWorkers();
  }

  List<Member> getWorkers() {
    return workers;
  }

  /**
   * Spreads hot units over their replicas. A unit leaves its warm first owner only for a worker
   * without another unit of the query: two shards have two dictionaries, so their keys would be
   * hashed. A unit without replicas moves anyway, since it does only under overload.
   *
   * @param ownerChooser returns the preferred worker for a placement key and the query's rows of it
   */
  void spreadHotUnits(BiFunction<Long, Long, Member> ownerChooser) {
    for (Unit unit : unitsByKey.values()) {
      Member preferred = ownerChooser.apply(unit.key, unit.rowCount);
      if (preferred != unit.worker
          && (!ring.findOwners(unit.key).isReplicable()
              || unit.worker.isSlowerThan(preferred)
              || unitsByKey.values().stream().noneMatch(other -> other.worker == preferred))) {
        unit.worker = preferred;
      }
    }
    workers = listAssignedWorkers();
  }

  /** Moves units from the workers that would finish last to their other owners. */
  void balanceUnits(HolderBalancer balancer, boolean mayAddWorkers) {
    for (Unit unit : unitsByKey.values()) {
      WorkerRing.Owners owners = ring.findOwners(unit.key);
      Member first = ring.getWorker(owners.firstIndex());
      Member second = ring.getWorker(owners.secondIndex());
      boolean isSecondReady =
          ring.holdsUnit(owners.secondIndex(), unit.key)
              && !second.getCacheProgress().isFillingCache();
      Member other = unit.worker != first ? first : isSecondReady ? second : null;
      unit.alternative = other != null && (mayAddWorkers || workers.contains(other)) ? other : null;
    }
    balancer.balanceUnits(List.copyOf(unitsByKey.values()));
    workers = listAssignedWorkers();
  }

  /**
   * Returns the shares. The first is that of {@code firstWorker}, which gets all scans that are not
   * parallel.
   */
  List<Placement.Share> listShares(Member firstWorker, BitSet parallelScanIds) {
    Map<Member, List<List<Split>>> splitsByWorker = new LinkedHashMap<>();
    splitsByWorker.put(firstWorker, new ArrayList<>());
    workers.forEach(worker -> splitsByWorker.put(worker, new ArrayList<>()));
    for (int scanId = 0; scanId < query.splits().size(); scanId++) {
      splitsByWorker.values().forEach(scans -> scans.add(new ArrayList<>(1)));
      for (Split split : query.splits().get(scanId)) {
        Member worker =
            parallelScanIds.get(scanId) ? findWorker(split.placementKey()) : firstWorker;
        Objects.requireNonNull(splitsByWorker.get(worker)).getLast().add(split);
      }
    }
    List<Placement.Share> shares = new ArrayList<>(workers.size());
    splitsByWorker.forEach((worker, scans) ->
        shares.add(
            new Placement.Share(
                worker, scans, scans.stream().mapToLong(ScanAssignment::countRows).sum())));
    return shares;
  }

  private Member findWorker(long key) {
    return unitsByKey.get(key) instanceof Unit unit
        ? unit.worker
        : workers.get(Math.floorMod(key, workers.size()));
  }

  private List<Member> listAssignedWorkers() {
    return unitsByKey.values().stream().map(unit -> unit.worker).distinct().toList();
  }
}
