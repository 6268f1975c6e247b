package io.sluice.cluster.membership;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * The factor by which a worker takes longer for the same work than an undisturbed median worker
 * (journal/work-follows-speed.md). Thread-safe.
 *
 * <p>It is the product of two moving averages: the CPU time that the worker needs beside the others
 * of the same attempt, and the wall-clock time of its runs for that CPU time. Both return to 1
 * without samples, so a worker that gets no work is tried again.
 */
public final class Slowdown {
  /** Samples of this much time replace half of an average. */
  private static final double HALF_LIFE_SAMPLE_NANOS = 500e6;

  /** A half-life of about a minute, in the membership's ticks. */
  private static final double DECAY_PER_TICK = Math.pow(0.5, 1.0 / 1_200);

  /** One sample may be due to a collection pause or to a cold cache. */
  private static final double MAX_SAMPLE_FACTOR = 8;

  private static final double MAX_SAMPLE_WEIGHT = 0.25;

  @GuardedBy("this")
  private double logCpuFactor;

  @GuardedBy("this")
  private double logElapsedFactor;

  private volatile double factor = 1;

  public double getFactor() {
    return factor;
  }

  /**
   * Records that the worker has needed {@code cpuFactor} times the CPU time for each row of the
   * median worker of an attempt, which used {@code sampleNanos}.
   */
  public synchronized void recordCpuFactor(double cpuFactor, long sampleNanos) {
    logCpuFactor = addSample(logCpuFactor, cpuFactor, sampleNanos);
    updateFactor();
  }

  synchronized void recordRuns(long elapsedNanos, long cpuNanos) {
    double elapsedFactor = Math.max(1, (double) elapsedNanos / (double) cpuNanos);
    logElapsedFactor = addSample(logElapsedFactor, elapsedFactor, elapsedNanos);
    updateFactor();
  }

  synchronized void recordTick() {
    logCpuFactor *= DECAY_PER_TICK;
    logElapsedFactor *= DECAY_PER_TICK;
    updateFactor();
  }

  @GuardedBy("this")
  private void updateFactor() {
    factor = Math.exp(logCpuFactor + logElapsedFactor);
  }

  private static double addSample(double logMean, double sample, long sampleNanos) {
    double weight =
        Math.min(MAX_SAMPLE_WEIGHT, 1 - Math.pow(0.5, sampleNanos / HALF_LIFE_SAMPLE_NANOS));
    double logSample = Math.log(Math.clamp(sample, 1 / MAX_SAMPLE_FACTOR, MAX_SAMPLE_FACTOR));
    return logMean + weight * (logSample - logMean);
  }
}
