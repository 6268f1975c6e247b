package io.sluice.bench.load;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Latencies of the successful requests of one query class. Thread-safe. */
public final class LatencyStatistics {
  public static final int INTERVAL_SECONDS = 5;

  private static final long INTERVAL_NANOS = INTERVAL_SECONDS * 1_000_000_000L;

  /** The requests that ended in each whole interval of the window. */
  private final List<Histogram> nanosByInterval;

  private final Map<String, Histogram> nanosByQuery = new ConcurrentHashMap<>();
  private final long startNanos;
  private final AtomicLong elapsedNanos;

  LatencyStatistics(MeasurementWindow window) {
    startNanos = window.startNanos();
    nanosByInterval =
        Stream.<Histogram>generate(() -> new ConcurrentHistogram(2))
            .limit((window.endNanos() - startNanos) / INTERVAL_NANOS)
            .toList();
    elapsedNanos = new AtomicLong(window.endNanos() - startNanos);
  }

  /** Records a request. One that ends after the window extends it, so a backlog lowers the rate. */
  void recordRequest(String queryName, long sendNanos, long finishNanos) {
    nanosByQuery
        .computeIfAbsent(queryName, _ -> new ConcurrentHistogram(3))
        .recordValue(finishNanos - sendNanos);
    int intervalIndex = (int) ((finishNanos - startNanos) / INTERVAL_NANOS);
    if (intervalIndex < nanosByInterval.size()) {
      nanosByInterval.get(intervalIndex).recordValue(finishNanos - sendNanos);
    }
    if (finishNanos - startNanos > elapsedNanos.get()) {
      elapsedNanos.accumulateAndGet(finishNanos - startNanos, Math::max);
    }
  }

  public void printQueries() {
    new TreeMap<>(nanosByQuery)
        .forEach((name, nanos) ->
            IO.println(
                "%-22s count %8d  mean %9.3f ms  %s"
                    .formatted(
                        name,
                        nanos.getTotalCount(),
                        nanos.getMean() / 1e6,
                        formatPercentiles(nanos))));
  }

  public LoadSummary.Figures computeFigures() {
    Histogram total = mergeQueries();
    return new LoadSummary.Figures(
        total.getTotalCount(),
        total.getTotalCount() * 1e9 / elapsedNanos.get(),
        total.getValueAtPercentile(99) / 1e6,
        total.getMaxValue() / 1e6,
        nanosByInterval.stream().mapToDouble(LatencyStatistics::getIntervalRate).min().orElse(0),
        nanosByInterval.stream()
            .mapToDouble(nanos -> nanos.getValueAtPercentile(99) / 1e6)
            .max()
            .orElse(0));
  }

  /** Returns the latencies, in nanoseconds, of the requests that ended in some whole intervals. */
  public Histogram mergeIntervals(int startSecond, int endSecond) {
    var total = new Histogram(2);
    nanosByInterval
        .subList(startSecond / INTERVAL_SECONDS, endSecond / INTERVAL_SECONDS)
        .forEach(total::add);
    return total;
  }

  /** Prints the extremes of the 5 s intervals, after each one's figures if {@code printsEach}. */
  public void printIntervals(boolean printsEach) {
    for (int index = 0; printsEach && index < nanosByInterval.size(); index++) {
      Histogram nanos = nanosByInterval.get(index);
      IO.println(
          "%5.0f s %9.1f queries/s  %s"
              .formatted(
                  index * (INTERVAL_NANOS / 1e9),
                  getIntervalRate(nanos),
                  formatPercentiles(nanos)));
    }
    LoadSummary.Figures figures = computeFigures();
    if (figures.maxIntervalP99Millis() > 0) {
      IO.println(
          "5 s intervals: lowest rate %.1f, highest p99 %.3f ms"
              .formatted(figures.minIntervalQueriesPerSecond(), figures.maxIntervalP99Millis()));
    }
  }

  /** Prints the throughput per {@code unitSeconds} and the latency percentiles, if any exist. */
  public void printSummary(String label, String unitName, int unitSeconds) {
    LoadSummary.Figures figures = computeFigures();
    if (figures.queryCount() > 0) {
      IO.println(
          "%s: %.1f %s  %s"
              .formatted(
                  label,
                  figures.queriesPerSecond() * unitSeconds,
                  unitName,
                  formatPercentiles(mergeQueries())));
    }
  }

  private Histogram mergeQueries() {
    var total = new Histogram(3);
    nanosByQuery.values().forEach(total::add);
    return total;
  }

  private static double getIntervalRate(Histogram nanos) {
    return nanos.getTotalCount() * 1e9 / INTERVAL_NANOS;
  }

  static String formatPercentiles(Histogram nanos) {
    return "p50 %.3f ms  p99 %.3f ms  max %.3f ms"
        .formatted(
            nanos.getValueAtPercentile(50) / 1e6,
            nanos.getValueAtPercentile(99) / 1e6,
            nanos.getMaxValue() / 1e6);
  }
}
