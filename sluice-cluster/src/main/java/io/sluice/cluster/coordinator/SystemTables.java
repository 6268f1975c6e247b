package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.BackendSnapshot;
import io.sluice.cluster.api.ClusterReport;
import io.sluice.cluster.api.Inspection;
import io.sluice.cluster.api.QueryFilter;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.api.TenantSnapshot;
import io.sluice.cluster.config.QueryLimits;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.protocol.ResultDefinition;
import io.sluice.cluster.statistics.StatementRegistry;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import io.sluice.sql.PlanRequest;
import io.sluice.sql.catalog.VirtualRowWriter;
import io.sluice.sql.catalog.VirtualTables;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.IndexLag;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.catalog.TableStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Supplies the rows of virtual tables, which travel to the worker in the start message. */
record SystemTables(CoordinatorContext context, ClusterInspector inspector) {
  private static final String QUERIES = "system.queries";
  private static final String TENANTS = "system.tenants";
  private static final String PARTIAL_RESULTS = "system.partial_results";
  private static final String CONFIGURATION = "system.configuration";
  private static final String STATEMENTS = "system.statements";
  private static final String SHAPES = "system.shapes";
  private static final String ACTIVITY = "pg_catalog.pg_stat_activity";

  /** The tables whose rows come from all coordinators. */
  private static final List<String> INSPECTED_TABLES = List.of(QUERIES, TENANTS, ACTIVITY);

  /** The state in the row that stands for a coordinator that does not answer. */
  private static final String UNKNOWN_STATE = "unknown";

  /** Returns the encoded batches of each of {@code tableNames}, as {@code session} may see them. */
  CompletableFuture<Map<String, List<byte[]>>> encodeTables(
      List<String> tableNames, PlanRequest<CatalogSnapshot> request, SessionState session) {
    for (String nodeTable : List.of(PARTIAL_RESULTS, CONFIGURATION, STATEMENTS, SHAPES)) {
      if (tableNames.contains(nodeTable)) {
        return encodeTables(
                tableNames.stream().filter(name -> !name.equals(nodeTable)).toList(),
                request,
                session)
            .thenCombine(
                collectNodeRows(nodeTable, session),
                (tables, rows) -> {
                  tables.put(
                      nodeTable,
                      encodeBatches(nodeTable, writer -> rows.forEach(writer::appendRow)));
                  return tables;
                });
      }
    }
    // These tables grow with the schema, so they are encoded now, within the planning budget. A
    // failure is thrown, so that the planning scheduler can repeat a step that ran out of time.
    Map<String, List<byte[]>> tables = new HashMap<>();
    encodeRows(
        tableNames.stream().filter(name -> !INSPECTED_TABLES.contains(name)).toList(),
        request,
        session,
        new ClusterReport(List.of(), List.of()),
        tables);
    List<String> inspectedNames = tableNames.stream().filter(INSPECTED_TABLES::contains).toList();
    if (inspectedNames.isEmpty()) {
      return CompletableFuture.completedFuture(tables);
    }
    Inspection inspection =
        new Inspection(
            session.getScope(),
            tableNames.contains(QUERIES) ? QueryFilter.ALL : null,
            tableNames.contains(TENANTS),
            tableNames.contains(ACTIVITY));
    return inspector
        .inspectCluster(inspection, false)
        .thenApply(report -> encodeRows(inspectedNames, request, session, report, tables));
  }

  /** Adds the tables of {@code tableNames} to {@code tables}, which it returns. */
  private Map<String, List<byte[]>> encodeRows(
      List<String> tableNames,
      PlanRequest<CatalogSnapshot> request,
      SessionState session,
      ClusterReport report,
      Map<String, List<byte[]>> tables) {
    if (!report.unreachableIds().isEmpty()) {
      session.statement().reportWarning(describeMissingRows(report.unreachableIds()));
    }
    for (String name : tableNames) {
      Stream<Map<String, Object>> rows = listRows(name, request, session, report);
      tables.put(
          name,
          encodeBatches(
              name,
              rows == null
                  ? writer -> context.planner().writeCatalogRows(name, request, writer)
                  : writer -> rows.forEachOrdered(writer::appendRow)));
    }
    return tables;
  }

  private static List<byte[]> encodeBatches(String tableName, Consumer<VirtualRowWriter> producer) {
    List<byte[]> batches = new ArrayList<>();
    VirtualRowWriter writer =
        VirtualTables.createWriter(
            tableName, batch -> batches.add(ResultDefinition.encodeBatch(batch)));
    producer.accept(writer);
    writer.flushRows();
    return batches;
  }

  /** Returns the rows of a table to which each node contributes its own. */
  private CompletableFuture<List<Map<String, Object>>> collectNodeRows(
      String tableName, SessionState session) {
    if (tableName.equals(STATEMENTS) || tableName.equals(SHAPES)) {
      return collectStatementRows(tableName.equals(STATEMENTS), session);
    } else if (session.tenant() != null) {
      return CompletableFuture.completedFuture(List.of());
    }
    return tableName.equals(CONFIGURATION)
        ? inspector
            .listConfigStatuses()
            .thenApply(replies -> convertReplies(replies, "node", session))
        : inspector
            .listFragments()
            .thenApply(replies -> convertReplies(replies, "worker", session));
  }

  private CompletableFuture<List<Map<String, Object>>> collectStatementRows(
      boolean isByTenant, SessionState session) {
    return inspector
        .listStatements(new StatementRegistry.Request(session.getScope(), null, isByTenant))
        .thenApply(statements -> {
          if (!statements.unreachableCoordinators().isEmpty()) {
            session
                .statement()
                .reportWarning(describeMissingRows(statements.unreachableCoordinators()));
          }
          return statements.rows().stream().map(RecordRows::convertRecord).toList();
        });
  }

