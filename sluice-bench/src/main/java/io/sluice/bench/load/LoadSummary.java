package io.sluice.bench.load;

/** The figures of one timed window. */
public record LoadSummary(MeasurementWindow window, Figures light, Figures heavy) {
  /** The figures of one query class. Intervals last 5 s. */
  public record Figures(
      long queryCount,
      double queriesPerSecond,
      double p99Millis,
      double maxMillis,
      double minIntervalQueriesPerSecond,
      double maxIntervalP99Millis) {}
}
