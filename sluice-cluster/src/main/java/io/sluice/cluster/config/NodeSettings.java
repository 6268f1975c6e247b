package io.sluice.cluster.config;

import io.sluice.sql.catalog.CatalogSettings;

/**
 * The settings of a node's logic.
 *
 * @param nodeId unique in the cluster and the same after a restart
 * @param failureDomain is the same for nodes that may fail or restart together
 * @param rowsPerPartition the scanned rows for which a query gets one more partition
 */
public record NodeSettings(
    String nodeId,
    String failureDomain,
    CatalogSettings catalog,
    QueryLimits limits,
    TenantPolicy tenants,
    long rowsPerPartition) {
  public static final long DEFAULT_ROWS_PER_PARTITION = 500_000;
}
