package io.sluice.bench.load;

import java.util.random.RandomGenerator;

/** Poisson arrival times, shared by the clients of an open loop. */
public final class ArrivalSchedule {
  private final double meanGapNanos;
  private final RandomGenerator random;
  private long arrivalNanos = System.nanoTime();

  public ArrivalSchedule(double queriesPerSecond, RandomGenerator random) {
    this.meanGapNanos = 1e9 / queriesPerSecond;
    this.random = random;
  }

  /** Claims the next arrival. It lies in the past if the clients have fallen behind. */
  public synchronized long claimArrivalNanos() {
    arrivalNanos += Math.round(random.nextExponential() * meanGapNanos);
    return arrivalNanos;
  }
}
