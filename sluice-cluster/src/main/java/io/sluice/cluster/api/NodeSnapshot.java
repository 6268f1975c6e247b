package io.sluice.cluster.api;

import org.jspecify.annotations.Nullable;

/**
 * A row of {@code system.nodes}.
 *
 * @param role {@code coordinator}, {@code worker} or {@code both}
 * @param state {@code active}, or the reason why the node gets no work
 * @param queryMemoryBytes the part of {@code memoryUsedBytes} that is not cache
 * @param cpuMillis the CPU time of the process since it started
 * @param peerCount the nodes to which it has an open link
 * @param fillPercent how far a worker has loaded the hot columns of its units
 * @param slowResource what makes a worker much slower than most others, or null
 * @param diskReadBytes what a worker has read from its disk tier since it started
 * @param sourceReadBytes what it has read from the tables' files
 * @param cpuWaitMillis the time for which its running light tasks have had no core
 */
public record NodeSnapshot(
    String nodeId,
    String role,
    String state,
    int threadCount,
    long memoryLimitBytes,
    long memoryUsedBytes,
    long memoryPeakBytes,
    long queryMemoryBytes,
    long liveInstanceCount,
    double cpuMillis,
    int processThreadCount,
    int peerCount,
    long sentMessageCount,
    int fillPercent,
    String failureDomain,
    @Nullable String slowResource,
    long diskReadBytes,
    long sourceReadBytes,
    double cpuWaitMillis) {}
