package io.sluice.runtime.scheduler;

/** A task that is registered with a scheduler. It is created idle; the first wake-up starts it. */
public interface TaskHandle extends Waker {
  /** Returns whether the task has returned {@link TaskStatus#FINISHED}. */
  boolean isFinished();
}
