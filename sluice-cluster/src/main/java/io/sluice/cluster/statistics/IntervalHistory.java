package io.sluice.cluster.statistics;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.api.IntervalSnapshot;
import io.sluice.cluster.api.LatencyHistogram;
import io.sluice.cluster.api.QueryStatistics;
import io.sluice.runtime.io.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's throughput, latencies and causes of slow queries in each interval of the last
 * hour. Intervals are aligned to the epoch, so that those of all coordinators add up. Thread-safe.
 *
 * <p>Which queries are the slowest 1% is known only at the end of an interval. Until then, causes
 * are summed by class of latency.
 */
public final class IntervalHistory {
  private static final int RETAINED_SECONDS = 3600;
  private static final double TAIL_SHARE = 0.01;

  /** The latencies of a class differ by a factor of up to 1.6. */
  private static final int BUCKETS_PER_CLASS = 10;

  /** One interval of one coordinator. */
  public record Interval(
      long startSeconds,
      long failedCount,
      LatencyHistogram latencies,
      IntervalSnapshot.Tail tail) {}

  private final Clock clock;

  @GuardedBy("this")
  private final ArrayDeque<Interval> closedIntervals = new ArrayDeque<>();

  // These describe the open interval.
  @GuardedBy("this")
  private final @Nullable TailCauses[] causesByClass =
      new TailCauses[QueryStatistics.LATENCY_BOUNDS.size() / BUCKETS_PER_CLASS + 1];

  @GuardedBy("this")
  private LatencyHistogram latencies = new LatencyHistogram();

  @GuardedBy("this")
  private long startSeconds;

  @GuardedBy("this")
  private long queryCount;

  @GuardedBy("this")
  private long failedCount;

  public IntervalHistory(Clock clock) {
    this.clock = clock;
  }

  public synchronized void addQuery(EndedQuery query) {
    advanceInterval();
    queryCount++;
    failedCount += query.hasFailed() ? 1 : 0;
    if (query.hasFinished()) {
      latencies.addLatency(query.elapsedNanos());
    }
    int classIndex = QueryStatistics.findBucket(query.elapsedNanos()) / BUCKETS_PER_CLASS;
    TailCauses causes = causesByClass[classIndex];
    if (causes == null) {
      causes = new TailCauses();
      causesByClass[classIndex] = causes;
    }
    causes.addQuery(query);
  }

  /** Returns the intervals from {@code minStartSeconds} on that have queries, and the open one. */
  public synchronized Interval[] createReport(long minStartSeconds) {
    advanceInterval();
    List<Interval> intervals = new ArrayList<>(closedIntervals);
    intervals.add(summarizeOpenInterval());
    intervals.removeIf(interval -> interval.startSeconds() < minStartSeconds);
    return intervals.toArray(Interval[]::new);
  }

  /** Sums the coordinators' {@code reports}, from the oldest interval. */
  public static List<IntervalSnapshot> mergeReports(List<Interval[]> reports) {
    Map<Long, List<Interval>> partsByStart = new TreeMap<>();
    for (Interval[] report : reports) {
      for (Interval part : report) {
        partsByStart.computeIfAbsent(part.startSeconds(), _ -> new ArrayList<>()).add(part);
      }
    }
    return partsByStart.values().stream().map(IntervalHistory::mergeIntervals).toList();
  }

  private static IntervalSnapshot mergeIntervals(List<Interval> parts) {
    LatencyHistogram sum = new LatencyHistogram();
    TailCauses causes = new TailCauses();
    for (Interval part : parts) {
      sum.addHistogram(part.latencies());
      causes.addTail(part.tail(), 1);
    }
    return new IntervalSnapshot(
        parts.getFirst().startSeconds(),
        sum.countLatencies(),
        parts.stream().mapToLong(Interval::failedCount).sum(),
        sum.estimateMillis(0.5),
        sum.estimateMillis(0.99),
        causes.takeSnapshot());
  }

  /** After a step back of the wall clock, the intervals that lie in the future are dropped. */
  @GuardedBy("this")
  private void advanceInterval() {
    long nowSeconds = TimeUnit.MICROSECONDS.toSeconds(clock.getEpochMicros());
    long newStartSeconds = nowSeconds - Math.floorMod(nowSeconds, IntervalSnapshot.SECONDS);
    if (newStartSeconds == startSeconds) {
      return;
    }
    if (queryCount > 0) {
      closedIntervals.add(summarizeOpenInterval());
    }
    closedIntervals.removeIf(interval ->
        interval.startSeconds() < newStartSeconds - RETAINED_SECONDS
            || interval.startSeconds() >= newStartSeconds);
    startSeconds = newStartSeconds;
    queryCount = 0;
    failedCount = 0;
    latencies = new LatencyHistogram();
    Arrays.fill(causesByClass, null);
  }

  @GuardedBy("this")
  private Interval summarizeOpenInterval() {
    TailCauses tail = new TailCauses();
    double remainingCount = Math.ceil((double) queryCount * TAIL_SHARE);
    for (int index = causesByClass.length - 1; index >= 0 && remainingCount > 0; index--) {
      if (causesByClass[index] instanceof TailCauses causes) {
        tail.addTail(causes.takeSnapshot(), Math.min(1, remainingCount / causes.getQueryCount()));
        remainingCount -= causes.getQueryCount();
      }
    }
    LatencyHistogram copy = new LatencyHistogram();
    copy.addHistogram(latencies);
    return new Interval(startSeconds, failedCount, copy, tail.takeSnapshot());
  }
}
