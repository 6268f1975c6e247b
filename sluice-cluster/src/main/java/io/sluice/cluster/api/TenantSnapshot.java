package io.sluice.cluster.api;

/**
 * A row of {@code system.tenants}. {@code activeQueryCount} and {@code memoryBytes} are current
 * values, and the others are sums over the last {@link #WINDOW_SECONDS}.
 *
 * @param queryCount the queries that ended, whatever their outcome
 * @param cacheHitCount the scans' requests that the cache served from memory
 * @param cacheLoadCount the scans' requests that waited for a load
 */
public record TenantSnapshot(
    String tenant,
    long activeQueryCount,
    long memoryBytes,
    long queryCount,
    long failedQueryCount,
    double cpuMillis,
    double queuedMillis,
    long scannedRowCount,
    long cacheHitCount,
    long cacheLoadCount) {
  public static final int WINDOW_SECONDS = 60;

  TenantSnapshot addUsage(TenantSnapshot other) {
    return new TenantSnapshot(
        tenant,
        activeQueryCount + other.activeQueryCount,
        memoryBytes + other.memoryBytes,
        queryCount + other.queryCount,
        failedQueryCount + other.failedQueryCount,
        cpuMillis + other.cpuMillis,
        queuedMillis + other.queuedMillis,
        scannedRowCount + other.scannedRowCount,
        cacheHitCount + other.cacheHitCount,
        cacheLoadCount + other.cacheLoadCount);
  }
}
