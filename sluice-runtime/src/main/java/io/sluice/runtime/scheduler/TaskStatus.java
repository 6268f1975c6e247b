package io.sluice.runtime.scheduler;

/** The outcome of one run of a task. */
public enum TaskStatus {
  /** The task has more work and is queued again. */
  YIELDED,
  /** The task runs again after its next wake-up, including one that arrived during this run. */
  BLOCKED,
  /** The task never runs again. */
  FINISHED
}
