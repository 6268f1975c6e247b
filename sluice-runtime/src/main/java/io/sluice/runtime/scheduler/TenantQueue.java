package io.sluice.runtime.scheduler;

import java.util.Comparator;
import java.util.PriorityQueue;

/** The queued groups of one tenant at one priority level. */
final class TenantQueue implements Comparable<TenantQueue> {
  private static final Comparator<ScheduledGroup> GROUP_ORDER =
      (left, right) -> Long.compare(left.sortKey, right.sortKey);

  final TenantState tenant;
  final int level;
  final PriorityQueue<ScheduledGroup> groups = new PriorityQueue<>(2, GROUP_ORDER);

  /** The CPU time that the tenant has used at this level, divided by its weight. */
  long virtualNanos;

  /** The value of {@link #virtualNanos} when this queue entered its level's heap. */
  long startNanos;

  /** Breaks ties of {@link #startNanos} in order of arrival. */
  long sequence;

  TenantQueue(TenantState tenant, int level) {
    this.tenant = tenant;
    this.level = level;
  }

  @Override
  public int compareTo(TenantQueue other) {
    int order = Long.compare(startNanos, other.startNanos);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }
}
