package io.sluice.cluster.membership;

import java.util.Locale;

/** A resource by whose delay workers are compared (journal/slow-workers.md). */
public enum SlowResource {
  /** The delay is the wall-clock time of foreground runs, divided by their CPU time. */
  CPU(2.5, 2.5),
  /** The delay is the nanoseconds of a read from the disk tier. */
  DISK(4, 5e6),
  /** The delay is the nanoseconds of a probe's round trip, which pauses prolong too. */
  ROUND_TRIP(4, 8e6);

  private final double medianFactor;
  private final double minDelayLimit;

  SlowResource(double medianFactor, double minDelayLimit) {
    this.medianFactor = medianFactor;
    this.minDelayLimit = minDelayLimit;
  }

  /** Returns the delay above which a sample is an outlier among workers of {@code medianDelay}. */
  double computeDelayLimit(double medianDelay) {
    return Math.max(minDelayLimit, medianFactor * medianDelay);
  }

  /** Returns the name that {@code system.nodes} uses. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
