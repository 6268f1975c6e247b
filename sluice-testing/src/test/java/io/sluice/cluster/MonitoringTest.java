package io.sluice.cluster;

import static io.sluice.cluster.SimulatedCluster.createSession;
import static io.sluice.cluster.SimulatedCluster.getAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sluice.cluster.api.AccessScope;
import io.sluice.cluster.api.ClusterReport;
import io.sluice.cluster.api.Inspection;
import io.sluice.cluster.api.NodeMonitor;
import io.sluice.cluster.api.QueryFilter;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.api.TenantSnapshot;
import io.sluice.cluster.config.NodeRole;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What coordinator c0 reports about the work of c1. */
class MonitoringTest {
  private static final SessionState OPERATOR = createSession(null, 0, 0);

  private final SimulatedCluster cluster = new SimulatedCluster(1).startNodes(2, 3);
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void countsEveryQueryOfTenantUntilItExpires() {
    for (int index = 0; index < 600; index++) {
      runQuery("c" + index % 2, "3", "SELECT sum(amount) FROM events");
    }
    runQuery("c1", "3", "SELECT missing");
    String sql =
        "SELECT query_count, failed_query_count, scanned_row_count > 0, active_query_count, memory_bytes FROM system.tenants WHERE tenant = '3'";
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(queryRows(sql)).containsExactly("601,1,true,0,0");
    runQuery("c1", "3", "SELECT 1");
    simulation.runFor(Duration.ofSeconds(45));
    assertThat(queryRows(sql)).containsExactly("1,0,false,0,0");
    assertThat(runQuery("c0", "4", "SELECT tenant FROM system.tenants").getRows()).isEmpty();
    assertThat(cluster.getProcess("c1").node().collectMetrics())
        .filteredOn(metric ->
            metric.name().equals("sluice_tenant_queries_total")
                && metric.labels().containsValue("3"))
        .extracting(NodeMonitor.Metric::value)
        .containsExactly(302.0);
  }

  @Test
  void countsQueueTimeOfWaitingQueries() {
    SimulatedCluster idle = new SimulatedCluster(1).startNodes(1, 1);
    idle.getProcess("w0").host().crash();
    idle.getSimulation().runFor(Duration.ofSeconds(20));
    for (int index = 0; index < 2; index++) {
      idle.startQuery("c0", createSession("3", 0, 0), "SELECT sum(amount) FROM events");
    }
    // The queries fail after 15 s, and the window of 60 s then passes them.
    for (int[] step : new int[][] {{12, 24_000}, {20, 30_000}, {60, 0}}) {
      idle.getSimulation().runFor(Duration.ofSeconds(step[0]));
      CompletableFuture<ClusterReport> report =
          idle.getService("c0")
              .inspectCluster(new Inspection(OPERATOR.getScope(), null, true, false), false);
      idle.runUntil(report::isDone);
      assertThat(
              report.join().mergeTenants().stream().mapToDouble(TenantSnapshot::queuedMillis).sum())
          .isCloseTo(step[1], within(500.0));
    }
  }

  @Test
  void retainsRareSlowAndFailedQueriesAmongFrequentOnes() {
    RecordedQuery slow = startStalledQuery();
    slow.setReading(true);
    cluster.runUntil(slow::hasEnded);
    runQuery("c1", "1", "SELECT 1 / 0");
    runQuery("c1", "2", "SELECT missing");
    for (int index = 0; index < 1200; index++) {
      runQuery("c1", "2", index % 2 == 0 ? "SELECT 1 / 0" : "SELECT 1");
    }
    assertThat(
            queryRows(
                "SELECT tenant, sqlstate, count(*) FROM system.queries WHERE coordinator_id = 'c1' GROUP BY 1, 2"))
        .containsExactlyInAnyOrder(
            "\"sluice\",null,1",
            "\"1\",\"22012\",1",
            "\"2\",\"42703\",1",
            "\"2\",\"22012\",255",
            "\"2\",null,256");
  }

