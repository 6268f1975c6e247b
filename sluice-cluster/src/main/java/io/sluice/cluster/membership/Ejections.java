package io.sluice.cluster.membership;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The active workers that get only shadow attempts, while other owners serve their units.
 *
 * @param ring the ring that includes {@code workers}, and so tells which units they would serve
 */
public record Ejections(List<Member> workers, WorkerRing ring) {
  /** Bounds the load that slow workers pass to the others. One may always be ejected. */
  private static final int WORKERS_PER_EJECTION = 5;

  /**
   * Selects the workers of {@code ring} that can be spared, among those that are slow or have yet
   * to compile their code. The latter are needed once another owner of their units has a backlog.
   */
  static Ejections selectWorkers(WorkerRing ring) {
    Stream<Member> slowWorkers =
        selectReplaceable(
                ring,
                worker -> worker.speed.isEjectable(),
                worker -> !worker.getCacheProgress().isFillingCache())
            .limit(Math.max(1, ring.getWorkerCount() / WORKERS_PER_EJECTION));
    Stream<Member> coldWorkers =
        selectReplaceable(ring, Ejections::isCold, worker -> !worker.hasLastingBacklog());
    return new Ejections(Stream.concat(slowWorkers, coldWorkers).distinct().toList(), ring);
  }

  /** Returns whether other owners' loads or backlogs have changed who can be spared. */
  boolean isOutdated() {
    return !selectWorkers(ring).workers.equals(workers);
  }

  private static boolean isCold(Member worker) {
    return worker.isCompiling && !worker.hasServed;
  }

  /** Any owner answers sooner than a substitute, which has yet to load the unit. */
  private static Stream<Member> selectReplaceable(
      WorkerRing ring, Predicate<Member> isCandidate, Predicate<Member> canReplace) {
    Set<Long> fastHashes =
        ring.listWorkers().stream()
            .filter(worker -> !worker.isSlow() && !isCold(worker))
            .filter(canReplace)
            .map(Member::getPlacementHash)
            .collect(Collectors.toSet());
    return ring.listWorkers().stream()
        .filter(isCandidate)
        .filter(worker -> !fastHashes.isEmpty() && hasFastOwners(worker, fastHashes, ring));
  }

  private static boolean hasFastOwners(Member worker, Set<Long> fastHashes, WorkerRing ring) {
    IntPredicate isFast = index -> fastHashes.contains(ring.getWorker(index).getPlacementHash());
    return ring.getMap().getEntries().stream()
        .map(entry -> ring.findOwners(entry.unit().getKey()))
        .filter(owners ->
            ring.getWorker(owners.firstIndex()) == worker
                || (owners.hasStandby() && ring.getWorker(owners.secondIndex()) == worker))
        .allMatch(owners ->
            isFast.test(owners.firstIndex())
                || (owners.hasStandby() && isFast.test(owners.secondIndex())));
  }
}
