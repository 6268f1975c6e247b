package io.sluice.cluster.statistics;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import io.sluice.cluster.api.LatencyHistogram;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.StatementSnapshot;
import io.sluice.execution.operator.TimeReason;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sums over calls, which coordinators exchange as JSON. Not thread-safe. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class StatementCounters {
  private LatencyHistogram latencies = new LatencyHistogram();
  private long[] nanosByReason = TimeReason.createTimes();
  private long callCount;
  private long failedCallCount;
  private long reusingCallCount;
  private long elapsedNanos;
  private long maxElapsedNanos;
  private long cpuNanos;
  private long scannedRowCount;
  private long reusedRowCount;

  void addQuery(EndedQuery query) {
    if (query.hasFinished()) {
      latencies.addLatency(query.elapsedNanos());
    }
    TimeReason.addTimes(nanosByReason, query.nanosByReason(), 1);
    callCount++;
    failedCallCount += query.hasFailed() ? 1 : 0;
    reusingCallCount += query.reusedRowCount() > 0 ? 1 : 0;
    elapsedNanos += query.elapsedNanos();
    maxElapsedNanos = Math.max(maxElapsedNanos, query.elapsedNanos());
    cpuNanos += query.cpuNanos();
    scannedRowCount += query.scannedRowCount();
    reusedRowCount += query.reusedRowCount();
  }

  void addCounters(StatementCounters other) {
    latencies.addHistogram(other.latencies);
    TimeReason.addTimes(nanosByReason, other.nanosByReason, 1);
    callCount += other.callCount;
    failedCallCount += other.failedCallCount;
    reusingCallCount += other.reusingCallCount;
    elapsedNanos += other.elapsedNanos;
    maxElapsedNanos = Math.max(maxElapsedNanos, other.maxElapsedNanos);
    cpuNanos += other.cpuNanos;
    scannedRowCount += other.scannedRowCount;
    reusedRowCount += other.reusedRowCount;
  }

  StatementSnapshot takeSnapshot(
      String shapeId, @Nullable String tenant, String sql, boolean isForBoundUser) {
    Map<String, Double> waitMillis = TimeReason.convertToMillis(nanosByReason);
    return new StatementSnapshot(
        shapeId,
        tenant,
        sql,
        callCount,
        failedCallCount,
        elapsedNanos / 1e6,
        estimateMillis(0.5),
        estimateMillis(0.95),
        estimateMillis(0.99),
        maxElapsedNanos / 1e6,
        cpuNanos / 1e6,
        isForBoundUser ? null : scannedRowCount,
        isForBoundUser ? null : reusedRowCount,
        reusingCallCount,
        isForBoundUser ? QuerySnapshot.redactWaits(waitMillis) : waitMillis);
  }

  private @Nullable Double estimateMillis(double quantile) {
    Double millis = latencies.estimateMillis(quantile);
    return millis == null ? null : Math.min(millis, maxElapsedNanos / 1e6);
  }
}