  @Test
  void reportsRowsAndWaitsOfRunningQuery() {
    QueryFilter filter = QueryFilter.matchId(startStalledQuery().getHandle().getQueryId());
    Inspection inspection = new Inspection(AccessScope.UNRESTRICTED, filter, false, false);
    waitForFuture(cluster.getService("c0").inspectCluster(inspection, false)).join();
    simulation.runFor(Duration.ofSeconds(3));
    QuerySnapshot.StageSnapshot stage =
        waitForFuture(cluster.getService("c0").inspectCluster(inspection, false))
            .join()
            .mergeQueries(filter)
            .getFirst()
            .stages()
            .getLast();
    assertThat(stage.outputRowCount()).isPositive();
    assertThat(stage.instanceCounts()).isEqualTo(Map.of("result_credit", 1));
    assertThat(stage.waitMillis().get("result_credit")).isBetween(3000.0, 5100.0);
  }

  @Test
  void keepsStagesOfOnlyTheLatestLargeQueries() {
    SimulatedCluster small =
        new SimulatedCluster(1).setResources(32 << 20, 2, 1 << 20).startNodes(1, 3);
    String sql =
        String.join(
            " UNION ALL ",
            Collections.nCopies(
                40, "(SELECT amount FROM events WHERE random() < 0.001 GROUP BY amount)"));
    List<QueryFilter> filters = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      RecordedQuery query = small.startQuery("c0", OPERATOR, sql);
      small.runUntil(query::hasEnded);
      filters.add(QueryFilter.matchId(query.getHandle().getQueryId()));
    }

