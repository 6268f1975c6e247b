package io.sluice.runtime.scheduler;

/** Resumes a blocked task. */
@FunctionalInterface
public interface Waker {
  /**
   * Causes at least one more run of the task, unless it has finished. Thread-safe and non-blocking;
   * never runs the task on the calling thread. Tasks tolerate spurious calls.
   */
  void wake();
}
