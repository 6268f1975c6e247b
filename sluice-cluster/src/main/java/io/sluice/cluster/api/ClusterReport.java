package io.sluice.cluster.api;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The coordinators' answers to an {@link Inspection}.
 *
 * @param unreachableIds the node ids of the coordinators that did not answer
 */
public record ClusterReport(List<CoordinatorReport> reports, List<String> unreachableIds) {
  public List<QuerySnapshot> mergeQueries(QueryFilter filter) {
    // A report may truncate the text in which its coordinator found a match.
    return new QueryFilter("", "", "", "", 0, filter.order(), filter.limit())
        .selectQueries(reports.stream().flatMap(report -> report.queries().stream()));
  }

  /** Returns each tenant's sum over the coordinators, by decreasing CPU time. */
  public List<TenantSnapshot> mergeTenants() {
    Map<String, TenantSnapshot> sums = new TreeMap<>();
    for (CoordinatorReport report : reports) {
      report
          .tenants()
          .forEach(tenant -> sums.merge(tenant.tenant(), tenant, TenantSnapshot::addUsage));
    }
    return sums.values().stream()
        .sorted(Comparator.comparingDouble(TenantSnapshot::cpuMillis).reversed())
        .toList();
  }

  /** Creates the retryable error for a request that needed the coordinators {@code nodeIds}. */
  public static QueryException createUnreachableError(List<String> nodeIds) {
    return new QueryException(
        SqlState.CONNECTION_FAILURE, "no answer from coordinator " + String.join(", ", nodeIds));
  }
}
