package io.sluice.bench.load;

/** The timed part of a run, in {@link System#nanoTime} units. The warm-up precedes it. */
public record MeasurementWindow(long startNanos, long endNanos) {
  /** Returns the window that starts {@code delaySeconds} from now. */
  public static MeasurementWindow startAfter(double delaySeconds, double durationSeconds) {
    long startNanos = System.nanoTime() + (long) (delaySeconds * 1e9);
    return new MeasurementWindow(startNanos, startNanos + (long) (durationSeconds * 1e9));
  }

  boolean containsTime(long nanos) {
    return nanos - startNanos >= 0 && isBeforeEnd(nanos);
  }

  boolean isBeforeEnd(long nanos) {
    return nanos - endNanos < 0;
  }
}
