package io.sluice.execution.reuse;

import java.time.Duration;

/**
 * Arithmetic on exponentially decaying event counts. A <em>log count</em> is the logarithm of a
 * count plus the time at which it had that value, in mean lives. It does not change between events,
 * so an order of log counts stays valid.
 */
final class DecayingCounts {
  /** A steady rate of events has the count of this period. */
  static final Duration MEAN_LIFE = Duration.ofSeconds(20);

  static final double NO_EVENTS = Double.NEGATIVE_INFINITY;

  private DecayingCounts() {}

  /** Returns the log count of one event at {@code elapsedNanos}. */
  static double convertToTime(long elapsedNanos) {
    return (double) elapsedNanos / MEAN_LIFE.toNanos();
  }

  /** Returns {@code logCount} after another event at {@code time}. */
  static double addEvent(double logCount, double time) {
    return time + Math.log1p(Math.exp(logCount - time));
  }
}
