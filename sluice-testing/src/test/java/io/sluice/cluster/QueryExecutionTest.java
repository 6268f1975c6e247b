package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.api.QueryHandle;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.config.QueryLimits;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryExecutionTest {
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);
  private static final String LARGE_RESULT = "SELECT * FROM events";

  private final SimulatedCluster cluster = new SimulatedCluster(1);

  @AfterEach
  void assertNothingLeaks() {
    cluster.assertReleasedWithin(RELEASE_TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 16})
  void returnsTheSameRowsForEveryPartitionCount(int partitionCount) {
    cluster.startNodes(1, 3);
    RecordedQuery query =
        cluster.runQuery(
            "SELECT amount, count(*), count(DISTINCT tenant_id) FROM events WHERE amount < 2 AND label <> 'x'"
                + " AND event_id * 1.5 IS NOT NULL GROUP BY amount",
            partitionCount);
    assertThat(query.getRows()).containsExactlyInAnyOrder("0,2858,20", "1,2857,20");
  }

  @Test
  void revealsNeitherOtherTenantsNorNodesToBoundUser() {
    cluster.startNodes(1, 3);
    assertThat(runAsBoundUser("SELECT node_id FROM system.nodes")).isEmpty();
    assertThat(runAsBoundUser("SELECT row_count FROM system.tables")).isEmpty();
    assertThat(
            cluster
                .runQuery(
                    "SELECT row_count FROM system.tables WHERE table_name = 'events' AND tenant_column = 'tenant_id'",
                    0)
                .getRows())
        .containsExactly("20000");
    assertThat(runAsBoundUser("EXPLAIN SELECT count(*) FROM events WHERE tenant_id = 8"))
        .isNotEmpty()
        .noneMatch(line -> line.contains("estimated_rows"))
        .isEqualTo(runAsBoundUser("EXPLAIN SELECT count(*) FROM events WHERE tenant_id = 99"));
  }

  private List<String> runAsBoundUser(String sql) {
    SessionState session = new SessionState("acme", "7", true, ZoneOffset.UTC, 0, 0, 0, Map.of());
    RecordedQuery query = cluster.startQuery("c0", session, sql);
    cluster.runUntil(query::hasEnded);
    return query.getRows();
  }

  @Test
  void runsOnANodeWithBothRolesWithoutTheNetwork() {
    cluster.startNodes(1, 0);
    assertThat(cluster.runQuery("SELECT count(*) FROM events", 4).getRows())
        .containsExactly("20000");
    assertThat(cluster.getSimulation().getNetwork().getMessageCount()).isZero();
  }

  @Test
  void runsALightQueryWithTwoMessagesAndChargesItsTenant() {
    cluster.startNodes(1, 3);
    long messageCount = cluster.getSimulation().getNetwork().getMessageCount();
    RecordedQuery query = cluster.runQuery("SELECT count(*) FROM events WHERE tenant_id = 7", 0);

    assertThat(query.getRows()).containsExactly("1000");
    assertThat(cluster.getSimulation().getNetwork().getMessageCount() - messageCount).isEqualTo(2);
    QuerySnapshot snapshot = query.getHandle().takeSnapshot();
    assertThat(snapshot.tenant()).isEqualTo("7");
    assertThat(snapshot.instanceCount()).isEqualTo(1);
    assertThat(snapshot.state()).isEqualTo("finished");
  }

  @Test
  void stopsScanningWhileTheClientDoesNotRead() {
    cluster.setResources(256 << 20, 2, 1).startNodes(1, 3);
    RecordedQuery query = cluster.startQuery(LARGE_RESULT, 3);
    query.setReading(false);
    cluster.getSimulation().runFor(Duration.ofSeconds(60));

    assertThat(query.getChunkCount()).isEqualTo(QueryHandle.INITIAL_DEMAND);
    assertThat(query.getHandle().takeSnapshot().scannedRowCount())
        .isLessThan(SimulatedCluster.ROW_COUNT);
    query.setReading(true);
    cluster.runUntil(query::hasEnded);
    assertThat(query.getRows()).hasSize(SimulatedCluster.ROW_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void reportsPlanningAndExecutionErrors() {
    cluster.startNodes(1, 3);
    assertThat(cluster.runQuery("SELECT missing FROM events", 0).getError().getSqlState())
        .isEqualTo(SqlState.UNDEFINED_COLUMN);
    assertThat(
            cluster
                .runQuery("SELECT sum(1 / (event_id - 19999)) FROM events", 8)
                .getError()
                .getSqlState())
        .isEqualTo(SqlState.DIVISION_BY_ZERO);
  }

  @Test
  void cancelsAtTheStatementTimeout() {
    cluster.startNodes(1, 3);
    RecordedQuery query =
        cluster.startQuery("c0", SimulatedCluster.createSession(null, 8, 500), LARGE_RESULT);
    query.setReading(false);
    cluster.runUntil(query::hasEnded);
    assertThat(query.getError()).hasMessageContaining("statement timeout");
  }

  @Test
  void cancelsThroughAnotherCoordinatorOnlyForAPermittedTenant() {
    cluster.startNodes(2, 3);
    RecordedQuery query = cluster.startQuery(LARGE_RESULT, 8);
    query.setReading(false);
    String queryId = query.getHandle().getQueryId();

    CompletableFuture<Boolean> denied =
        cluster.getService("c1").cancelQuery(SimulatedCluster.createSession("3", 0, 0), queryId);
    cluster.runUntil(denied::isDone);
    assertThat(denied).isCompletedWithValue(false);
    CompletableFuture<Boolean> permitted =
        cluster.getService("c1").cancelQuery(SimulatedCluster.createSession(null, 0, 0), queryId);
    cluster.runUntil(permitted::isDone);
    assertThat(permitted).isCompletedWithValue(true);
    assertThat(query.getError().getSqlState()).isEqualTo(SqlState.QUERY_CANCELED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13, 21, 34})
  void releasesEverythingWhenCancelledAtAnyMoment(int delayMillis) {
    cluster.startNodes(1, 3);
    RecordedQuery query =
        cluster.startQuery("SELECT event_id, max(label) FROM events GROUP BY event_id", 8);
    cluster.getSimulation().runFor(Duration.ofMillis(delayMillis));
    query.getHandle().cancelQuery(new QueryException(SqlState.QUERY_CANCELED, "canceled"));
    assertThat(query.hasEnded()).isTrue();
  }

  @Test
  void enforcesTheLimitOnScannedRows() {
    long noLimit = QueryLimits.NO_LIMIT;
    cluster
        .setLimits(new QueryLimits(Duration.ofMinutes(1), noLimit, 5_000, noLimit, noLimit))
        .startNodes(1, 2);
    assertThat(cluster.runQuery("SELECT sum(amount) FROM events", 0).getError())
        .hasMessageContaining("max_query_scanned_rows=5000");
    assertThat(cluster.runQuery("SELECT sum(amount) FROM events WHERE tenant_id = 1", 0).getRows())
        .hasSize(1);
  }

  @Test
  void listsNodesAndQueries() {
    cluster.startNodes(1, 2);
    assertThat(cluster.runQuery("SELECT node_id, role, state FROM system.nodes", 0).getRows())
        .containsExactly(
            "\"c0\",\"coordinator\",\"active\"",
            "\"w0\",\"worker\",\"active\"",
            "\"w1\",\"worker\",\"active\"");
    assertThat(
            cluster
                .runQuery("SELECT attempt_count FROM system.queries WHERE state = 'finished'", 4)
                .getRows())
        .containsExactly("1");
  }

  @Test
  void explainsPlansAndTheirMeasurements() {
    cluster.startNodes(1, 3);
    String sql = "SELECT user_id, sum(amount) FROM events GROUP BY user_id";
    assertThat(cluster.runQuery("EXPLAIN " + sql, 6).getRows())
        .anyMatch(line -> line.contains("partitions=6"))
        .anyMatch(line -> line.contains("workers=3"));
    assertThat(cluster.runQuery("EXPLAIN ANALYZE " + sql, 6).getRows())
        .anyMatch(line -> line.contains("Scan") && line.contains("rows=20000"))
        .anyMatch(line -> line.contains("wait_exchange_data"))
        .anyMatch(line -> line.contains("Execution: rows=1009"));
  }
}
