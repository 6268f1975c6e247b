package io.sluice.runtime.scheduler;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The scheduling state of a tenant, which exists while it has tasks or recent CPU time to account
 * for.
 */
final class TenantState {
  final String name;
  double weight;

  /** The tenant's queued and running tasks. */
  int taskCount;

  /** The CPU time in the current period of {@link TenantShares}. */
  long periodNanos;

  /** The recent CPU time beyond its share. */
  long excessNanos;

  /** The tenant's queued groups, by their own foreground level. */
  final int[] queuedCounts = new int[PriorityLevels.FIRST_BACKGROUND];

  /** Those of them that are {@linkplain ScheduledGroup#isKept kept} in the foreground. */
  int keptCount;

  private final @Nullable TenantQueue[] queues = new TenantQueue[PriorityLevels.COUNT];

  TenantState(String name, double weight) {
    this.name = name;
    this.weight = weight;
  }

  /** Counts the queued groups whose own level is the foreground {@code level} or a higher one. */
  int countQueuedGroups(int level) {
    int count = 0;
    for (int index = 0; index <= level; index++) {
      count += queuedCounts[index];
    }
    return count;
  }

  boolean hasQueuedGroups() {
    return Arrays.stream(queues).anyMatch(queue -> queue != null && !queue.groups.isEmpty());
  }

  boolean isUnused() {
    return taskCount == 0 && periodNanos == 0 && excessNanos == 0;
  }

  TenantQueue getQueue(int level) {
    TenantQueue queue = queues[level];
    if (queue == null) {
      queue = new TenantQueue(this, level);
      queues[level] = queue;
    }
    return queue;
  }
}
