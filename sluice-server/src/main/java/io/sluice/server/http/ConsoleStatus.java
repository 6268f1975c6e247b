package io.sluice.server.http;

import io.sluice.cluster.api.NodeSnapshot;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.server.monitoring.QueryStatistics;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/status}. A tenant-bound user gets only their own queries: no nodes and
 * no totals.
 *
 * @param tenants the usage of the running and recent queries, by decreasing CPU time
 * @param queries the longest-running queries, then recent ones
 */
record ConsoleStatus(
    String nodeId,
    String user,
    QueryStatistics.@Nullable Totals totals,
    List<Double> latencyBounds,
    List<NodeSnapshot> nodes,
    long runningCount,
    List<TenantUsage> tenants,
    List<QuerySnapshot> queries) {
  private static final int MAX_TENANT_COUNT = 10;
  private static final int MAX_RUNNING_QUERY_COUNT = 50;
  private static final int MAX_RECENT_QUERY_COUNT = 20;

  record TenantUsage(String tenant, long queryCount, double cpuMillis, long memoryBytes) {
    TenantUsage addUsage(TenantUsage other) {
      return new TenantUsage(
          tenant,
          queryCount + other.queryCount,
          cpuMillis + other.cpuMillis,
          memoryBytes + other.memoryBytes);
    }
  }

  static ConsoleStatus collectStatus(
      HttpContext context, QueryService service, SessionState session) {
    List<QuerySnapshot> queries = service.listQueries(session);
    Map<String, TenantUsage> tenants = new HashMap<>();
    for (QuerySnapshot query : queries) {
      tenants.merge(
          query.tenant(),
          new TenantUsage(query.tenant(), 1, query.cpuMillis(), query.memoryBytes()),
          TenantUsage::addUsage);
    }
    List<QuerySnapshot> running =
        queries.stream()
            .filter(ConsoleStatus::isActive)
            .sorted(Comparator.comparingDouble(QuerySnapshot::elapsedMillis).reversed())
            .toList();
    Stream<QuerySnapshot> recent =
        queries.reversed().stream().filter(query -> !isActive(query)).limit(MAX_RECENT_QUERY_COUNT);
    return new ConsoleStatus(
        context.nodeId(),
        session.user(),
        session.tenantBound() ? null : context.statistics().getTotals(),
        QueryStatistics.LATENCY_BOUNDS,
        session.tenantBound() ? List.of() : service.listNodes(),
        running.size(),
        tenants.values().stream()
            .sorted(Comparator.comparingDouble(TenantUsage::cpuMillis).reversed())
            .limit(MAX_TENANT_COUNT)
            .toList(),
        Stream.concat(running.stream().limit(MAX_RUNNING_QUERY_COUNT), recent).toList());
  }

  private static boolean isActive(QuerySnapshot query) {
    return query.state().equals("queued") || query.state().equals("running");
  }
}
