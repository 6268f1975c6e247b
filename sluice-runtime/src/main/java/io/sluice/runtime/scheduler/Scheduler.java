package io.sluice.runtime.scheduler;

import java.util.Map;

/** Runs the tasks of all queries on a node. Thread-safe. */
public interface Scheduler {
  /** Creates the group for one query, charged to {@code tenant}. A group needs no cleanup. */
  TaskGroup createGroup(String tenant);

  /** Replaces the tenants' shares within each priority level. The default weight is 1. */
  void setTenantWeights(Map<String, Double> weights);

  /** Returns the number of compute threads. */
  int getThreadCount();

  RunTimes measureRunTimes();
}
