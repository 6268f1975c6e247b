package io.sluice.bench.history;

import java.util.List;

/**
 * What a coordinator reported about a query at one time.
 *
 * @param workerIds the workers that were running its latest attempt; none once it has ended
 */
public record QuerySample(
    long timeNanos, String queryId, int attemptCount, double cpuMillis, List<String> workerIds) {}
