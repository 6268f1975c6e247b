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
 * failure domains, and absent workers stay in the map.
 *
 * @param firstHashes the placement hashes of the first half; empty outside an upgrade
 */
public record UpgradeHalves(Set<Long> firstHashes) {
  public static final UpgradeHalves NONE = new UpgradeHalves(Set.of());

  public static UpgradeHalves fromFirstHalf(Collection<String> nodeIds) {
    return new UpgradeHalves(
        nodeIds.stream().map(Member::computePlacementHash).collect(Collectors.toSet()));
  }

  /** Returns how far each half has stored all units. It is 100 only once they have. */
  public int computeHalvedPercent(ClusterView view) {
    PlacementMap map = view.workers().getMap();
    List<Member> workers = view.listJoinedWorkers();
    if (!isActive() || workers.isEmpty()) {
      return 0;
    }
    boolean isHalved =
        !spansBothHalves(map.getWorkerHashes())
            || map.getEntries().stream()
                .allMatch(
                    entry -> spansBothHalves(List.of(entry.firstOwner(), entry.secondOwner())));
    double fillShare =
        workers.stream().mapToDouble(worker -> worker.getUsage().fillShare()).average().orElse(0);
    return isHalved
            && workers.stream()
                .allMatch(worker -> worker.getCacheProgress().hasStoredAssignedRows())
        ? 100
        : (int) (99 * fillShare);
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
