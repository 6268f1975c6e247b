package io.sluice.cluster.api;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The share of recent queries that were slow, or that failed through no fault of their client. */
final class DegradationWindow {
  private static final long SLOW_QUERY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int SAMPLE_COUNT = 10;

  /** A few queries show nothing, so each counts for at most 1%. */
  private static final int MIN_QUERY_COUNT = 100;

  private record Sample(long queryCount, long degradedCount) {}

  private final LongAdder queryCount = new LongAdder();
  private final LongAdder degradedCount = new LongAdder();
  private final ArrayDeque<Sample> samples = new ArrayDeque<>(List.of(new Sample(0, 0)));

  void recordQuery(long elapsedNanos, @Nullable QueryException error) {
    queryCount.increment();
    if (elapsedNanos > SLOW_QUERY_NANOS || (error != null && isServerFault(error.getSqlState()))) {
      degradedCount.increment();
    }
  }

  /** Moves the window by one of its {@link #SAMPLE_COUNT} steps. */
  synchronized void takeSample() {
    samples.addLast(new Sample(queryCount.sum(), degradedCount.sum()));
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  synchronized int computePercent() {
    Sample start = samples.getFirst();
    return (int)
        (100
            * (degradedCount.sum() - start.degradedCount)
            / Math.max(MIN_QUERY_COUNT, queryCount.sum() - start.queryCount));
  }

  private static boolean isServerFault(SqlState state) {
    return state.isRetryable() || Stream.of("53", "58", "XX").anyMatch(state.getCode()::startsWith);
  }
}
