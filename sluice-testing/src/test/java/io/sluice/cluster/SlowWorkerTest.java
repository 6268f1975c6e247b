package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.membership.Member;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowWorkerTest {
  private static final List<String> WORKER_IDS = List.of("w0", "w1", "w2", "w3", "w4");
  private static final String HEAVY_QUERY =
      "SELECT count(*) FROM events, generate_series(1, 300 + amount * 0) AS s (n) WHERE n + amount > 0";

  /** Does most of its work after its scan. */
  private static final String LATE_HEAVY_QUERY =
      """
      SELECT count(*)
      FROM (SELECT event_id, min(amount) AS amount FROM events GROUP BY event_id) AS e,
        generate_series(1, 3000 + amount * 0) AS s (n)
      WHERE n + amount > 0
      """;

  private final SimulatedCluster cluster = new SimulatedCluster(3).startNodes(1, WORKER_IDS.size());
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void ejectsAWorkerThatLacksCpuTimeUntilItRecovers() {
    runLightQueries(Duration.ofSeconds(2));
    setCpuSlowdown("w1", 40);
    runLightQueries(Duration.ofSeconds(5));

    // Only shadow attempts keep the verdict for longer than its hold time.
    assertThat(runLightQueries(Duration.ofSeconds(12))).doesNotContain("w1");
    assertThat(listSlowNodes()).containsExactly("\"w1\",\"cpu\"");

    setCpuSlowdown("w1", 1);
    runLightQueries(Duration.ofSeconds(6));
    assertThat(runLightQueries(Duration.ofSeconds(1))).contains("w1");
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  @Test
  void ejectsAnIdleWorkerBehindASlowLinkUntilItRecovers() {
    setLinkDelay("w1", Duration.ofMillis(30));
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(listSlowNodes()).containsExactly("\"w1\",\"round_trip\"");
    assertThat(runLightQueries(Duration.ofSeconds(1))).doesNotContain("w1");

    setLinkDelay("w1", Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(runLightQueries(Duration.ofSeconds(1))).contains("w1");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 200, 400, 1_000})
  void ejectsAWorkerSoonAndWithoutInterruptionWhateverItsLinkDelay(int delayMillis) {
    runLightQueries(Duration.ofSeconds(2));
    setLinkDelay("w1", Duration.ofMillis(delayMillis));
    simulation.runFor(Duration.ofSeconds(8));
    for (int step = 0; step < 200; step++) {
      assertThat(cluster.getProcess("c0").node().getClusterView().workers().listWorkers())
          .extracting(Member::getNodeId)
          .doesNotContain("w1");
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void ejectsNobodyForUniformDelaysOrOnePause() {
    runLightQueries(Duration.ofSeconds(2));
    for (String workerId : WORKER_IDS) {
      setCpuSlowdown(workerId, 40);
      setLinkDelay(workerId, Duration.ofMillis(30));
    }
    cluster.getProcess("w2").host().pause();
    simulation.scheduleAction(
        Duration.ofSeconds(2).toNanos(), cluster.getProcess("w2").host()::resume);

    for (int round = 0; round < 10; round++) {
      runLightQueries(Duration.ofSeconds(1));
      assertThat(listSlowNodes()).isEmpty();
    }
  }

  @Test
  void ejectsASlowWorkerOnlyOnceTheOthersHaveSpareThreads() {
    runLightQueries(Duration.ofSeconds(2));
    WORKER_IDS.forEach(workerId -> setCpuSlowdown(workerId, 50));
    RecordedQuery query = cluster.startQuery(HEAVY_QUERY.replace("300", "300000"), 0);
    simulation.runFor(Duration.ofSeconds(2));
    setLinkDelay("w1", Duration.ofMillis(30));
    cluster.runUntil(() ->
        cluster.getProcess("c0").node().getClusterView().members().stream()
            .anyMatch(Member::isSlow));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(query.hasEnded()).isFalse();
    assertThat(listEjectedIds()).isEmpty();

    query.getHandle().cancelQuery(new QueryException(SqlState.QUERY_CANCELED, "the load ends"));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(listEjectedIds()).containsExactly("w1");
  }

  @Test
  void keepsASlowWorkerThatIsTheLastOwnerOfAUnit() {
    setLinkDelay("w1", Duration.ofMillis(30));
    cluster.runUntil(() -> listEjectedIds().contains("w1"));

    cluster.getProcess("w2").host().crash();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(listSlowNodes()).hasSize(1);
    assertThat(listEjectedIds()).isEmpty();
  }

  @Test
  void givesARestartedWorkerOnlyShadowAttemptsWhileItCompiles() {
    runLightQueries(Duration.ofSeconds(2));
    cluster.getProcess("w1").host().crash();
    long endNanos = simulation.getNanos() + Duration.ofSeconds(8).toNanos();
    cluster.startColdWorker("w1", () -> Math.min(simulation.getNanos(), endNanos) / 1_000_000);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(runLightQueries(Duration.ofSeconds(5))).doesNotContain("w1");
    Node worker = cluster.getProcess("w1").node();
    assertThat(worker.measureUsage().serviceTimes().runs().cpuNanos()).isPositive();

    cluster.runUntil(() -> worker.getHealth().isReady());
    assertThat(runLightQueries(Duration.ofSeconds(1))).contains("w1");
  }

  @Test
  void replacesAHeavyAttemptThatWaitsForASlowWorker() {
    simulation.runFor(Duration.ofSeconds(2));
    setCpuSlowdown("w1", 20_000);
    setLinkDelay("w1", Duration.ofMillis(30));
    RecordedQuery query = cluster.startQuery(HEAVY_QUERY, 0);

    assertThat(simulation.runUntil(query::hasEnded, Duration.ofSeconds(5))).isTrue();
    assertThat(query.getRows()).containsExactly(Integer.toString(300 * SimulatedCluster.ROW_COUNT));
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isEqualTo(2);
    cluster.assertReleasedWithin(Duration.ofMinutes(2));
  }

  @Test
  void replacesAHeavyAttemptThatHasScannedItsRowsOnceItIsOverdue() {
    simulation.runFor(Duration.ofSeconds(2));
    WORKER_IDS.forEach(workerId -> setCpuSlowdown(workerId, 50));
    RecordedQuery query = cluster.startQuery(LATE_HEAVY_QUERY, 0);
    cluster.runUntil(
        () -> query.getHandle().takeSnapshot().scannedRowCount() == SimulatedCluster.ROW_COUNT);
    setCpuSlowdown("w1", 2_000);
    setLinkDelay("w1", Duration.ofMillis(30));
    cluster.runUntil(() -> listEjectedIds().contains("w1"));
    simulation.runFor(Duration.ofMillis(200));
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isOne();

    cluster.runUntil(() -> query.getHandle().takeSnapshot().attemptCount() == 2);
    assertThat(query.getHandle().takeSnapshot().workerIds()).doesNotContain("w1");
  }

  @Test
  void keepsALongAttemptThroughABriefEjection() {
    simulation.runFor(Duration.ofSeconds(2));
    WORKER_IDS.forEach(workerId -> setCpuSlowdown(workerId, 200));
    RecordedQuery query = cluster.startQuery(HEAVY_QUERY.replace("300", "300000"), 0);
    simulation.runFor(Duration.ofSeconds(30));

    setLinkDelay("w1", Duration.ofMillis(30));
    cluster.runUntil(() -> listEjectedIds().contains("w1"));
    setLinkDelay("w1", Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(query.hasEnded()).isFalse();
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isOne();
  }

  @Test
  void leavesASlowWorkerThatIsTheLastOwnerOfAUnit() {
    setLinkDelay("w1", Duration.ofMillis(30));
    cluster.runUntil(() -> listEjectedIds().contains("w1"));
    cluster.getProcess("w2").host().crash();
    simulation.runFor(Duration.ofSeconds(1));
    setCpuSlowdown("w1", 20_000);

    RecordedQuery query = cluster.startQuery(HEAVY_QUERY, 0);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(query.getHandle().takeSnapshot().workerIds()).contains("w1");

    assertThat(simulation.runUntil(query::hasEnded, Duration.ofSeconds(8))).isTrue();
    assertThat(query.getRows()).containsExactly(Integer.toString(300 * SimulatedCluster.ROW_COUNT));
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isEqualTo(2);
    cluster.assertReleasedWithin(Duration.ofMinutes(2));
  }

  @Test
  void keepsAHeavyAttemptThatHasScannedItsRowsOnASlowLastOwnerUntilItIsOverdue() {
    setLinkDelay("w1", Duration.ofMillis(30));
    cluster.runUntil(() -> listEjectedIds().contains("w1"));
    cluster.getProcess("w2").host().crash();
    simulation.runFor(Duration.ofSeconds(1));
    RecordedQuery query = cluster.startQuery(LATE_HEAVY_QUERY, 0);
    cluster.runUntil(
        () -> query.getHandle().takeSnapshot().scannedRowCount() == SimulatedCluster.ROW_COUNT);
    setCpuSlowdown("w1", 20_000);

    simulation.runFor(Duration.ofSeconds(6));
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isOne();

    simulation.runFor(Duration.ofSeconds(4));
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isEqualTo(2);
    assertThat(query.getHandle().takeSnapshot().workerIds()).doesNotContain("w1");
  }

  /**
   * Queries each tenant ten times a second, and returns the ids of the workers of their first
   * attempts.
   */
  private Set<String> runLightQueries(Duration duration) {
    Set<String> workerIds = new HashSet<>();
    long endNanos = simulation.getNanos() + duration.toNanos();
    while (simulation.getNanos() < endNanos) {
      List<RecordedQuery> queries =
          IntStream.range(0, SimulatedCluster.TENANT_COUNT)
              .mapToObj(tenant ->
                  cluster.startQuery(
                      "SELECT count(amount) FROM events WHERE tenant_id = " + tenant, 0))
              .toList();
      queries.forEach(query -> workerIds.addAll(query.getHandle().takeSnapshot().workerIds()));
      simulation.runFor(Duration.ofMillis(100));
      cluster.runUntil(() -> queries.stream().allMatch(RecordedQuery::hasEnded));
      for (RecordedQuery query : queries) {
        assertThat(query.getRows()).containsExactly("1000");
      }
    }
    return workerIds;
  }

  private List<String> listSlowNodes() {
    return cluster
        .runQuery(
            "SELECT node_id, slow_resource FROM system.nodes WHERE slow_resource IS NOT NULL", 0)
        .getRows();
  }

  private List<String> listEjectedIds() {
    return cluster.getProcess("c0").node().getClusterView().ejections().workers().stream()
        .map(Member::getNodeId)
        .toList();
  }

  private void setCpuSlowdown(String workerId, int factor) {
    cluster.getProcess(workerId).host().setCpuSlowdown(factor);
  }

  private void setLinkDelay(String workerId, Duration delay) {
    simulation.getNetwork().setDelay(SimulatedCluster.getAddress(workerId), delay.toNanos());
  }
}
