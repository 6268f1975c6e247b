package io.sluice.cluster.placement;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import io.sluice.storage.catalog.Split;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;

/** Gives each split of a query that spans shards to an owner of its unit. */
final class OwnerAssigner {
  private final PrunedQuery query;
  private final Map<Long, Member> ownersByKey = new HashMap<>();
  private final List<Member> workers;

  /**
   * Chooses an owner for each unit that the query reads of the tables with a shard key. A unit
   * leaves its warm first owner only for a worker without another unit of the query: two shards
   * have two dictionaries, so their keys would be hashed. A unit without replicas moves anyway,
   * since it does only under overload.
   *
   * @param ownerChooser returns the preferred worker for a placement key and the query's rows of it
   */
  OwnerAssigner(PrunedQuery query, WorkerRing ring, BiFunction<Long, Long, Member> ownerChooser) {
    this.query = query;
    Map<Long, Long> rowCounts = new LinkedHashMap<>();
    query.keyedScanIds().stream()
        .mapToObj(query.splits()::get)
        .flatMap(List::stream)
        .forEach(
            split -> rowCounts.merge(split.placementKey(), split.estimatedRowCount(), Long::sum));
    rowCounts
        .keySet()
        .forEach(key -> ownersByKey.put(key, ring.getWorker(ring.findOwners(key).firstIndex())));
    if (query.tenant() != null) {
      rowCounts.forEach((key, rowCount) -> {
        Member preferred = ownerChooser.apply(key, rowCount);
        if (!ownersByKey.containsValue(preferred)
            || !ring.findOwners(key).isReplicable()
            || Objects.requireNonNull(ownersByKey.get(key)).isSlowerThan(preferred)) {
          ownersByKey.put(key, preferred);
        }
      });
    }
    this.workers = ownersByKey.values().stream().distinct().toList();
  }

  List<Member> getWorkers() {
    return workers;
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
        long key = split.placementKey();
        Member worker =
            parallelScanIds.get(scanId)
                ? ownersByKey.getOrDefault(key, workers.get(Math.floorMod(key, workers.size())))
                : firstWorker;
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
}
