package io.sluice.cluster.api;

import io.sluice.runtime.error.QueryException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts the queries that a coordinator's clients completed, by outcome and latency. */
public final class QueryStatistics {
  /** The subset of {@link #LATENCY_BOUNDS} that Prometheus receives. */
  public static final List<Double> EXPORTED_BOUNDS =
      List.of(
          0.0001, 0.0002, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0,
          5.0, 10.0, 30.0, 60.0, 300.0);

  /** Keeps neighboring bounds within 9% of each other, and so the console's percentiles. */
  private static final int SUBDIVISION_COUNT = 20;

  /** The inclusive upper bounds of the latency buckets, in seconds. A last bucket is unbounded. */
  public static final List<Double> LATENCY_BOUNDS =
      IntStream.rangeClosed(0, (EXPORTED_BOUNDS.size() - 1) * SUBDIVISION_COUNT)
          .mapToObj(QueryStatistics::computeBound)
          .toList();

  private static final long[] BOUND_NANOS =
      LATENCY_BOUNDS.stream().mapToLong(seconds -> Math.round(seconds * 1e9)).toArray();

  /** The counters since the node started. {@code latencyCounts} has one entry per bucket. */
  public record Totals(
      long finishedCount,
      long failedCount,
      long canceledCount,
      long rowCount,
      double latencySeconds,
      List<Long> latencyCounts) {
    public Totals addTotals(Totals other) {
      return new Totals(
          finishedCount + other.finishedCount,
          failedCount + other.failedCount,
          canceledCount + other.canceledCount,
          rowCount + other.rowCount,
          latencySeconds + other.latencySeconds,
          IntStream.range(0, latencyCounts.size())
              .mapToObj(index -> latencyCounts.get(index) + other.latencyCounts.get(index))
              .toList());
    }
  }

  private final LongAdder[] latencyCounts =
      Stream.generate(LongAdder::new).limit(BOUND_NANOS.length + 1).toArray(LongAdder[]::new);
  private final LongAdder latencyNanos = new LongAdder();
  private final LongAdder finishedCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();
  private final LongAdder canceledCount = new LongAdder();
  private final LongAdder rowCount = new LongAdder();
  private final DegradationWindow degradation = new DegradationWindow();

  /** Divides the interval between two exported bounds geometrically. */
  private static double computeBound(int index) {
    double lower = EXPORTED_BOUNDS.get(index / SUBDIVISION_COUNT);
    double upper = EXPORTED_BOUNDS.get(Math.ceilDiv(index, SUBDIVISION_COUNT));
    return lower
        * Math.pow(upper / lower, (double) (index % SUBDIVISION_COUNT) / SUBDIVISION_COUNT);
  }

  /** Returns the index of the latency bucket that holds {@code elapsedNanos}. */
  public static int findBucket(long elapsedNanos) {
    int index = Arrays.binarySearch(BOUND_NANOS, elapsedNanos);
    return index >= 0 ? index : -index - 1;
  }

  /** Records one query. Only those without an error count toward the latency. */
  public void recordQuery(long elapsedNanos, long resultRowCount, @Nullable QueryException error) {
    rowCount.add(resultRowCount);
    degradation.recordQuery(elapsedNanos, error);
    if (error != null) {
      (QueryTimeouts.isRequestedCancellation(error) ? canceledCount : failedCount).increment();
      return;
    }
    latencyCounts[findBucket(elapsedNanos)].increment();
    latencyNanos.add(elapsedNanos);
    finishedCount.increment();
  }

  /** Must be called once a second. */
  public void takeSample() {
    degradation.takeSample();
  }

  /**
   * Returns the share of the last 10 s's queries that took over 1 s, or that the cluster failed.
   */
  public int getDegradedPercent() {
    return degradation.computePercent();
  }

  public Totals getTotals() {
    return new Totals(
        finishedCount.sum(),
        failedCount.sum(),
        canceledCount.sum(),
        rowCount.sum(),
        latencyNanos.sum() / 1e9,
        Arrays.stream(latencyCounts).map(LongAdder::sum).toList());
  }
}
