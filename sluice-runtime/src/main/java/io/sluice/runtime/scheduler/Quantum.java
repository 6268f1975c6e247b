package io.sluice.runtime.scheduler;

/** One run of a task on a thread. */
@FunctionalInterface
public interface Quantum {
  /** A quantum that never ends, for running a task outside a scheduler. */
  Quantum UNLIMITED = () -> false;

  /** Returns whether the task must return to the scheduler. Cheap enough to call for each batch. */
  boolean shouldYield();

  /** Returns for how long the run's thread has had no core since the previous call. */
  default long takeDescheduledNanos() {
    return 0;
  }
}