  private static <R extends Record> List<Map<String, Object>> convertReplies(
      Map<String, Optional<R[]>> replies, String roleName, SessionState session) {
    List<Map<String, Object>> rows = new ArrayList<>();
    replies.forEach((nodeId, reply) -> {
      if (reply.isEmpty()) {
        session
            .statement()
            .reportWarning("rows are missing: no answer from " + roleName + " " + nodeId);
        return;
      }
      for (R record : reply.get()) {
        rows.add(RecordRows.convertRecord(record));
        rows.getLast().put("node_id", nodeId);
      }
    });
    return rows;
  }

  /** Returns null for a table that describes the schema. */
  private @Nullable Stream<Map<String, Object>> listRows(
      String name,
      PlanRequest<CatalogSnapshot> request,
      SessionState session,
      ClusterReport report) {
    return switch (name) {
      case "system.nodes" ->
          session.tenantBound()
              ? Stream.empty()
              : inspector.listNodes().stream().map(RecordRows::convertRecord);
      case "system.lost_nodes" ->
          session.tenantBound()
              ? Stream.empty()
              : inspector.listLostNodes().stream().map(RecordRows::convertRecord);
      case "system.tables" -> {
        Map<String, TableStatus> statuses = context.catalog().getTableStatuses();
        Map<String, IndexLag> lags = context.catalog().measureIndexLags();
        yield session.tenant() != null
            ? Stream.empty()
            : request.snapshot().listTables().stream()
                .map(table ->
                    describeTable(table, statuses.get(table.getName()), lags.get(table.getName())));
      }
      case QUERIES ->
          Stream.concat(
              report.mergeQueries(QueryFilter.ALL).stream()
                  .sorted(Comparator.comparing(QuerySnapshot::startTime))
                  .map(SystemTables::describeQuery),
              describeUnreachable(report));
      case TENANTS ->
          Stream.concat(
              report.mergeTenants().stream().map(this::describeTenant),
              describeUnreachable(report));
      case ACTIVITY ->
          Stream.concat(
              report.reports().stream()
                  .flatMap(peer ->
                      peer.backends().stream()
                          .map(backend -> describeBackend(peer.nodeId(), backend))),
              describeUnreachable(report));
      default -> null;
    };
  }

  private static Stream<Map<String, Object>> describeUnreachable(ClusterReport report) {
    return report.unreachableIds().stream()
        .map(nodeId -> {
          String message = describeMissingRows(List.of(nodeId));
          return Map.of(
              "coordinator_id",
              nodeId,
              "state",
              UNKNOWN_STATE,
              "error_message",
              message,
              "query",
              message);
        });
  }

  private static String describeMissingRows(List<String> nodeIds) {
    return "rows are missing: " + ClusterReport.createUnreachableError(nodeIds).getMessage();
  }

  private static Map<String, Object> describeTable(
      TableSnapshot table, @Nullable TableStatus status, @Nullable IndexLag lag) {
    Map<String, Object> row = status == null ? new HashMap<>() : RecordRows.convertRecord(status);
    if (status != null) {
      row.put("snapshot_age_millis", status.snapshotAge().toMillis());
    }
    if (lag != null) {
      row.putAll(RecordRows.convertRecord(lag));
    }
    row.put("table_name", table.getName());
    row.put("tenant_column", getColumnName(table, table.getTenantColumnIndex()));
    row.put("time_column", getColumnName(table, table.getTimeColumnIndex()));
    QueryException failure = table.getFailure();
    if (failure == null) {
      row.put("row_count", table.getRowCount());
    } else {
      row.put("error_message", failure.getMessage());
    }
    return row;
  }

  private static Value getColumnName(TableSnapshot table, int columnIndex) {
    return columnIndex < 0
        ? Values.NULL
        : Value.fromText(table.getColumns().get(columnIndex).name());
  }

  private static Map<String, Object> describeQuery(QuerySnapshot query) {
    Map<String, Object> row = RecordRows.convertRecord(query);
    row.put("user_name", query.user());
    return row;
  }

  private Map<String, Object> describeTenant(TenantSnapshot usage) {
    TenantPolicy policy = context.tenantSlots().getPolicy();
    Map<String, Object> row = RecordRows.convertRecord(usage);
    row.put("window_seconds", TenantSnapshot.WINDOW_SECONDS);
    row.put("weight", policy.weights().getOrDefault(usage.tenant(), 1.0));
    row.put("concurrency_limit", describeLimit(policy.getConcurrencyLimit(usage.tenant())));
    row.put("memory_limit_bytes", describeLimit(policy.getMemoryLimit(usage.tenant())));
    return row;
  }

  private static Value describeLimit(long limit) {
    return limit == QueryLimits.NO_LIMIT ? Values.NULL : Value.fromLong(limit);
  }

  private static Map<String, Object> describeBackend(
      String coordinatorId, BackendSnapshot backend) {
    return Map.of(
        "coordinator_id", coordinatorId,
        "pid", backend.processId(),
        "usename", backend.user(),
        "application_name", backend.applicationName(),
        "client_addr", backend.clientAddress(),
        "client_port", backend.clientPort(),
        "backend_start", backend.startTime(),
        "query_start", Objects.<Object>requireNonNullElse(backend.queryStartTime(), Values.NULL),
        "state", backend.state(),
        "query", backend.sql());
  }
}
