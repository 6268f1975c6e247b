package io.sluice.cluster.membership;

import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.cluster.protocol.PlacementUnit;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.Shard;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells workers which rows to load, and decides when queries follow a new placement map. Confined
 * to the membership's event loop.
 *
 * <p>While the latest map is not yet active, workers own their rows of both maps. Each unit's
 * queries move once its new owner holds it, and the map becomes active once all workers hold their
 * rows. So a move causes no cache miss.
 */
final class OwnershipTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnershipTracker.class);

  /** 10 minutes, in which no worker that the map waits for has made progress. */
  private static final int ACTIVATION_TIMEOUT_TICKS = 12_000;

  private PlacementMap activeMap = PlacementMap.EMPTY;
  private PlacementMap latestMap = PlacementMap.EMPTY;
  private int pendingTickCount;

  /** The summed fill shares of the workers that the latest map was waiting for at the last tick. */
  private double pendingFillShare;

  /** Null if the view or a map has changed since it was computed. */
  private @Nullable Map<Member, OwnedRows> ownedRows;

  /** The same for the latest map alone. */
  private @Nullable Map<Member, OwnedRows> latestRows;

  PlacementMap getActiveMap() {
    return activeMap;
  }

  PlacementMap getLatestMap() {
    return latestMap;
  }

  /** Takes over {@code map} if it is newer than the latest, and returns whether it is. */
  boolean offerMap(PlacementMap map) {
    if (map.getVersion() <= latestMap.getVersion()) {
      return false;
    }
    latestMap = map;
    activeMap = map.isInitial() || activeMap == PlacementMap.EMPTY ? map : activeMap;
    pendingTickCount = 0;
    return true;
  }

  void handleViewChange() {
    ownedRows = null;
    latestRows = null;
  }

  /** Counts a tick, and returns whether the latest map has become active. */
  boolean tryActivateMap(ClusterView view) {
    if (activeMap == latestMap) {
      return false;
    }
    // Workers drop the active map's units once another coordinator has activated the latest.
    Map<Member, OwnedRows> rows =
        latestRows != null ? latestRows : assignRows(view, List.of(latestMap));
    latestRows = rows;
    List<Member> loadingWorkers =
        view.members().stream().filter(member -> !member.holdsRows(rows.get(member))).toList();
    double fillShare =
        loadingWorkers.stream().mapToDouble(worker -> worker.getUsage().fillShare()).sum();
    pendingTickCount = fillShare > pendingFillShare ? 0 : pendingTickCount + 1;
    pendingFillShare = fillShare;
    if (!loadingWorkers.isEmpty() && pendingTickCount < ACTIVATION_TIMEOUT_TICKS) {
      return false;
    }
    LOGGER.info("Queries follow placement map {}", latestMap.getVersion());
    activeMap = latestMap;
    return true;
  }

  /** Returns null unless {@code member} is a worker for which the latest map was planned. */
  @Nullable OwnedRows findOwnedRows(Member member, ClusterView view) {
    if (ownedRows == null) {
      ownedRows = assignRows(view, List.of(activeMap, latestMap));
    }
    return ownedRows.get(member);
  }

  /**
   * A worker that is suspected or loading keeps its rows. It is soon back, and every change makes
   * the others plan their loads again.
   */
  private Map<Member, OwnedRows> assignRows(ClusterView view, List<PlacementMap> maps) {
    Map<Member, OwnedRows> rows = assignRows(view.listJoinedWorkers(), maps);
    Set<Long> plannedHashes = Set.copyOf(latestMap.getWorkerHashes());
    rows.keySet().removeIf(worker -> !plannedHashes.contains(worker.getPlacementHash()));
    return rows;
  }

  private Map<Member, OwnedRows> assignRows(List<Member> workers, List<PlacementMap> maps) {
    Map<Member, OwnedRows> rows = new HashMap<>();
    for (Member worker : workers) {
      rows.put(
          worker,
          new OwnedRows(
              new OwnedRows.Units(new BitSet()),
              new OwnedRows.Units(new BitSet()),
              latestMap.getShardKeys()));
    }
    if (!workers.isEmpty()) {
      maps.stream().distinct().forEach(map -> addUnits(new WorkerRing(workers, map), rows));
    }
    return rows;
  }

  private static void addUnits(WorkerRing ring, Map<Member, OwnedRows> rows) {
    for (PlacementMap.Entry entry : ring.getMap().getEntries()) {
      PlacementUnit unit = entry.unit();
      IntFunction<OwnedRows> rowsByIndex =
          index -> Objects.requireNonNull(rows.get(ring.getWorker(index)));
      WorkerRing.Owners owners = ring.findAssignedOwners(unit.getKey());
      // A substitute keeps a unit until the returning owners have copied it.
      int holderIndex = ring.findOwners(unit.getKey()).firstIndex();
      if (holderIndex != owners.firstIndex()) {
        addUnit(unit, rowsByIndex.apply(holderIndex).second());
      }
      addUnit(unit, rowsByIndex.apply(owners.firstIndex()).first());
      // An absent owner soon returns or leaves the map. Until then, no substitute copies its units.
      if (owners.secondIndex() != owners.firstIndex() && owners.hasStandby()) {
        addUnit(unit, rowsByIndex.apply(owners.secondIndex()).second());
      }
      for (int index : ring.listPlannedReplicas(entry)) {
        if (index != owners.firstIndex()) {
          addUnit(unit, rowsByIndex.apply(index).second());
        }
      }
    }
  }

  private static void addUnit(PlacementUnit unit, OwnedRows.Units units) {
    if (unit.shard() instanceof Shard shard) {
      units.shards().add(shard);
    } else {
      units.buckets().set(unit.bucket());
    }
  }
}
