package io.sluice.bench.production;

import io.sluice.bench.load.LoadSummary;
import io.sluice.bench.load.LoadSummary.Figures;

/** The outcome of one phase. {@code usage} covers its timed window, rounded outward to samples. */
public record PhaseResult(String name, LoadSummary load, ResourceUsage usage, boolean isCorrect) {
  public static final String HEADER =
      """
                   light     p99     max  worst 5 s      heavy       source    disk   busy  steal
      phase          q/s      ms      ms    q/s  p99 ms  count  /min     MB    MB/s  cores      %\
      """;

  public String formatRow(int coreCount) {
    Figures light = load.light();
    return "%-10s %7.0f %7.0f %7.0f %6.0f %7.0f %6d %5.1f %6.0f %7.0f %6.1f %6.1f%s"
        .formatted(
            name,
            light.queriesPerSecond(),
            light.p99Millis(),
            light.maxMillis(),
            light.minIntervalQueriesPerSecond(),
            light.maxIntervalP99Millis(),
            load.heavy().queryCount(),
            load.heavy().queriesPerSecond() * 60,
            usage.sourceBytes() / 1e6,
            usage.diskReadBytes() / 1e6 / usage.seconds(),
            usage.cpuSeconds() / usage.seconds(),
            100 * usage.stealSeconds() / usage.seconds() / coreCount,
            isCorrect ? "" : "  FAILED");
  }
}
