package io.sluice.bench.load;

import java.util.random.RandomGenerator;

/** Poisson arrival times, shared by the clients of an open loop. */
final class ArrivalSchedule {
  private final double meanGapNanos;
  private final RandomGenerator random;
  private long arrivalNanos = System.nanoTime();

  ArrivalSchedule(double queriesPerSecond, RandomGenerator random) {
    this.meanGapNanos = 1e9 / queriesPerSecond;
    this.random = random;
  }

  /** Claims the next arrival. It lies in the past if the clients have fallen behind. */
  synchronized long claimArrivalNanos() {
    arrivalNanos += Math.round(random.nextExponential() * meanGapNanos);
    return arrivalNanos;
  }
}
