package io.sluice.cluster.api;

import java.util.List;

/** One coordinator's answer to an {@link Inspection}. */
public record CoordinatorReport(
    String nodeId,
    QueryStatistics.Totals totals,
    long activeQueryCount,
    List<QuerySnapshot> queries,
    List<TenantSnapshot> tenants,
    List<BackendSnapshot> backends) {}
