package io.sluice.cluster.statistics;

import io.sluice.cluster.api.IntervalSnapshot;
import io.sluice.execution.operator.TimeReason;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Accumulates an {@link IntervalSnapshot.Tail}. Not thread-safe. */
final class TailCauses {
  private static final TimeReason[] REASONS = TimeReason.values();
  private static final int MAX_REPORTED_KEY_COUNT = 5;

  /** Queries can name any tenant. One with many slow queries is among the first to appear. */
  private static final int MAX_TENANT_COUNT = 256;

  private static final int MAX_TENANT_LENGTH = 256;

  private final double[] reasonWeights = new double[REASONS.length];
  private final Map<String, Double> workerWeights = new HashMap<>();
  private final Map<String, Double> tenantWeights = new HashMap<>();
  private double queryCount;
  private @Nullable String slowestQueryId;
  private double slowestMillis;

  double getQueryCount() {
    return queryCount;
  }

  void addQuery(EndedQuery query) {
    double elapsedNanos = (double) Math.max(1, query.elapsedNanos());
    queryCount++;
    for (int index = 0; index < reasonWeights.length; index++) {
      reasonWeights[index] += (double) query.nanosByReason()[index] / elapsedNanos;
    }
    if (query.slowestWorkerId() != null) {
      workerWeights.merge(
          query.slowestWorkerId(), (double) query.slowestWorkerNanos() / elapsedNanos, Double::sum);
    }
    if (tenantWeights.size() < MAX_TENANT_COUNT && query.tenant().length() <= MAX_TENANT_LENGTH) {
      tenantWeights.merge(query.tenant(), 1.0, Double::sum);
    } else {
      tenantWeights.computeIfPresent(query.tenant(), (_, weight) -> weight + 1);
    }
    if (elapsedNanos / 1e6 > slowestMillis) {
      slowestMillis = elapsedNanos / 1e6;
      slowestQueryId = HexFormat.of().toHexDigits(query.sequenceId());
    }
  }

  /** Adds {@code tail} with its weights multiplied by {@code factor}. */
  void addTail(IntervalSnapshot.Tail tail, double factor) {
    queryCount += tail.queryCount() * factor;
    for (int index = 0; index < reasonWeights.length; index++) {
      reasonWeights[index] += tail.reasons().getOrDefault(REASONS[index].getLabel(), 0.0) * factor;
    }
    tail.workers().forEach((id, weight) -> workerWeights.merge(id, weight * factor, Double::sum));
    tail.tenants().forEach((id, weight) -> tenantWeights.merge(id, weight * factor, Double::sum));
    if (tail.slowestMillis() > slowestMillis) {
      slowestMillis = tail.slowestMillis();
      slowestQueryId = tail.slowestQueryId();
    }
  }

  IntervalSnapshot.Tail takeSnapshot() {
    Map<String, Double> reasons = new HashMap<>();
    for (int index = 0; index < reasonWeights.length; index++) {
      reasons.put(REASONS[index].getLabel(), reasonWeights[index]);
    }
    return new IntervalSnapshot.Tail(
        roundWeight(queryCount),
        selectLargest(reasons, REASONS.length),
        selectLargest(workerWeights, MAX_REPORTED_KEY_COUNT),
        selectLargest(tenantWeights, MAX_REPORTED_KEY_COUNT),
        slowestQueryId,
        slowestMillis);
  }

  private static Map<String, Double> selectLargest(Map<String, Double> weights, int maxCount) {
    Map<String, Double> largest = new LinkedHashMap<>();
    weights.entrySet().stream()
        .filter(entry -> roundWeight(entry.getValue()) > 0)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(maxCount)
        .forEachOrdered(entry -> largest.put(entry.getKey(), roundWeight(entry.getValue())));
    return largest;
  }

  private static double roundWeight(double weight) {
    return Math.round(weight * 1e3) / 1e3;
  }
}
