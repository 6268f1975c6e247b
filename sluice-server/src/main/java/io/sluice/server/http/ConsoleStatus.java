package io.sluice.server.http;

import io.sluice.cluster.api.CoordinatorReport;
import io.sluice.cluster.api.Inspection;
import io.sluice.cluster.api.LostNode;
import io.sluice.cluster.api.NodeSnapshot;
import io.sluice.cluster.api.QueryFilter;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.QueryStatistics;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.api.TenantSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/status}. A tenant-bound user gets no nodes and no totals.
 *
 * @param totals the sum of {@code coordinatorTotals}
 * @param unreachableCoordinators those whose queries and usage are missing
 * @param runningCount the queued and running queries
 * @param tenants the tenants with the most CPU time in the last {@code tenantWindowSeconds}
 */
record ConsoleStatus(
    String nodeId,
    String user,
    QueryStatistics.@Nullable Totals totals,
    Map<String, QueryStatistics.Totals> coordinatorTotals,
    List<Double> latencyBounds,
    List<NodeSnapshot> nodes,
    List<LostNode> lostNodes,
    Map<String, String> tableErrors,
    List<String> unreachableCoordinators,
    long runningCount,
    int tenantWindowSeconds,
    List<TenantSnapshot> tenants,
    List<QuerySnapshot> queries) {
  private static final int MAX_TENANT_COUNT = 20;

  static CompletableFuture<ConsoleStatus> collectStatus(
      String nodeId, QueryService service, SessionState session, StatusParameters parameters) {
    QueryFilter filter = parameters.filter();
    return service
        .inspectCluster(
            new Inspection(session.getScope(), filter, true, false), parameters.isLocal())
        .thenApply(report -> {
          Map<String, QueryStatistics.Totals> totals = new TreeMap<>();
          if (!session.tenantBound()) {
            report.reports().forEach(peer -> totals.put(peer.nodeId(), peer.totals()));
          }
          return new ConsoleStatus(
              nodeId,
              session.user(),
              totals.values().stream().reduce(QueryStatistics.Totals::addTotals).orElse(null),
              totals,
              QueryStatistics.LATENCY_BOUNDS,
              session.tenantBound() ? List.of() : service.listNodes(),
              session.tenantBound() ? List.of() : service.listLostNodes(),
              session.tenantBound() ? Map.of() : service.getTableErrors(),
              report.unreachableIds(),
              report.reports().stream().mapToLong(CoordinatorReport::activeQueryCount).sum(),
              TenantSnapshot.WINDOW_SECONDS,
              report.mergeTenants().stream().limit(MAX_TENANT_COUNT).toList(),
              report.mergeQueries(filter));
        });
  }
}
