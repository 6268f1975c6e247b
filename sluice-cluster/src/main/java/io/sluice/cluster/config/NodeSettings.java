package io.sluice.cluster.config;

import java.util.Set;

/**
 * The settings of a node's logic.
 *
 * @param nodeId unique in the cluster and the same after a restart
 * @param sharedTables the tables without a tenant column that tenant-bound users may read
 * @param rowsPerPartition the scanned rows for which a query gets one more partition
 */
public record NodeSettings(
    String nodeId,
    Set<String> sharedTables,
    QueryLimits limits,
    TenantPolicy tenants,
    long rowsPerPartition) {
  public static final long DEFAULT_ROWS_PER_PARTITION = 500_000;
}