    QuerySnapshot oldest = inspectQuery(small, filters.getFirst());
    QuerySnapshot latest = inspectQuery(small, filters.getLast());
    assertThat(latest.stages()).hasSize(latest.stageCount()).hasSizeGreaterThan(40);
    assertThat(oldest.stages()).isEmpty();
    assertThat(oldest.stageCount()).isGreaterThan(40);
  }

  private static QuerySnapshot inspectQuery(SimulatedCluster target, QueryFilter filter) {
    Inspection inspection = new Inspection(AccessScope.UNRESTRICTED, filter, false, false);
    var report = target.getService("c0").inspectCluster(inspection, false);
    target.runUntil(report::isDone);
    return report.join().mergeQueries(filter).getFirst();
  }

  @Test
  void answersOperatorBeforeBacklogOfTenant() {
    QueryService service = cluster.getService("c0");
    Inspection ofTenant = new Inspection(new AccessScope("3", true), QueryFilter.ALL, false, false);
    var backlog =
        Stream.generate(() -> service.inspectCluster(ofTenant, false)).limit(1000).toList();
    waitForFuture(
            service.inspectCluster(
                new Inspection(AccessScope.UNRESTRICTED, QueryFilter.ALL, false, false), false))
        .join();
    assertThat(backlog).filteredOn(CompletableFuture::isDone).hasSizeLessThan(10);
    assertThat(waitForFuture(backlog.getLast()).join().reports()).hasSize(2);
  }

  @Test
  void namesCoordinatorThatDoesNotAnswer() {
    String sql =
        "SELECT coordinator_id FROM system.queries WHERE state = 'unknown' UNION ALL SELECT coordinator_id FROM pg_stat_activity";
    cluster.getProcess("c1").host().pause();
    // It is active, then suspected, then evicted.
    for (int seconds : List.of(0, 1, 20)) {
      simulation.runFor(Duration.ofSeconds(seconds));
      assertThat(queryRows(sql)).containsExactly("\"c1\"", "\"c1\"");
    }
    cluster.getProcess("c1").host().resume();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(queryRows(sql)).isEmpty();
  }

  @Test
  void listsCrashedWorkerUntilItReturns() {
    cluster.getProcess("w0").node().startDraining();
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getProcess("w0").host().crash();
    cluster.getProcess("w1").host().crash();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(queryRows("SELECT node_id FROM system.lost_nodes WHERE lost_time < now()"))
        .containsExactly("\"w1\"");
    cluster.startNode("w1", NodeRole.WORKER);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(queryRows("TABLE system.lost_nodes")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 30})
  void relaysCancellationAroundCutLink(int cutSeconds) {
    RecordedQuery query = startStalledQuery();
    simulation.getNetwork().setPartitioned(getAddress("c0"), getAddress("c1"), true);
    simulation.runFor(Duration.ofSeconds(cutSeconds));
    CompletableFuture<Boolean> outcome =
        cluster.getService("c0").cancelQuery(OPERATOR, query.getHandle().getQueryId());
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
    assertThat(waitForFuture(outcome)).isCompletedWithValue(true);
    assertThat(query.getError().getSqlState()).isEqualTo(SqlState.QUERY_CANCELED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void reportsUndeliverableCancellationAsRetryable(int pauseSeconds) {
    cluster.getProcess("c1").host().pause();
    simulation.runFor(Duration.ofSeconds(pauseSeconds));
    QueryException error = cluster.runQuery("SELECT pg_cancel_backend(1)", 0).getError();
    assertThat(error).hasMessage("no answer from coordinator c1");
    assertThat(error.getSqlState().isRetryable()).isTrue();
  }

  private RecordedQuery startStalledQuery() {
    RecordedQuery query =
        cluster.startQuery("c1", createSession(null, 8, 0), "SELECT * FROM events");
    query.setReading(false);
    simulation.runFor(Duration.ofSeconds(2));
    return query;
  }

  private RecordedQuery runQuery(String coordinatorId, String tenant, String sql) {
    RecordedQuery query = cluster.startQuery(coordinatorId, createSession(tenant, 0, 0), sql);
    cluster.runUntil(query::hasEnded);
    return query;
  }

  private List<String> queryRows(String sql) {
    return cluster.runQuery(sql, 0).getRows();
  }

  private <T> CompletableFuture<T> waitForFuture(CompletableFuture<T> future) {
    cluster.runUntil(future::isDone);
    return future;
  }

  @Test
  void hidesPlacementAndScannedRowsFromBoundUser() {
    SessionState bound = new SessionState("acme", "3", true, ZoneOffset.UTC, 0, 0, 0, Map.of());
    RecordedQuery explanation =
        cluster.startQuery("c1", bound, "EXPLAIN ANALYZE SELECT sum(amount) FROM events");
    cluster.runUntil(explanation::hasEnded);
    assertThat(explanation.getRows()).noneMatch(line -> line.contains("scanned_rows"));

    RecordedQuery stalled =
        cluster.startQuery("c1", bound, "SELECT * FROM events, generate_series(1, 1000)");
    stalled.setReading(false);
    simulation.runFor(Duration.ofSeconds(2));
    CompletableFuture<ClusterReport> report =
        cluster
            .getService("c0")
            .inspectCluster(new Inspection(bound.getScope(), QueryFilter.ALL, true, false), false);
    cluster.runUntil(report::isDone);
    assertThat(report.join().mergeQueries(QueryFilter.ALL))
        .hasSize(2)
        .allMatch(query ->
            query.workerIds().isEmpty()
                && query.estimatedRowCount() == 0
                && query.scannedRowCount() == null);
    assertThat(report.join().mergeTenants())
        .singleElement()
        .matches(tenant -> tenant.scannedRowCount() == null);
  }

  @Test
  void countsTimeoutAsFailureOfTenant() {
    RecordedQuery query =
        cluster.startQuery(
            "c1", createSession("3", 0, 100), "SELECT * FROM events, generate_series(1, 1000)");
    query.setReading(false);
    cluster.runUntil(query::hasEnded);
    assertThat(query.getError().getSqlState()).isEqualTo(SqlState.QUERY_CANCELED);
    assertThat(queryRows("SELECT failed_query_count FROM system.tenants WHERE tenant = '3'"))
        .containsExactly("1");
  }

  @Test
  void relaysCancellationToCoordinatorThatWasNeverReached() {
    RecordedQuery query = startStalledQuery();
    simulation.getNetwork().setPartitioned(getAddress("c0"), getAddress("c1"), true);
    cluster.getProcess("c0").host().crash();
    cluster.startNode("c0", NodeRole.COORDINATOR);
    simulation.runFor(Duration.ofSeconds(20));
    CompletableFuture<Boolean> outcome =
        cluster.getService("c0").cancelQuery(OPERATOR, query.getHandle().getQueryId());
    assertThat(waitForFuture(outcome)).isCompletedWithValue(true);
    assertThat(query.getError().getSqlState()).isEqualTo(SqlState.QUERY_CANCELED);
  }
}
