package io.sluice.runtime.scheduler;

/** The tasks of one query on one node, which share CPU accounting and priority. Thread-safe. */
public interface TaskGroup {
  /** Creates an idle task. */
  TaskHandle createTask(Task task);

  String getTenant();

  /** Returns how many threads would run an urgent task at once. The count may be outdated. */
  int countIdleThreads();

  /**
   * Returns the CPU time of the group's completed runs on this node, and of the caller's current
   * run.
   */
  long getCpuNanos();

  /** Returns the CPU time of the query's completed runs on all nodes, which sets its priority. */
  long getTotalCpuNanos();

  /** Schedules the group as part of a backlog of its tenant, most of which waits for admission. */
  void markBacklogged();

  /**
   * Keeps the group on the foreground threads beside heavy groups, until it has used {@link
   * PriorityLevels#MAX_LIGHT_CPU_NANOS}.
   */
  void markLight();

  /**
   * Records that many nodes wait for the group, so that a light one is kept without heavy groups
   * too.
   */
  void markWide();

  /** Returns whether the query is marked as light, and its CPU time has not disproved that. */
  boolean isLight();

  /** Returns whether a task waits for a thread. */
  boolean hasQueuedTasks();

  /** Charges CPU time that a thread outside the scheduler has used for the query. */
  void addCpuNanos(long addedNanos);

  /** Sets the CPU time that the query has used on other nodes, which counts toward its decay. */
  void setRemoteCpuNanos(long remoteCpuNanos);

  /** Sets the predicted CPU time, which counts instead of the total until that exceeds it. */
  void setInitialCpuNanos(long initialCpuNanos);

  /**
   * Returns the priority level, from 0 (the highest) to {@link PriorityLevels#LOWEST}. It never
   * rises. Socket writes and storage reads use it too.
   */
  int getPriority();

  /**
   * Returns whether the caller's current run may take many quanta. If not, the task must yield. Its
   * next run may in either case, unless the group is expedited.
   */
  boolean tryStartLongStep();

  /** Schedules the group at the highest level, so that a cancelled query releases its memory. */
  void expediteTasks();
}
