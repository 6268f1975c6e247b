package io.sluice.bench.load;

/** The timed part of a run, in {@link System#nanoTime} units. The warm-up precedes it. */
public record MeasurementWindow(long startNanos, long endNanos) {
  boolean containsTime(long nanos) {
    return nanos - startNanos >= 0 && isBeforeEnd(nanos);
  }

  boolean isBeforeEnd(long nanos) {
    return nanos - endNanos < 0;
  }
}
