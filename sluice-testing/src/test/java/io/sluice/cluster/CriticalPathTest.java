package io.sluice.cluster;

import static io.sluice.cluster.SimulatedCluster.createSession;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sluice.cluster.api.AccessScope;
import io.sluice.cluster.api.ClusterReport;
import io.sluice.cluster.api.Inspection;
import io.sluice.cluster.api.QueryFilter;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.api.TraceParent;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test injects one slowdown, which the query's times must name. */
class CriticalPathTest {
  private static final String SHUFFLE =
      "SELECT count(*), max(n) FROM (SELECT user_id, count(DISTINCT event_id) n FROM events GROUP BY 1) t";
  private static final String TRACEPARENT =
      "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01";

  private final SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 3);
  private final Simulation simulation = cluster.getSimulation();

  @ParameterizedTest
  @ValueSource(strings = {"w0", "w1", "w2"})
  void namesWorkerWithSlowCores(String workerId) {
    cluster.runQuery(SHUFFLE, 6);
    cluster.getProcess(workerId).host().setCpuSlowdown(200);
    QuerySnapshot query = inspectEndedQuery(cluster.startQuery(SHUFFLE, 6));

    assertThat(query.slowestWorkerId()).isEqualTo(workerId);
    assertThat(query.slowestWorkerMillis()).isGreaterThan(0.8 * query.elapsedMillis());
    assertThat(computeShare(query, "run_queue", "computing")).isGreaterThan(0.8);
    assertThat(query.workers())
        .extracting(QuerySnapshot.WorkerSnapshot::workerId)
        .containsExactlyInAnyOrder("w0", "w1", "w2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"w0", "w1", "w2"})
  void namesWorkerThatWasPausedBeforeItsStart(String workerId) {
    cluster.runQuery(SHUFFLE, 6);
    cluster.getProcess(workerId).host().pause();
    simulation.scheduleAction(
        Duration.ofMillis(80).toNanos(), cluster.getProcess(workerId).host()::resume);
    QuerySnapshot query = inspectEndedQuery(cluster.startQuery(SHUFFLE, 6));

    assertThat(query.attemptCount()).isOne();
    assertThat(query.slowestWorkerId()).isEqualTo(workerId);
    assertThat(query.waitMillis().get("network")).isGreaterThan(60);
  }

  @Test
  void attributesRetryToLostWorker() {
    cluster.getProcess("w1").host().pause();
    simulation.scheduleAction(
        Duration.ofMillis(80).toNanos(), cluster.getProcess("w1").host()::crash);
    QuerySnapshot query = inspectEndedQuery(cluster.startQuery(SHUFFLE, 6));

    assertThat(query.attemptCount()).isGreaterThan(1);
    assertThat(query.slowestWorkerId()).isEqualTo("w1");
    assertThat(query.waitMillis().get("retry")).isGreaterThan(60);
  }

  @Test
  void attributesStalledResultToClientWhileRunningAndAfterwards() {
    RecordedQuery stalled = cluster.startQuery("SELECT * FROM events, generate_series(1, 5)", 1);
    stalled.setReading(false);
    simulation.runFor(Duration.ofSeconds(2));
    QuerySnapshot running = inspectQuery(stalled, AccessScope.UNRESTRICTED);
    assertThat(running.state()).isEqualTo("running");
    assertThat(computeShare(running, "client")).isGreaterThan(0.9);

    stalled.setReading(true);
    assertThat(inspectEndedQuery(stalled).waitMillis().get("client")).isGreaterThan(1900);
  }

  @Test
  void attributesWaitForWorkersToQueue() {
    SimulatedCluster idle = new SimulatedCluster(1).startNodes(1, 1);
    idle.getProcess("w0").host().crash();
    idle.getSimulation().runFor(Duration.ofSeconds(20));
    QuerySnapshot query = idle.runQuery(SHUFFLE, 0).getHandle().takeSnapshot();

    assertThat(computeShare(query, "queue")).isGreaterThan(0.99);
    assertThat(query.slowestWorkerId()).isNull();
  }

  @Test
  void hidesWorkersAndTheirLoadFromBoundUser() {
    SessionState bound = new SessionState("acme", "3", true, ZoneOffset.UTC, 6, 0, 0, Map.of());
    RecordedQuery started = cluster.startQuery("c0", bound, SHUFFLE);
    assertThat(inspectEndedQuery(started).slowestWorkerId()).isNotNull();
    QuerySnapshot query = inspectQuery(started, bound.getScope());

    assertThat(query.waitMillis().keySet())
        .contains("execution")
        .isSubsetOf("planning", "queue", "execution", "client");
    assertThat(query.slowestWorkerId()).isNull();
    assertThat(query.slowestWorkerMillis()).isNull();
    assertThat(query.workers()).isEmpty();
  }

  @Test
  void listsClientLabelsAndTimesInSystemTable() {
    Map<String, String> settings =
        Map.of("application_name", "panel", TraceParent.SETTING, TRACEPARENT);
    SessionState session = new SessionState("u", "3", false, ZoneOffset.UTC, 0, 0, 0, settings);
    inspectEndedQuery(cluster.startQuery("c0", session, SHUFFLE));
    inspectEndedQuery(
        cluster.startQuery(
            "c0",
            createSession("3", 0, 0),
            SHUFFLE + " ".repeat(10_000) + "/*route='a',traceparent='" + TRACEPARENT + "'*/"));

    assertThat(
            cluster
                .runQuery(
                    """
                    SELECT application_name, traceparent, slowest_worker_id LIKE 'w_',
                      (wait_millis->>'network')::float8 > 0
                    FROM system.queries WHERE tenant = '3'
                    """,
                    0)
                .getRows())
        .containsExactlyInAnyOrder(
            "\"panel\",\"" + TRACEPARENT + "\",true,true",
            "\"\",\"" + TRACEPARENT + "\",true,true");
  }

  private static double computeShare(QuerySnapshot query, String... reasons) {
    double millis = 0;
    for (String reason : reasons) {
      millis += query.waitMillis().getOrDefault(reason, 0.0);
    }
    return millis / query.elapsedMillis();
  }

  private QuerySnapshot inspectEndedQuery(RecordedQuery query) {
    cluster.runUntil(query.getHandle().awaitFinalUsage()::isDone);
    return inspectQuery(query, AccessScope.UNRESTRICTED);
  }

  /** Also asserts that the reasons add up to the elapsed time. */
  private QuerySnapshot inspectQuery(RecordedQuery query, AccessScope scope) {
    QueryFilter filter = QueryFilter.matchId(query.getHandle().getQueryId());
    CompletableFuture<ClusterReport> report =
        cluster.getService("c0").inspectCluster(new Inspection(scope, filter, false, false), false);
    cluster.runUntil(report::isDone);
    QuerySnapshot snapshot = report.join().mergeQueries(filter).getFirst();
    assertThat(snapshot.waitMillis().values().stream().mapToDouble(Double::doubleValue).sum())
        .isCloseTo(snapshot.elapsedMillis(), within(0.02));
    return snapshot;
  }
}
