package io.sluice.bench.history;

import java.util.List;
import java.util.Map;

/**
 * All that was recorded in one run.
 *
 * @param originNanos the start of the run
 * @param samples by request id, in the order of their times; most short requests have none
 * @param cancelNanos by request id, when its cancellation was sent
 */
public record History(
    long originNanos,
    List<HistoryEntry> entries,
    Map<Long, List<QuerySample>> samples,
    Map<Long, Long> cancelNanos) {
  List<QuerySample> getSamples(HistoryEntry entry) {
    return samples.getOrDefault(entry.requestId(), List.of());
  }
}
