package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.NodeSnapshot;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.protocol.NodeDescription;
import io.sluice.cluster.protocol.NodeUsage;
import io.sluice.cluster.protocol.ResultDefinition;
import io.sluice.columnar.Batch;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import io.sluice.sql.PlanRequest;
import io.sluice.sql.catalog.VirtualTables;
import io.sluice.storage.catalog.TableSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Supplies the rows of virtual tables, which travel to the worker in the start message. */
final class SystemTables {
  private SystemTables() {}

  /** Returns the encoded batches of each of {@code tableNames}, as {@code session} may see them. */
  static Map<String, List<byte[]>> encodeTables(
      CoordinatorContext context,
      List<String> tableNames,
      PlanRequest request,
      SessionState session) {
    if (tableNames.isEmpty()) {
      return Map.of();
    }
    Map<String, List<byte[]>> tables = new HashMap<>();
    for (String name : tableNames) {
      List<Batch> batches =
          switch (name) {
            case "system.nodes" ->
                VirtualTables.createBatches(
                    name,
                    session.tenantBound()
                        ? List.of()
                        : listNodes(context).stream().map(SystemTables::createRow).toList());
            case "system.tables" ->
                VirtualTables.createBatches(
                    name,
                    session.tenant() != null
                        ? List.of()
                        : request.snapshot().listTables().stream()
                            .map(SystemTables::createRow)
                            .toList());
            case "system.queries" ->
                VirtualTables.createBatches(
                    name,
                    listQueries(context, session).stream().map(SystemTables::createRow).toList());
            case "pg_catalog.pg_stat_activity" ->
                VirtualTables.createBatches(name, listActivity(context, session));
            default -> context.planner().listCatalogRows(name, request);
          };
      tables.put(name, batches.stream().map(ResultDefinition::encodeBatch).toList());
    }
    return tables;
  }

  static List<NodeSnapshot> listNodes(CoordinatorContext context) {
    return context.membership().getView().members().stream()
        .sorted(Comparator.comparing(Member::getNodeId))
        .map(member ->
            describeNode(member, member.isLocal() ? context.localUsage().get() : member.getUsage()))
        .toList();
  }

  static List<QuerySnapshot> listQueries(CoordinatorContext context, SessionState requester) {
    return context.queries().listRecords(requester).stream()
        .map(record -> record.takeSnapshot(false))
        .toList();
  }

  private static NodeSnapshot describeNode(Member member, NodeUsage usage) {
    NodeDescription node = member.getDescription();
    return new NodeSnapshot(
        node.nodeId(),
        node.role().toString(),
        member.getState().name().toLowerCase(Locale.ROOT),
        node.threadCount(),
        node.poolBytes(),
        usage.usedBytes(),
        usage.peakBytes(),
        usage.queryBytes(),
        usage.liveInstanceCount(),
        usage.process().cpuNanos() / 1e6,
        usage.process().threadCount(),
        usage.process().peerCount(),
        usage.process().sentMessageCount());
  }

  private static Map<String, Object> createRow(NodeSnapshot node) {
    return Map.ofEntries(
        Map.entry("node_id", node.nodeId()),
        Map.entry("role", node.role()),
        Map.entry("state", node.state()),
        Map.entry("thread_count", node.threadCount()),
        Map.entry("memory_limit_bytes", node.memoryLimitBytes()),
        Map.entry("memory_used_bytes", node.memoryUsedBytes()),
        Map.entry("memory_peak_bytes", node.memoryPeakBytes()),
        Map.entry("query_memory_bytes", node.queryMemoryBytes()),
        Map.entry("live_instance_count", node.liveInstanceCount()),
        Map.entry("cpu_millis", node.cpuMillis()),
        Map.entry("process_thread_count", node.processThreadCount()),
        Map.entry("peer_count", node.peerCount()),
        Map.entry("sent_message_count", node.sentMessageCount()));
  }

  private static Map<String, Object> createRow(TableSnapshot table) {
    QueryException failure = table.getFailure();
    return Map.of(
        "table_name", table.getName(),
        "tenant_column", getColumnName(table, table.getTenantColumnIndex()),
        "time_column", getColumnName(table, table.getTimeColumnIndex()),
        "row_count", failure == null ? table.getRowCount() : Values.NULL,
        "error_message", failure == null ? Values.NULL : failure.getMessage());
  }

  private static Value getColumnName(TableSnapshot table, int columnIndex) {
    return columnIndex < 0
        ? Values.NULL
        : Value.fromText(table.getColumns().get(columnIndex).name());
  }

  private static Map<String, Object> createRow(QuerySnapshot query) {
    return Map.ofEntries(
        Map.entry("query_id", query.queryId()),
        Map.entry("tenant", query.tenant()),
        Map.entry("state", query.state()),
        Map.entry("sql", query.sql()),
        Map.entry("attempt_count", query.attemptCount()),
        Map.entry("stage_count", query.stageCount()),
        Map.entry("instance_count", query.instanceCount()),
        Map.entry("queued_millis", query.queuedMillis()),
        Map.entry("cpu_millis", query.cpuMillis()),
        Map.entry("elapsed_millis", query.elapsedMillis()),
        Map.entry("scanned_row_count", query.scannedRowCount()),
        Map.entry("user_name", query.user()),
        Map.entry("memory_bytes", query.memoryBytes()),
        Map.entry(
            "error_message",
            Objects.<Object>requireNonNullElse(query.errorMessage(), Values.NULL)));
  }

  private static List<Map<String, Object>> listActivity(
      CoordinatorContext context, SessionState requester) {
    List<Map<String, Object>> rows = new ArrayList<>();
    context
        .backends()
        .getBackends()
        .forEach((processId, backend) -> {
          SessionState session = backend.getSessionState();
          String sql = backend.getRunningSql();
          if (requester.getScope().includesScope(session.getScope())) {
            rows.add(
                Map.of(
                    "pid", processId,
                    "usename", session.user(),
                    "application_name", session.settings().getOrDefault("application_name", ""),
                    "state", sql == null ? "idle" : "active",
                    "query", Objects.requireNonNullElse(sql, "")));
          }
        });
    return rows;
  }
}
