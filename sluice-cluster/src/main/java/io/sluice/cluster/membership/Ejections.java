package io.sluice.cluster.membership;

import io.sluice.cluster.protocol.PlacementMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The active workers that get only shadow attempts, while other owners serve their units.
 *
 * @param ring the ring that includes {@code workers}, and so tells which units they would serve
 */
public record Ejections(List<Member> workers, WorkerRing ring) {
  /** Bounds the load that slow workers pass to the others. One may always be ejected. */
  private static final int WORKERS_PER_EJECTION = 5;

  /** Selects the slow workers of {@code ring} that can be spared. */
  static Ejections selectWorkers(WorkerRing ring) {
    Set<Long> fastHashes =
        ring.listWorkers().stream()
            .filter(worker -> !worker.isSlow() && !worker.getCacheProgress().isFillingCache())
            .map(Member::getPlacementHash)
            .collect(Collectors.toSet());
    List<Member> ejected =
        ring.listWorkers().stream()
            .filter(worker -> worker.isSlow() && isReplaceable(worker, fastHashes, ring.getMap()))
            .limit(Math.max(1, ring.getWorkerCount() / WORKERS_PER_EJECTION))
            .toList();
    return new Ejections(ejected, ring);
  }

  /** Returns whether the progress of other owners' loads has changed who can be spared. */
  boolean isOutdated() {
    return !selectWorkers(ring).workers.equals(workers);
  }

  /** Any owner answers sooner than a substitute, which has yet to load the unit. */
  private static boolean isReplaceable(Member worker, Set<Long> fastHashes, PlacementMap map) {
    long hash = worker.getPlacementHash();
    return !fastHashes.isEmpty()
        && map.getEntries().stream()
            .filter(entry -> entry.firstOwner() == hash || entry.secondOwner() == hash)
            .allMatch(entry ->
                fastHashes.contains(entry.firstOwner())
                    || fastHashes.contains(entry.secondOwner()));
  }
}
