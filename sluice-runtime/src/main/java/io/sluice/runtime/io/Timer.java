package io.sluice.runtime.io;

/** Runs actions after a delay. Thread-safe. */
public interface Timer {
  /** A scheduled action. */
  @FunctionalInterface
  interface Timeout {
    /** Prevents the action from running, unless it has started. */
    void cancel();
  }

  /** Runs the non-blocking {@code action} once, after {@code delayNanos}. */
  Timeout scheduleAction(long delayNanos, Runnable action);
}
