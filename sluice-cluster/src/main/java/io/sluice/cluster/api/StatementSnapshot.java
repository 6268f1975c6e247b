package io.sluice.cluster.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code system.statements} or {@code system.shapes}.
 *
 * @param tenant null in a sum over all tenants
 * @param p50Millis like {@code p95Millis} and {@code p99Millis}, of the calls that succeeded
 * @param scannedRowCount like {@code reusedRowCount}, null for a user who is bound to a tenant
 * @param reusingCallCount the calls that reused a partial result
 * @param waitMillis the sum of the calls' {@link QuerySnapshot#waitMillis}
 */
public record StatementSnapshot(
    String shapeId,
    @Nullable String tenant,
    String sql,
    long callCount,
    long failedCallCount,
    double elapsedMillis,
    @Nullable Double p50Millis,
    @Nullable Double p95Millis,
    @Nullable Double p99Millis,
    double maxMillis,
    double cpuMillis,
    @Nullable Long scannedRowCount,
    @Nullable Long reusedRowCount,
    long reusingCallCount,
    Map<String, Double> waitMillis) {}
