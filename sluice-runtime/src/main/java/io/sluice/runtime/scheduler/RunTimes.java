package io.sluice.runtime.scheduler;

/**
 * The totals of a scheduler's foreground threads. They differ by the time for which a running task
 * has had no core.
 *
 * @param elapsedNanos the wall-clock time of all runs
 * @param cpuNanos the CPU time of the threads
 */
public record RunTimes(long elapsedNanos, long cpuNanos) {}
