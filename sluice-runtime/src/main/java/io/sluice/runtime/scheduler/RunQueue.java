package io.sluice.runtime.scheduler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The scheduling policy. Not thread-safe, except for {@link #isPreempted}.
 *
 * <p>The highest waiting level, which has the lowest number, runs, subject to the {@link
 * StarvationFloor}. Within a level, tenants get CPU time in proportion to their weights (start-time
 * fair queueing). A tenant's groups run by earliest virtual deadline, which is the group's arrival
 * plus a multiple of its CPU time: a new group overtakes an old one only for a time proportional to
 * that one's size. At the lowest level they take turns, as a group's tasks always do.
 *
 * <p>A tenant with a long backlog could fill the foreground levels with new queries forever, so its
 * groups are queued at {@link #BACKLOG_LEVEL}. Longer groups do not count against a shorter one.
 * Those of a tenant that exceeds its {@linkplain TenantShares share} are queued at the lowest
 * level.
 */
final class RunQueue {
  private static final int BACKLOG_LEVEL = PriorityLevels.LOWEST - 1;
  private static final int LAST_FOREGROUND = PriorityLevels.FIRST_BACKGROUND - 1;
  private static final int BACKLOG_HOLD_QUANTA = 50;

  /** Several times the wait of a heavy group for its floor. */
  private static final int HEAVY_HOLD_QUANTA = 1000;

  private static final int DEADLINE_STRETCH = 8;

  /**
   * Each switch between large queries evicts their state from the CPU's caches. A turn is no longer
   * than the CPU time of a query that waits for it. Background levels may hold backlogs of tiny
   * queries.
   */
  private static final int[] QUANTA_BY_TOP_LEVEL = {1, 1, 2, 8, 8, 1, 1, 1};

  /** A backlog with over four times the CPU time of the foreground levels is a flood. */
  private static final double BACKLOG_WEIGHT = 0.25;

  /** Queries at level 0 load the network threads more than the compute threads. */
  private static final double TINY_BACKLOG_WEIGHT = 2;

  /** A dequeued task and what is needed to charge its run. Each thread reuses one instance. */
  static final class Turn {
    @Nullable ScheduledTask task;
    @Nullable TenantQueue queue;

    /**
     * Further tasks of the group, which the thread runs or enqueues again. Charged with the first.
     */
    final ArrayDeque<ScheduledTask> followers = new ArrayDeque<>();

    /** The highest waiting level when the turn began. Only a higher one preempts it. */
    int topLevel;

    /** The levels that end the turn when they have a queued task. */
    int preemptingMask;

    /** Returns how many quanta the turn may last if nothing preempts it. */
    int countQuanta() {
      return QUANTA_BY_TOP_LEVEL[topLevel];
    }
  }

  private final List<PriorityQueue<TenantQueue>> levels = new ArrayList<>();
  private final long[] levelVirtualNanos = new long[PriorityLevels.COUNT];
  private final Map<String, TenantState> activeTenants = new HashMap<>();
  private Map<String, Double> tenantWeights = Map.of();
  private final StarvationFloor floor;
  private final TenantShares shares;
  private final int maxLargeLightCount;
  private final int maxBacklogCount;
  private final long backlogHoldNanos;
  private final long heavyHoldNanos;
  private int waitingMask;
  private int largeLightCount;
  private long sequence;

  /** The CPU time of all turns, which is the clock of the deadlines. */
  private long totalRunNanos;

  private long backlogEndNanos;

  /** Until this value of {@link #totalRunNanos}, a heavy group counts as present. */
  private long heavyEndNanos;

  /** The recent time at the foreground levels, minus the weighted time at the backlog level. */
  private long backlogBalanceNanos;

  private volatile int publishedMask;

  RunQueue(int threadCount, long quantumNanos) {
    for (int level = 0; level < PriorityLevels.COUNT; level++) {
      levels.add(new PriorityQueue<>());
    }
    floor = new StarvationFloor(threadCount, quantumNanos);
    shares = new TenantShares(threadCount, quantumNanos);
    maxLargeLightCount = 2 + 2 * threadCount;
    maxBacklogCount = 12 + 3 * threadCount;
    backlogHoldNanos = BACKLOG_HOLD_QUANTA * quantumNanos * threadCount;
    heavyHoldNanos = HEAVY_HOLD_QUANTA * quantumNanos * threadCount;
  }

  /** Returns whether a task waits at a higher level than that of {@code turn}. */
  boolean isPreempted(Turn turn) {
    return (publishedMask & turn.preemptingMask) != 0;
  }

  /** Returns whether one of the levels in {@code levelMask} has a queued task. */
  boolean hasTasks(int levelMask) {
    return (waitingMask & levelMask) != 0;
  }

  /**
   * Returns whether a tenant has recently had a backlog while the others caused much of the load
   * too. One tenant's flood is no overload.
   */
  boolean isOverloaded() {
    return totalRunNanos < backlogEndNanos && backlogBalanceNanos >= 0;
  }

  void setTenantWeights(Map<String, Double> weights) {
    tenantWeights = Map.copyOf(weights);
    activeTenants.forEach((name, tenant) -> {
      tenant.weight = weights.getOrDefault(name, 1.0);
      tenant.periodNanos = 0;
      tenant.excessNanos = 0;
    });
    activeTenants.values().removeIf(TenantState::isUnused);
  }

  /** Queues {@code task} and returns the level at which it waits. */
  int addTask(ScheduledTask task) {
    ScheduledGroup group = task.group;
    TenantState tenant = activeTenants.get(group.getTenant());
    if (tenant == null) {
      tenant =
          new TenantState(group.getTenant(), tenantWeights.getOrDefault(group.getTenant(), 1.0));
      activeTenants.put(tenant.name, tenant);
    }
    tenant.taskCount++;
    queueTask(task, tenant);
    publishMask();
    return Objects.requireNonNull(group.queue).level;
  }

  /** Moves a queued group to the level that it has now. */
  void requeueGroup(ScheduledGroup group) {
    TenantQueue queue = group.queue;
    if (queue == null) {
      return;
    }
    queue.groups.remove(group);
    detachGroup(group, queue.tenant);
    if (queue.groups.isEmpty()) {
      levels.get(queue.level).remove(queue);
      updateMask(queue.level);
    }
    attachGroup(group, queue.tenant);
    publishMask();
  }

  /** Fills {@code turn} with the next task of the levels in {@code levelMask}, which have one. */
  void startTurn(Turn turn, int levelMask) {
    turn.topLevel = Integer.numberOfTrailingZeros(waitingMask & levelMask);
    turn.preemptingMask = levelMask & ((1 << turn.topLevel) - 1);
    int level =
        floor.chooseLevel(waitingMask & levelMask, levelMask != PriorityLevels.ALL_LEVELS_MASK);
    TenantQueue queue = levels.get(level).remove();
    levelVirtualNanos[level] = Math.max(levelVirtualNanos[level], queue.startNanos);
    ScheduledGroup group = queue.groups.remove();
    detachGroup(group, queue.tenant);
    if (queue.groups.isEmpty()) {
      updateMask(level);
    } else {
      activateQueue(queue);
    }
    turn.task = group.removeTask();
    turn.queue = queue;
    while (group.hasTasks() && turn.followers.size() + 1 < group.burstLength) {
      turn.followers.add(group.removeTask());
      queue.tenant.taskCount--;
    }
    if (group.hasTasks()) {
      attachGroup(group, queue.tenant);
    }
  }

  /** Charges a completed turn. */
  void finishTurn(Turn turn, long elapsedNanos, boolean requeue) {
    ScheduledTask task = Objects.requireNonNull(turn.task);
    TenantQueue queue = Objects.requireNonNull(turn.queue);
    TenantState tenant = queue.tenant;
    turn.task = null;
    task.group.addCpuNanos(elapsedNanos);
    queue.virtualNanos += (long) (elapsedNanos / tenant.weight);
    totalRunNanos += elapsedNanos;
    if (task.group.getPriority() > PriorityLevels.FIRST_BACKGROUND && !task.group.isLight()) {
      heavyEndNanos = totalRunNanos + heavyHoldNanos;
    }
    if (queue.level < PriorityLevels.FIRST_BACKGROUND) {
      changeBacklogBalance(elapsedNanos);
    } else if (queue.level == BACKLOG_LEVEL) {
      double weight = task.group.getPriority() == 0 ? TINY_BACKLOG_WEIGHT : BACKLOG_WEIGHT;
      changeBacklogBalance((long) (-weight * elapsedNanos));
    }
    floor.recordRun(queue.level, queue.level != turn.topLevel, elapsedNanos, waitingMask);
    boolean endsPeriod = !tenantWeights.isEmpty() && shares.recordRun(tenant, elapsedNanos);
    if (requeue) {
      queueTask(task, tenant);
    } else if (--tenant.taskCount == 0 && tenant.isUnused()) {
      activeTenants.remove(tenant.name);
    }
    if (endsPeriod) {
      shares.endPeriod(activeTenants.values());
      activeTenants.values().removeIf(TenantState::isUnused);
    }
  }

  private void changeBacklogBalance(long changeNanos) {
    backlogBalanceNanos =
        Math.clamp(backlogBalanceNanos + changeNanos, -backlogHoldNanos, backlogHoldNanos);
  }

  private void queueTask(ScheduledTask task, TenantState tenant) {
    task.group.addTask(task);
    if (task.group.queue == null) {
      attachGroup(task.group, tenant);
    }
  }

  /**
   * Beside heavy groups, a light one descends no further than the last foreground level. Their
   * exchanges, spills and garbage collection would take the cores from a background thread. Nor
   * does a wide one, because one of its many machines nearly always has such work.
   *
   * <p>That prediction can be wrong. So none stays there while many such groups wait, or beside a
   * group of its tenant that is there in its own right.
   */
  private boolean mayKeepInForeground(ScheduledGroup group, TenantState tenant) {
    return (group.isWide() || totalRunNanos < heavyEndNanos)
        && largeLightCount <= maxLargeLightCount
        && tenant.queuedCounts[LAST_FOREGROUND] == tenant.keptCount;
  }

  private void attachGroup(ScheduledGroup group, TenantState tenant) {
    int level = group.isExpedited() ? 0 : group.getPriority();
    group.isLargeLight = level > LAST_FOREGROUND && group.isLight();
    largeLightCount += group.isLargeLight ? 1 : 0;
    group.isKept = group.isLargeLight && mayKeepInForeground(group, tenant);
    if (group.isKept) {
      level = LAST_FOREGROUND;
      tenant.keptCount++;
    }
    group.countedLevel =
        level < PriorityLevels.FIRST_BACKGROUND && !group.isExpedited() ? level : -1;
    if (group.countedLevel >= 0) {
      tenant.queuedCounts[group.countedLevel]++;
    }
    boolean hasBacklog =
        group.isBacklogged()
            || tenant.countQueuedGroups(group.countedLevel)
                > maxBacklogCount * Math.max(1, tenant.weight);
    if (hasBacklog && !group.isExpedited()) {
      level = Math.max(level, BACKLOG_LEVEL);
      backlogEndNanos = totalRunNanos + backlogHoldNanos;
    }
    if (shares.exceedsShare(tenant) && !group.isExpedited()) {
      level = PriorityLevels.LOWEST;
    }
    if (group.arrivalNanos < 0) {
      group.arrivalNanos = totalRunNanos++;
    }
    TenantQueue queue = tenant.getQueue(level);
    group.queue = queue;
    if (level == PriorityLevels.LOWEST) {
      group.sortKey = sequence++;
    } else {
      group.sortKey =
          group.isExpedited()
              ? 0
              : group.arrivalNanos + DEADLINE_STRETCH * group.getTotalCpuNanos();
    }
    queue.groups.add(group);
    if (queue.groups.size() == 1) {
      activateQueue(queue);
    }
  }

  private void detachGroup(ScheduledGroup group, TenantState tenant) {
    largeLightCount -= group.isLargeLight ? 1 : 0;
    tenant.keptCount -= group.isKept ? 1 : 0;
    if (group.countedLevel >= 0) {
      tenant.queuedCounts[group.countedLevel]--;
    }
    group.queue = null;
  }

  private void activateQueue(TenantQueue queue) {
    queue.virtualNanos = Math.max(queue.virtualNanos, levelVirtualNanos[queue.level]);
    queue.startNanos = queue.virtualNanos;
    queue.sequence = sequence++;
    levels.get(queue.level).add(queue);
    waitingMask |= 1 << queue.level;
  }

  private void updateMask(int level) {
    if (levels.get(level).isEmpty()) {
      waitingMask &= ~(1 << level);
    }
  }

  /**
   * Updates {@link #isPreempted} after turns have finished or started. Every running task reads the
   * mask, so its cache line is written only on a change.
   */
  void publishMask() {
    if (waitingMask != publishedMask) {
      publishedMask = waitingMask;
    }
  }
}
