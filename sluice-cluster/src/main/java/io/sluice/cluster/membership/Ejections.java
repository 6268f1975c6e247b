package io.sluice.cluster.membership;

import io.sluice.cluster.protocol.PlacementMap;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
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
        selectReplaceable(ring, Member::isEjectable, Ejections::hasLoadedUnit)
            .limit(Math.max(1, ring.getWorkerCount() / WORKERS_PER_EJECTION));
    Stream<Member> coldWorkers =
        selectReplaceable(ring, Ejections::isCold, (worker, _) -> !worker.hasLastingBacklog());
    return new Ejections(Stream.concat(slowWorkers, coldWorkers).distinct().toList(), ring);
  }

  /** Returns whether other owners' loads or backlogs have changed who can be spared. */
  boolean isOutdated() {
    return !selectWorkers(ring).workers.equals(workers);
  }

  /** Returns whether a slow worker is ejected that {@code previous} had not ejected. */
  boolean hasNewSlowWorker(Ejections previous) {
    return workers.stream()
        .anyMatch(worker -> worker.isSlow() && !previous.workers.contains(worker));
  }

  private static boolean isCold(Member worker) {
    return worker.isCompiling && !worker.hasServed;
  }

  /** A worker that holds a unit can serve it, whatever else it is still loading. */
  private static boolean hasLoadedUnit(Member worker, long key) {
    CacheProgress progress = worker.getCacheProgress();
    return progress.holdsUnit(key) || !progress.isFillingCache();
  }

  /** Any owner answers sooner than a substitute, which has yet to load the unit. */
  private static Stream<Member> selectReplaceable(
      WorkerRing ring, Predicate<Member> isCandidate, BiPredicate<Member, Long> canServeUnit) {
    Predicate<Member> isFast = worker -> !worker.isSlow() && !isCold(worker);
    boolean hasFastWorker = ring.listWorkers().stream().anyMatch(isFast);
    return ring.listWorkers().stream()
        .filter(isCandidate)
        .filter(worker ->
            hasFastWorker
                && hasOtherOwners(
                    worker, ring, canServeUnit.and((other, _) -> isFast.test(other))));
  }

  private static boolean hasOtherOwners(
      Member worker, WorkerRing ring, BiPredicate<Member, Long> canReplace) {
    for (PlacementMap.Entry entry : ring.getMap().getEntries()) {
      WorkerRing.Owners owners = ring.findOwners(entry.unit().getKey());
      Member first = ring.getWorker(owners.firstIndex());
      Member second = owners.hasStandby() ? ring.getWorker(owners.secondIndex()) : first;
      if ((first == worker || second == worker)
          && !canReplace.test(first == worker ? second : first, owners.key())) {
        return false;
      }
    }
    return true;
  }
}
