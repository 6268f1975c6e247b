package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.api.QueryRequest;
import io.sluice.cluster.api.SessionState;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.SqlState;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Large rows on their way from a worker to a coordinator. */
class ResultMemoryTest {
  private static final int ROW_BYTES = 3_000_000;
  private static final String SQL =
      "SELECT repeat('x', " + ROW_BYTES + " + 0 * count(*)::int) FROM events";

  @Test
  void reservesRowWhileItWaitsForPausedCoordinator() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 1);
    SimulatedCluster.Incarnation worker = cluster.getProcess("w0");
    RecordedQuery query = cluster.startQuery(SQL, 1);
    cluster.runUntil(() -> !worker.node().isIdle());
    cluster.getProcess("c0").host().pause();
    cluster.runUntil(worker.node()::isIdle);

    assertThat(worker.pool().getQueryBytes()).isGreaterThan(ROW_BYTES);

    cluster.getProcess("c0").host().resume();
    cluster.runUntil(query::hasEnded);
    assertThat(query.getRows()).singleElement().matches(row -> row.length() == ROW_BYTES + 2);
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  @Test
  void refusesOnlyTheRowThatTheCoordinatorCannotHold() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 1);
    var otherResult = cluster.getProcess("c0").clientMemory().createAccount("other");
    var thirdResult = cluster.getProcess("c0").clientMemory().createAccount("third");
    otherResult.addBytes(112 << 20);
    thirdResult.addBytes(14 << 20);

    assertThat(cluster.runQuery(SQL, 1).getError().getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY);
    assertThat(cluster.runQuery("SELECT * FROM events LIMIT 5000", 1).getRows()).hasSize(5000);

    otherResult.addBytes(-112 << 20);
    thirdResult.addBytes(-14 << 20);
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  @Test
  void boundsTheExpansionOfJsonLiterals() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 1);
    String sql = "SELECT jsonb_typeof('[" + "1e1000,".repeat(20_000) + "1]'::jsonb)";

    assertThat(cluster.runQuery(sql, 1).getError().getSqlState())
        .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
  }

  @Test
  void reservesParametersInTheLinkAndOnTheWorker() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 1);
    SimulatedCluster.Incarnation coordinator = cluster.getProcess("c0");
    SimulatedCluster.Incarnation worker = cluster.getProcess("w0");
    RecordedQuery query = new RecordedQuery(coordinator.host());
    query.setReading(false);
    worker.host().pause();
    QueryRequest request =
        new QueryRequest(
            SimulatedCluster.createSession(null, 1, 0),
            "SELECT * FROM events, generate_series(1, 100) WHERE label <> $1",
            List.of(DataType.TEXT),
            List.of(Value.fromText("x".repeat(10 * ROW_BYTES))),
            ResultFormat.JSON,
            coordinator.clientMemory().createAccount("user"));
    query.setHandle(cluster.getService("c0").startQuery(request, query));
    cluster.getSimulation().runFor(Duration.ofMillis(200));
    assertThat(coordinator.clientMemory().getReservedBytes())
        .isGreaterThanOrEqualTo(10 * ROW_BYTES);

    worker.host().resume();
    cluster.runUntil(() -> query.getChunkCount() > 0);
    assertThat(coordinator.clientMemory().getReservedBytes()).isLessThan(ROW_BYTES);
    assertThat(worker.pool().getQueryBytes()).isGreaterThan(10 * ROW_BYTES);
  }

  @Test
  void retainsNoSettingsInTheQueryHistory() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 1);
    WeakReference<String> setting = runQueryWithSetting(cluster);
    cluster.getSimulation().runFor(Duration.ofMinutes(1));
    System.gc();
    assertThat(setting.refersTo(null)).as("the setting has been collected").isTrue();
    cluster.assertReleasedWithin(Duration.ofSeconds(5));
  }

  private static WeakReference<String> runQueryWithSetting(SimulatedCluster cluster) {
    String value = "x".repeat(1000);
    SessionState session =
        new SessionState("sluice", null, false, ZoneOffset.UTC, 1, 0, 0, Map.of("app.note", value));
    cluster.runUntil(cluster.startQuery("c0", session, "SELECT count(*) FROM events")::hasEnded);
    return new WeakReference<>(value);
  }

  @Test
  void reservesTheExpansionOfJsonArraysOnWorkers() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 1);
    String text = "('{' || repeat('1e1000,', 60000 + 0 * count(*)::int) || '1}')";
    for (String expression :
        List.of("cardinality(%s::jsonb[])", "pg_input_is_valid(%s, 'jsonb[]')")) {
      RecordedQuery query =
          cluster.runQuery("SELECT " + expression.formatted(text) + " FROM events", 1);
      assertThat(query.getError().getSqlState()).as(expression).isEqualTo(SqlState.OUT_OF_MEMORY);
    }
  }

  @Test
  void sendsLargeRowsOnlyAsClientTakesThem() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 1);
    RecordedQuery query =
        cluster.startQuery(
            "SELECT repeat('x', CASE WHEN n <= 400 THEN 100 ELSE "
                + ROW_BYTES
                + " END) FROM generate_series(1, 412) n",
            1);
    query.setReading(false);
    cluster.runUntil(() -> query.getChunkCount() > 0);
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    assertThat(cluster.getProcess("c0").clientMemory().getReservedBytes()).isLessThan(ROW_BYTES);

    query.setReading(true);
    cluster.runUntil(query::hasEnded);
    assertThat(query.getRows()).hasSize(412);
  }
}
