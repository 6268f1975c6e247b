package io.sluice.cluster.balance;

import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.protocol.PlacementMap;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The halves of the workers that an upgrade restarts in turn. While there are any, they replace the
 * failure domains, absent workers stay in the map, and no unit moves for its load.
 *
 * @param firstHashes the placement hashes of the first half; empty outside an upgrade
 */
public record UpgradeHalves(Set<Long> firstHashes) {
  public static final UpgradeHalves NONE = new UpgradeHalves(Set.of());

  public static UpgradeHalves fromFirstHalf(Collection<String> nodeIds) {
    return new UpgradeHalves(
        nodeIds.stream()
            .map(String::strip)
            .filter(id -> !id.isEmpty())
            .map(Member::computePlacementHash)
            .collect(Collectors.toSet()));
  }

  /**
   * Returns how far each half has stored all units. It is 100 only once they have, and only if all
   * ids are those of workers.
   */
  public int computeHalvedPercent(ClusterView view) {
    List<Member> workers = view.listJoinedWorkers();
    if (!isActive() || workers.isEmpty()) {
      return 0;
    }
    double fillShare =
        workers.stream().mapToDouble(worker -> worker.getUsage().fillShare()).average().orElse(0);
    PlacementMap map = view.workers().getMap();
    // A misspelled id leaves its worker in the second half, although it stops with the first.
    return map.getWorkerHashes().containsAll(firstHashes)
            && (map.getWorkerHashes().size() == 1 || spansBothHalves(map.getWorkerHashes()))
            && isHalved(map)
            && workers.stream().allMatch(worker -> !worker.isCatchingUp())
        ? 100
        : (int) (99 * fillShare);
  }

  /** Returns whether {@code map} gives each unit an owner in each half that has workers. */
  boolean isHalved(PlacementMap map) {
    return isActive()
        && (!spansBothHalves(map.getWorkerHashes())
            || map.getEntries().stream()
                .allMatch(
                    entry -> spansBothHalves(List.of(entry.firstOwner(), entry.secondOwner()))));
  }

  boolean isActive() {
    return !firstHashes.isEmpty();
  }

  /** Returns whether each half has one of {@code workerHashes}. */
  boolean spansBothHalves(List<Long> workerHashes) {
    return workerHashes.stream().map(this::getHalfIndex).distinct().count() == 2;
  }

  long getHalfIndex(long workerHash) {
    return firstHashes.contains(workerHash) ? 0 : 1;
  }
}
