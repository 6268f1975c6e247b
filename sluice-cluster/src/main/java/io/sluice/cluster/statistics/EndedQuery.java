package io.sluice.cluster.statistics;

import io.sluice.cluster.api.AccessScope;
import io.sluice.sql.cache.StatementTemplate;
import org.jspecify.annotations.Nullable;

/**
 * A query whose usage is final.
 *
 * @param template null if the query ended before it had a plan
 * @param scope that of its session
 * @param nanosByReason its critical path
 */
public record EndedQuery(
    long sequenceId,
    @Nullable StatementTemplate template,
    String tenant,
    AccessScope scope,
    boolean hasFinished,
    boolean hasFailed,
    long elapsedNanos,
    long cpuNanos,
    long scannedRowCount,
    long reusedRowCount,
    long[] nanosByReason,
    @Nullable String slowestWorkerId,
    long slowestWorkerNanos) {}
