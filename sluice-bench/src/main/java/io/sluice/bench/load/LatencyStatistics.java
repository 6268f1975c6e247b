package io.sluice.bench.load;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Latencies of the successful requests of one query class. Thread-safe. */
public final class LatencyStatistics {
  private final Map<String, Histogram> nanosByQuery = new ConcurrentHashMap<>();
  private final long startNanos;
  private final AtomicLong elapsedNanos;

  LatencyStatistics(MeasurementWindow window) {
    startNanos = window.startNanos();
    elapsedNanos = new AtomicLong(window.endNanos() - startNanos);
  }

  /** Records a request. One that ends after the window extends it, so a backlog lowers the rate. */
  void recordRequest(String queryName, long sendNanos, long finishNanos) {
    nanosByQuery
        .computeIfAbsent(queryName, _ -> new ConcurrentHistogram(3))
        .recordValue(finishNanos - sendNanos);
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

  /** Prints the throughput per {@code unitSeconds} and the latency percentiles, if any exist. */
  public void printSummary(String label, String unitName, int unitSeconds) {
    var total = new Histogram(3);
    nanosByQuery.values().forEach(total::add);
    if (total.getTotalCount() > 0) {
      IO.println(
          "%s: %.1f %s  %s"
              .formatted(
                  label,
                  total.getTotalCount() * 1e9 * unitSeconds / elapsedNanos.get(),
                  unitName,
                  formatPercentiles(total)));
    }
  }

  static String formatPercentiles(Histogram nanos) {
    return "p50 %.3f ms  p99 %.3f ms  max %.3f ms"
        .formatted(
            nanos.getValueAtPercentile(50) / 1e6,
            nanos.getValueAtPercentile(99) / 1e6,
            nanos.getMaxValue() / 1e6);
  }
}
