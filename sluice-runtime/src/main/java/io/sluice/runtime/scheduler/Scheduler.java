package io.sluice.runtime.scheduler;

/** Runs the tasks of all queries on a node. Thread-safe. */
public interface Scheduler {
  /** Creates the group for one query, charged to {@code tenant}. A group needs no cleanup. */
  TaskGroup createGroup(String tenant);

  /** Sets the share of {@code tenant} within each priority level. The default weight is 1. */
  void setTenantWeight(String tenant, double weight);

  /** Returns the number of compute threads. */
  int getThreadCount();
}
