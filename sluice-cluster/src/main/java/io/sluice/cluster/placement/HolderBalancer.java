package io.sluice.cluster.placement;

import io.sluice.cluster.membership.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Moves units of one query from the workers that would finish last to their other holders
 * (journal/work-follows-speed.md). A worker's finish time is its work in flight plus that of the
 * query's units, times its slowdown. All work is in the ordinary rows of {@link CostModel}.
 *
 * <p>The other holder's memory and partial results are meant for its own units, so a unit moves
 * only for a clear gain.
 */
final class HolderBalancer {
  /** Units leave only a worker whose finish time exceeds the mean by this factor. */
  private static final double TOLERATED_EXCESS = 1.15;

  /** The other holder may read the rows from its disk, and hash the keys of two dictionaries. */
  private static final double MOVED_WORK_FACTOR = 1.3;

  /** Backlogs of equal workers vary by chance, and a move would not shorten them for long. */
  private static final double TARGET_BACKLOG_FACTOR = 2;

  /** On average, half of the work in flight is done. */
  private static final double REMAINING_SHARE = 0.5;

  /** One unit of the query. */
  static final class Unit {
    final long key;
    final long rowCount;
    Member worker;

    /** Another worker that holds the unit. */
    @Nullable Member alternative;

    Unit(long key, long rowCount, Member worker) {
      this.key = key;
      this.rowCount = rowCount;
      this.worker = worker;
    }
  }

  /** What one worker has to do, for each of its threads. */
  private static final class WorkerPlan {
    final double slowdown;
    final double backlog;
    double assignedWork;

    WorkerPlan(double slowdown, double backlog) {
      this.slowdown = slowdown;
      this.backlog = backlog;
    }

    double computeFinishTime() {
      return slowdown * (backlog + assignedWork);
    }
  }

  private final Map<Member, WorkerPlan> plans = new LinkedHashMap<>();
  private final double workPerRow;
  private final double moveWork;
  private final ToLongFunction<Member> backlogs;
  private double meanWork;

  /**
   * Creates a balancer for one query.
   *
   * @param moveWork the least gain for which a unit moves
   * @param backlogs returns the work that precedes the query on each thread of a worker
   */
  HolderBalancer(double workPerRow, long moveWork, ToLongFunction<Member> backlogs) {
    this.workPerRow = workPerRow;
    this.moveWork = (double) moveWork;
    this.backlogs = backlogs;
  }

  /** Changes the workers of {@code units}. Each moves at most once. */
  void balanceUnits(List<Unit> units) {
    units.forEach(unit -> getPlan(unit.worker).assignedWork += computeWork(unit, unit.worker));
    meanWork = plans.values().stream().mapToDouble(plan -> plan.assignedWork).average().orElse(0);
    double toleratedTime =
        TOLERATED_EXCESS
            * plans.values().stream()
                .mapToDouble(WorkerPlan::computeFinishTime)
                .average()
                .orElse(0);
    List<Unit> candidates = new ArrayList<>();
    for (Unit unit : units) {
      if (unit.alternative != null && estimateFinishTime(unit.worker) > toleratedTime) {
        candidates.add(unit);
      }
    }
    candidates.sort(Comparator.comparingLong(unit -> -unit.rowCount));
    for (Unit unit : candidates) {
      if (unit.alternative instanceof Member target
          && estimateFinishTime(unit.worker) > toleratedTime) {
        moveIfFaster(unit, target);
      }
    }
  }

  /** Returns the time that {@code worker} would need for a mean share of the balanced units. */
  double estimateMeanShareTime(Member worker) {
    WorkerPlan plan = getPlan(worker);
    return plan.slowdown * (plan.backlog + meanWork);
  }

  private double estimateFinishTime(Member worker) {
    return getPlan(worker).computeFinishTime();
  }

  private void moveIfFaster(Unit unit, Member target) {
    WorkerPlan sourcePlan = getPlan(unit.worker);
    WorkerPlan targetPlan = getPlan(target);
    double movedWork = MOVED_WORK_FACTOR * computeWork(unit, target);
    double targetWork =
        TARGET_BACKLOG_FACTOR * targetPlan.backlog + targetPlan.assignedWork + movedWork;
    if (targetPlan.slowdown * targetWork + moveWork < sourcePlan.computeFinishTime()
        && !target.isSlowerThan(unit.worker)) {
      sourcePlan.assignedWork -= computeWork(unit, unit.worker);
      targetPlan.assignedWork += movedWork;
      unit.worker = target;
    }
  }

  private double computeWork(Unit unit, Member worker) {
    return workPerRow * (double) unit.rowCount / worker.getDescription().threadCount();
  }

  private WorkerPlan getPlan(Member worker) {
    return plans.computeIfAbsent(
        worker,
        _ ->
            new WorkerPlan(
                worker.getSlowdown().getFactor(),
                REMAINING_SHARE * (double) backlogs.applyAsLong(worker)));
  }
}
