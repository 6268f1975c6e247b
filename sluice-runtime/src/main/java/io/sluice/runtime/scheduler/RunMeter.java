package io.sluice.runtime.scheduler;

import java.util.function.LongSupplier;

/**
 * Divides the runs of one thread into CPU time and time without a core. Confined to that thread.
 *
 * <p>Reading a thread's CPU clock is a system call, which costs as much as a short run. The meter
 * reads it once for each {@link #READING_INTERVAL_NANOS} of run time, and deducts what the clock
 * lacks from the current run. A preemption makes its run long, so it is deducted from the right one
 * (journal/critical-path.md).
 */
final class RunMeter {
  private static final long READING_INTERVAL_NANOS = 200_000;

  private final LongSupplier cpuClock;
  private long lastCpuReadingNanos;

  /** The duration of the ended runs since the last reading. */
  private long unverifiedNanos;

  private long runStartNanos;

  /** The start of the run, or its last reading. */
  private long intervalStartNanos;

  private long descheduledNanos;
  private long takenDescheduledNanos;

  RunMeter(LongSupplier cpuClock) {
    this.cpuClock = cpuClock;
  }

  void startRun(long nowNanos) {
    runStartNanos = nowNanos;
    intervalStartNanos = nowNanos;
    descheduledNanos = 0;
    takenDescheduledNanos = 0;
  }

  /** Returns the CPU time of the current run so far. */
  long measureCpuNanos(long nowNanos) {
    readClockIfDue(nowNanos);
    return nowNanos - runStartNanos - descheduledNanos;
  }

  /** Returns the current run's time without a core that no earlier call has returned. */
  long takeDescheduledNanos(long nowNanos) {
    readClockIfDue(nowNanos);
    long addedNanos = descheduledNanos - takenDescheduledNanos;
    takenDescheduledNanos = descheduledNanos;
    return addedNanos;
  }

  /** Ends the current run, and returns its CPU time. */
  long finishRun(long nowNanos) {
    long cpuNanos = measureCpuNanos(nowNanos);
    unverifiedNanos += nowNanos - intervalStartNanos;
    return cpuNanos;
  }

  private void readClockIfDue(long nowNanos) {
    long intervalNanos = nowNanos - intervalStartNanos;
    if (unverifiedNanos + intervalNanos >= READING_INTERVAL_NANOS) {
      long readingNanos = cpuClock.getAsLong();
      long missingNanos = unverifiedNanos + intervalNanos - (readingNanos - lastCpuReadingNanos);
      descheduledNanos += Math.clamp(missingNanos, 0, intervalNanos);
      lastCpuReadingNanos = readingNanos;
      unverifiedNanos = 0;
      intervalStartNanos = nowNanos;
    }
  }
}
