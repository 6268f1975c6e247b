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
 * <p>The most urgent level runs, subject to the {@link StarvationFloor}. Within a level, tenants
 * get CPU time in proportion to their weights (start-time fair queueing); a tenant's groups take
 * turns, and so do a group's tasks.
 *
 * <p>A tenant with a long backlog could fill the urgent levels with new queries forever, so its
 * groups are queued at {@link #BACKLOG_LEVEL}, where they keep their order among themselves.
 */
final class RunQueue {
  private static final int BACKLOG_LEVEL = PriorityLevels.LOWEST - 1;
  private static final int SEQUENCE_BITS = 56;

  /** A dequeued task and what is needed to charge its run. Each thread reuses one instance. */
  static final class Turn {
    @Nullable ScheduledTask task;
    @Nullable TenantQueue queue;

    /**
     * Further tasks of the group, which the thread runs or enqueues again. Charged with the first.
     */
    final ArrayDeque<ScheduledTask> followers = new ArrayDeque<>();

    /** The most urgent waiting level when the turn began. Only a more urgent one preempts it. */
    int urgentLevel;

    /** The levels that end the turn when they have a queued task. */
    int preemptingMask;
  }

  private final List<PriorityQueue<TenantQueue>> levels = new ArrayList<>();
  private final long[] levelVirtualNanos = new long[PriorityLevels.COUNT];
  private final Map<String, TenantState> activeTenants = new HashMap<>();
  private Map<String, Double> tenantWeights = Map.of();
  private final StarvationFloor floor;
  private final int maxBacklogCount;
  private int waitingMask;
  private long sequence;
  private volatile int publishedMask;

  RunQueue(int threadCount, long quantumNanos) {
    for (int level = 0; level < PriorityLevels.COUNT; level++) {
      levels.add(new PriorityQueue<>());
    }
    floor = new StarvationFloor(threadCount, quantumNanos);
    maxBacklogCount = 12 + 4 * threadCount;
  }

  /** Returns whether a task waits that is more urgent than {@code turn}. */
  boolean isPreempted(Turn turn) {
    return (publishedMask & turn.preemptingMask) != 0;
  }

  /** Returns whether one of the levels in {@code levelMask} has a queued task. */
  boolean hasTasks(int levelMask) {
    return (waitingMask & levelMask) != 0;
  }

  void setTenantWeights(Map<String, Double> weights) {
    tenantWeights = Map.copyOf(weights);
    activeTenants.forEach((name, tenant) -> tenant.weight = weights.getOrDefault(name, 1.0));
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
    turn.urgentLevel = Integer.numberOfTrailingZeros(waitingMask & levelMask);
    turn.preemptingMask = levelMask & ((1 << turn.urgentLevel) - 1);
    int level = floor.chooseLevel(waitingMask & levelMask);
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
    floor.recordRun(queue.level, turn.urgentLevel, elapsedNanos, waitingMask);
    if (requeue) {
      queueTask(task, tenant);
    } else if (--tenant.taskCount == 0) {
      activeTenants.remove(tenant.name);
    }
  }

  private void queueTask(ScheduledTask task, TenantState tenant) {
    task.group.addTask(task);
    if (task.group.queue == null) {
      attachGroup(task.group, tenant);
    }
  }

  private void attachGroup(ScheduledGroup group, TenantState tenant) {
    int ownLevel = group.isExpedited() ? 0 : group.getPriority();
    int level = ownLevel;
    if (ownLevel < PriorityLevels.LOWEST
        && ++tenant.backlogCount > maxBacklogCount * Math.max(1, tenant.weight)
        && !group.isExpedited()) {
      level = BACKLOG_LEVEL;
    }
    TenantQueue queue = tenant.getQueue(level);
    group.queue = queue;
    group.sortKey = ((long) ownLevel << SEQUENCE_BITS) | sequence++;
    queue.groups.add(group);
    if (queue.groups.size() == 1) {
      activateQueue(queue);
    }
  }

  private static void detachGroup(ScheduledGroup group, TenantState tenant) {
    if (group.sortKey >>> SEQUENCE_BITS < PriorityLevels.LOWEST) {
      tenant.backlogCount--;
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
