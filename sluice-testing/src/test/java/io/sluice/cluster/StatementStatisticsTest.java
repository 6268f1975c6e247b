package io.sluice.cluster;

import static io.sluice.cluster.SimulatedCluster.createSession;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sluice.cluster.api.IntervalSnapshot;
import io.sluice.cluster.api.PartialList;
import io.sluice.cluster.api.SessionState;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The sums by shape, tenant and interval over two coordinators. */
class StatementStatisticsTest {
  private static final SessionState OPERATOR = createSession(null, 0, 0);
  private static final String SUM = "SELECT sum(amount) FROM events WHERE user_id > ";

  private final SimulatedCluster cluster =
      new SimulatedCluster(1).setResources(64 << 20, 2, 64 << 10).startNodes(2, 3);
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void sumsCallsByShapeAndTenant() {
    List<Double> latencies = new ArrayList<>();
    for (int index = 0; index < 101; index++) {
      RecordedQuery query =
          runQuery("c" + index % 2, createSession(index < 70 ? "3" : "4", 0, 0), SUM + index);
      latencies.add(query.getHandle().takeSnapshot().elapsedMillis());
    }
    runQuery("c1", createSession("3", 0, 0), "SELECT sum(amount / 0) FROM events");

    assertThat(
            queryRows(
                OPERATOR,
                "SELECT tenant, sql, call_count, failed_call_count, p50_millis <= p99_millis FROM system.statements"))
        .containsExactlyInAnyOrder(
            "\"3\",\"" + SUM + "?\",70,0,true",
            "\"4\",\"" + SUM + "?\",31,0,true",
            "\"3\",\"SELECT sum(amount / ?) FROM events\",1,1,null");
    String[] row =
        queryRows(
                OPERATOR,
                "SELECT p50_millis, max_millis, elapsed_millis FROM system.shapes WHERE call_count = 101")
            .getFirst()
            .split(",", -1);
    latencies.sort(null);
    assertThat(Double.parseDouble(row[0]) / latencies.get(50)).isCloseTo(1, within(0.1));
    assertThat(Double.parseDouble(row[1])).isEqualTo(latencies.getLast());
    assertThat(Double.parseDouble(row[2]))
        .isCloseTo(latencies.stream().mapToDouble(Double::doubleValue).sum(), within(0.001));
  }

  @Test
  void keepsEveryCallInBoundedRows() {
    for (int index = 0; index < 1000; index++) {
      runQuery("c1", createSession(Integer.toString(index), 0, 0), "SELECT 1 AS shared");
      if (index < 400) {
        runQuery("c1", createSession("3", 0, 0), "SELECT 1 AS rare_" + index);
      }
    }
    assertThat(
            queryRows(
                OPERATOR,
                """
                SELECT count(*) <= 257, sum(call_count)::int, bool_or(sql = '(other)'),
                  (sum(call_count) FILTER (WHERE sql = 'SELECT ? AS shared'))::int
                FROM system.statements
                """))
        .containsExactly("true,1400,true,1000");
  }

  @Test
  void showsBoundUserOnlyCallsOfOwnTenantsUsers() {
    SessionState bound = new SessionState("acme", "3", true, ZoneOffset.UTC, 0, 0, 0, Map.of());
    SessionState other = new SessionState("other", "4", true, ZoneOffset.UTC, 0, 0, 0, Map.of());
    for (SessionState session : List.of(bound, other, createSession("3", 0, 0))) {
      runQuery("c1", session, SUM + 1);
      runQuery("c1", session, "SELECT 1 AS by_" + session.user());
    }
    for (String table : List.of("system.statements", "system.shapes")) {
      assertThat(
              queryRows(
                  bound,
                  "SELECT sql, call_count, scanned_row_count, reused_row_count, wait_millis ? 'network' FROM "
                      + table
                      + " WHERE sql NOT LIKE '%system%'"))
          .containsExactlyInAnyOrder(
              "\"" + SUM + "?\",1,null,null,false", "\"SELECT ? AS by_acme\",1,null,null,false");
    }
  }

  @Test
  void retainsCausesOfSlowestQueriesForOneHour() {
    String slowQueryId = "";
    for (int index = 0; index < 100; index++) {
      boolean isSlow = index == 51;
      if (isSlow) {
        cluster.getProcess("w2").host().pause();
        simulation.scheduleAction(
            Duration.ofMillis(80).toNanos(), cluster.getProcess("w2").host()::resume);
      }
      RecordedQuery query = runQuery("c1", createSession(isSlow ? "7" : "3", 6, 0), SUM + index);
      slowQueryId = isSlow ? query.getHandle().getQueryId() : slowQueryId;
    }
    cluster
        .getService("c0")
        .recordRefusal(
            OPERATOR, "SELCT", new QueryException(SqlState.SYNTAX_ERROR, "syntax error"));
    simulation.runFor(Duration.ofMinutes(59));

    List<IntervalSnapshot> intervals = listIntervals();
    assertThat(intervals.stream().mapToLong(IntervalSnapshot::finishedCount).sum()).isEqualTo(100);
    assertThat(intervals.stream().mapToLong(IntervalSnapshot::failedCount).sum()).isOne();
    IntervalSnapshot.Tail tail =
        intervals.stream()
            .map(IntervalSnapshot::tail)
            .max(Comparator.comparingDouble(IntervalSnapshot.Tail::slowestMillis))
            .orElseThrow();
    assertThat(tail.slowestQueryId()).isEqualTo(slowQueryId);
    assertThat(tail.tenants()).containsEntry("7", 1.0).doesNotContainKey("3");
    assertThat(tail.workers().get("w2")).isGreaterThan(0.9);
    assertThat(tail.reasons().get("network")).isGreaterThan(0.9);

    simulation.runFor(Duration.ofMinutes(2));
    assertThat(listIntervals()).extracting(IntervalSnapshot::finishedCount).containsExactly(0L);
  }

  private List<IntervalSnapshot> listIntervals() {
    CompletableFuture<PartialList<IntervalSnapshot>> intervals =
        cluster.getService("c0").listIntervals(0);
    cluster.runUntil(intervals::isDone);
    assertThat(intervals.join().unreachableCoordinators()).isEmpty();
    return intervals.join().rows();
  }

  private List<String> queryRows(SessionState session, String sql) {
    return runQuery("c0", session, sql).getRows();
  }

  private RecordedQuery runQuery(String coordinatorId, SessionState session, String sql) {
    RecordedQuery query = cluster.startQuery(coordinatorId, session, sql);
    cluster.runUntil(() -> query.hasEnded() && query.getHandle().awaitFinalUsage().isDone());
    return query;
  }
}
