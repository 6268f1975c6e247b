package io.sluice.runtime.scheduler;

/**
 * Resumable work. At most one thread runs a task at a time, and each run happens before the next.
 */
@FunctionalInterface
public interface Task {
  /**
   * Works until the task finishes, must wait, or {@code quantum} ends. Never blocks the thread. A
   * task reports its own failures: if this method throws, the scheduler logs that and drops the
   * task.
   */
  TaskStatus run(Quantum quantum);
}
