package io.sluice.cluster.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's queries that ended in one interval of {@link #SECONDS}.
 *
 * @param startSeconds since the epoch
 * @param p50Millis like {@code p99Millis}, of the queries that succeeded
 * @param tail the slowest 1% on each coordinator
 */
public record IntervalSnapshot(
    long startSeconds,
    long finishedCount,
    long failedCount,
    @Nullable Double p50Millis,
    @Nullable Double p99Millis,
    Tail tail) {
  public static final int SECONDS = 10;

  /**
   * The causes of slow queries. Each query has a weight of 1, which each map divides among its keys
   * by their shares of the critical path. One long query thus does not hide the others.
   *
   * @param queryCount the total weight
   * @param workers only the largest weights, like {@code tenants}
   */
  public record Tail(
      double queryCount,
      Map<String, Double> reasons,
      Map<String, Double> workers,
      Map<String, Double> tenants,
      @Nullable String slowestQueryId,
      double slowestMillis) {}
}
