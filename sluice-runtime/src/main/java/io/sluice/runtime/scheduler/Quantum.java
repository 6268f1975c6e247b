package io.sluice.runtime.scheduler;

/** One run of a task on a thread. */
@FunctionalInterface
public interface Quantum {
  /** A quantum that never ends, for running a task outside a scheduler. */
  Quantum UNLIMITED = () -> false;

  /** Returns whether the task must return to the scheduler. Cheap enough to call for each batch. */
  boolean shouldYield();
}
