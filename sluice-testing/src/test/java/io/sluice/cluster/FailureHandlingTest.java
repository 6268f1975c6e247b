package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.api.QueryHandle;
import io.sluice.cluster.api.QueryTimeouts;
import io.sluice.cluster.config.NodeRole;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailureHandlingTest {
  private static final String LIGHT_QUERY = "SELECT count(*) FROM events WHERE tenant_id = ";
  private static final String SHUFFLE_QUERY =
      "SELECT count(*) FROM (SELECT user_id FROM events GROUP BY user_id) AS users";
  private static final String ORDERED_QUERY =
      "SELECT event_id, label, label, label FROM events ORDER BY event_id";
  private static final String ENDLESS_QUERY =
      "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) AS s (n)";
  private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(30);

  private final SimulatedCluster cluster = new SimulatedCluster(2).startNodes(2, 4);
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void retriesWhenAWorkerCrashes() {
    RecordedQuery query = cluster.startQuery(SHUFFLE_QUERY, 8);
    cluster.runUntil(() -> cluster.getProcess("w1").node().measureUsage().liveInstanceCount() > 0);
    cluster.getProcess("w1").host().crash();

    assertThat(simulation.runUntil(query::hasEnded, Duration.ofSeconds(1))).isTrue();
    assertThat(query.getRows()).containsExactly("1009");
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isGreaterThan(1);
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  @Test
  void doesNotRetryAQueryThatWasRunningWhenTwoWorkersDied() {
    RecordedQuery query = cluster.startQuery(ENDLESS_QUERY, 0);

    for (int round = 0; round < 4; round++) {
      simulation.runFor(Duration.ofMillis(200));
      crashBusyWorkers();
    }

    assertThat(simulation.runUntil(query::hasEnded, FAILURE_TIMEOUT)).isTrue();
    assertThat(query.getError()).hasMessageContaining("several workers failed while it ran");
    assertThat(countActiveWorkers()).isEqualTo(2);
  }

  @Test
  void retriesAQueryWhoseWorkersWereOnlyDisconnected() {
    RecordedQuery query = cluster.startQuery(ENDLESS_QUERY, 0);

    for (int round = 0; round < 3; round++) {
      simulation.runFor(Duration.ofMillis(100));
      for (SimulatedCluster.Incarnation process : listBusyWorkers()) {
        simulation
            .getNetwork()
            .resetConnection(
                SimulatedCluster.getAddress("c0"), SimulatedCluster.getAddress(process.nodeId()));
      }
    }
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(query.hasEnded()).isFalse();
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isEqualTo(4);
  }

  @Test
  void hedgesLightQueriesAroundAPausedWorker() {
    cluster.getProcess("w2").host().pause();
    List<RecordedQuery> queries = startLightQueries();
    queries.add(cluster.startQuery(LIGHT_QUERY + 1, 8));

    assertThat(simulation.runUntil(() -> haveEnded(queries), Duration.ofSeconds(1))).isTrue();
    queries.forEach(query -> assertThat(query.getRows()).containsExactly("1000"));
    cluster.getProcess("w2").host().resume();
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  @Test
  void hedgesLightQueriesThatAreSlowOnARestartedWorker() {
    simulation.runFor(Duration.ofSeconds(30));
    cluster.getProcess("w2").host().crash();
    cluster.startNode("w2", NodeRole.WORKER);
    simulation.runFor(Duration.ofSeconds(2));
    // The worker still answers its probes.
    cluster.getProcess("w2").host().setIoDelay(Duration.ofSeconds(5));
    List<RecordedQuery> queries = startLightQueries();

    assertThat(simulation.runUntil(() -> haveEnded(queries), Duration.ofMillis(500))).isTrue();
    queries.forEach(query -> assertThat(query.getRows()).containsExactly("1000"));
    assertThat(queries).anyMatch(query -> query.getHandle().takeSnapshot().attemptCount() == 2);
    cluster.assertReleasedWithin(FAILURE_TIMEOUT);
  }

  @Test
  void readmitsAWorkerAfterALongPartition() {
    setPartitioned("c0", "w0", true);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(countActiveWorkers()).isEqualTo(3);
    setPartitioned("c0", "w0", false);
    assertThat(simulation.runUntil(() -> countActiveWorkers() == 4, FAILURE_TIMEOUT)).isTrue();
    assertThat(cluster.runQuery(SHUFFLE_QUERY, 8).getRows()).containsExactly("1009");
  }

  @Test
  void avoidsACutBetweenTwoWorkers() {
    setPartitioned("w0", "w1", true);
    RecordedQuery first = cluster.startQuery(SHUFFLE_QUERY, 8);
    assertThat(simulation.runUntil(first::hasEnded, FAILURE_TIMEOUT)).isTrue();
    assertThat(first.getRows()).containsExactly("1009");

    assertThat(cluster.runQuery(SHUFFLE_QUERY, 8).getHandle().takeSnapshot().attemptCount())
        .isEqualTo(1);
    assertThat(countActiveWorkers()).isEqualTo(4);
    cluster.assertReleasedWithin(FAILURE_TIMEOUT);
  }

  @Test
  void resumesAnOrderedResultAfterRowsWereDelivered() {
    List<String> expectedRows = cluster.runQuery(ORDERED_QUERY, 0).getRows();
    RecordedQuery query = startStalledQuery(ORDERED_QUERY);
    crashBusyWorkers();
    query.setReading(true);
    cluster.runUntil(query::hasEnded);

    assertThat(query.getRows()).isEqualTo(expectedRows);
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isGreaterThan(1);
  }

  @Test
  void failsAnUnorderedResultAfterRowsWereDelivered() {
    RecordedQuery query = startStalledQuery("SELECT event_id, label, label, label FROM events");
    crashBusyWorkers();
    assertThat(simulation.runUntil(query::hasEnded, FAILURE_TIMEOUT)).isTrue();
    assertThat(query.getError().getSqlState().isRetryable()).isTrue();
  }

  @Test
  void failsAResumedResultWhoseRowsDiffer() {
    RecordedQuery query =
        startStalledQuery("SELECT event_id, label, label, random() FROM events ORDER BY event_id");
    crashBusyWorkers();
    query.setReading(true);
    cluster.runUntil(query::hasEnded);
    assertThat(query.getError().getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void releasesTheQueriesOfAPausedCoordinator() {
    startStalledQuery(ORDERED_QUERY);
    cluster.getProcess("c0").host().pause();
    simulation.runFor(Duration.ofSeconds(11));
    cluster.getProcess("c0").host().crash();

    cluster.assertReleasedWithin(Duration.ZERO);
    RecordedQuery query =
        cluster.startQuery("c1", SimulatedCluster.createSession(null, 8, 0), SHUFFLE_QUERY);
    cluster.runUntil(query::hasEnded);
    assertThat(query.getRows()).containsExactly("1009");
  }

  @Test
  void restartsAllWorkersInTurnWithoutARetry() {
    List<RecordedQuery> queries = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      SimulatedCluster.Incarnation process = cluster.getProcess("w" + index);
      queries.addAll(startLightQueries());
      process.node().startDraining();
      simulation.runFor(Duration.ofMillis(100));
      queries.addAll(startLightQueries());
      cluster.runUntil(process.node()::isIdle);
      process.host().crash();
      cluster.startNode(process.nodeId(), NodeRole.WORKER);
      cluster.runUntil(() -> countActiveWorkers() == 4);
    }
    cluster.runUntil(() -> haveEnded(queries));
    for (RecordedQuery query : queries) {
      assertThat(query.getRows()).containsExactly("1000");
      assertThat(query.getHandle().takeSnapshot().attemptCount()).isEqualTo(1);
    }
  }

  @Test
  void drainsUntilCoordinatorHasReceivedResult() {
    RecordedQuery query =
        cluster.startQuery("SELECT count(amount) FROM events WHERE tenant_id = 1", 0);
    List<SimulatedCluster.Incarnation> workers =
        IntStream.range(0, 4).mapToObj(index -> cluster.getProcess("w" + index)).toList();
    cluster.runUntil(() -> workers.stream().anyMatch(process -> !process.node().isIdle()));
    SimulatedCluster.Incarnation worker =
        workers.stream().filter(process -> !process.node().isIdle()).findFirst().orElseThrow();
    cluster.getProcess("c0").host().pause();
    worker.node().startDraining();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(worker.node().measureUsage().liveInstanceCount()).isZero();
    assertThat(worker.node().isIdle()).isFalse();

    cluster.getProcess("c0").host().resume();
    cluster.runUntil(worker.node()::isIdle);
    worker.host().crash();
    cluster.runUntil(query::hasEnded);
    assertThat(query.getRows()).containsExactly("1000");
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isEqualTo(1);
  }

  @Test
  void drainsWithoutWaitingForAStalledClient() {
    RecordedQuery query = startStalledQuery("SELECT event_id, label, label, label FROM events");
    List<SimulatedCluster.Incarnation> workers = listBusyWorkers();
    assertThat(workers).isNotEmpty();

    workers.forEach(process -> process.node().startDraining());
    cluster.runUntil(() -> workers.stream().allMatch(process -> process.node().isIdle()));
    workers.forEach(process -> process.host().crash());

    query.setReading(true);
    cluster.runUntil(query::hasEnded);
    assertThat(query.getRows()).hasSize(SimulatedCluster.ROW_COUNT);
  }

  @Test
  void spoolsLargeChunksInADrain() {
    RecordedQuery query =
        startStalledQuery("SELECT repeat('x', 300000) || event_id FROM events WHERE event_id < 30");
    List<SimulatedCluster.Incarnation> workers = listBusyWorkers();
    assertThat(workers).isNotEmpty();

    workers.forEach(process -> process.node().startDraining());
    cluster.runUntil(() -> workers.stream().allMatch(process -> process.node().isIdle()));
    workers.forEach(process -> process.host().crash());

    query.setReading(true);
    cluster.runUntil(query::hasEnded);
    assertThat(query.getRows()).hasSize(30);
  }

  @Test
  void tellsDrainingWorkerThatClientReadsWithinAChunk() {
    cluster.getProcess("c0").host().getDisk().setFull(true);
    RecordedQuery query = startStalledQuery("SELECT event_id, label, label, label FROM events");
    List<Node> workers = listBusyWorkers().stream().map(process -> process.node()).toList();
    workers.forEach(Node::startDraining);
    simulation.runFor(Duration.ofSeconds(1));

    query.recordProgress();
    simulation.runFor(Duration.ofMillis(400));
    assertThat(workers).isNotEmpty().noneMatch(Node::isWorkerClientBlocked);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(workers).allMatch(Node::isWorkerClientBlocked);
  }

  @Test
  void recordsFailedDeliveryOfFinishedQuery() {
    QueryHandle handle = cluster.runQuery("SELECT count(*) FROM events", 0).getHandle();
    handle.cancelQuery(new QueryException(SqlState.QUERY_CANCELED, "its portal was closed"));
    assertThat(handle.takeSnapshot().state()).isEqualTo("finished");
    handle.cancelQuery(QueryTimeouts.createTimeout("the client took no rows"));
    assertThat(handle.takeSnapshot().state()).isEqualTo("failed");
    assertThat(handle.takeSnapshot().errorMessage()).isEqualTo("the client took no rows");
  }

  @Test
  void reportsWorkerAsClientBlockedOnlyWhileClientDoesNotRead() {
    RecordedQuery query = startStalledQuery("SELECT event_id, label, label, label FROM events");
    List<Node> workers = listBusyWorkers().stream().map(process -> process.node()).toList();
    assertThat(workers).isNotEmpty().allMatch(Node::isWorkerClientBlocked);
    query.setReading(true);
    cluster.runUntil(() -> !workers.stream().allMatch(Node::isWorkerClientBlocked));
    assertThat(query.hasEnded()).isFalse();
  }

  @Test
  void endsDrainIfCoordinatorNeverAcknowledges() {
    cluster.runQuery(SHUFFLE_QUERY, 8);
    cluster.assertReleasedWithin(Duration.ofSeconds(1));
    Node worker = cluster.getProcess("w0").node();
    cluster.getProcess("c0").host().pause();
    worker.startDraining();
    assertThat(worker.isIdle()).isFalse();
    assertThat(simulation.runUntil(worker::isIdle, Duration.ofSeconds(11))).isTrue();
  }

  @Test
  void waitsForAWorkerAndFailsIfNoneJoins() {
    IntStream.range(0, 4).forEach(index -> cluster.getProcess("w" + index).host().crash());
    RecordedQuery failed = cluster.startQuery(SHUFFLE_QUERY, 0);
    assertThat(simulation.runUntil(failed::hasEnded, FAILURE_TIMEOUT)).isTrue();
    assertThat(failed.getError().getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);

    RecordedQuery delayed = cluster.startQuery(SHUFFLE_QUERY, 0);
    simulation.runFor(Duration.ofSeconds(5));
    cluster.startNode("w0", NodeRole.WORKER);
    cluster.runUntil(delayed::hasEnded);
    assertThat(delayed.getRows()).containsExactly("1009");
  }

  private List<RecordedQuery> startLightQueries() {
    return IntStream.range(0, SimulatedCluster.TENANT_COUNT)
        .mapToObj(tenant -> cluster.startQuery(LIGHT_QUERY + tenant, 0))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private RecordedQuery startStalledQuery(String sql) {
    RecordedQuery query = cluster.startQuery(sql, 2);
    query.setReading(false);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(query.getChunkCount()).isPositive();
    return query;
  }

  private List<SimulatedCluster.Incarnation> listBusyWorkers() {
    return cluster.listProcesses().stream()
        .filter(process -> process.node().measureUsage().liveInstanceCount() > 0)
        .toList();
  }

  private void crashBusyWorkers() {
    listBusyWorkers().forEach(process -> process.host().crash());
  }

  private void setPartitioned(String first, String second, boolean isPartitioned) {
    simulation
        .getNetwork()
        .setPartitioned(
            SimulatedCluster.getAddress(first), SimulatedCluster.getAddress(second), isPartitioned);
  }

  private int countActiveWorkers() {
    return cluster.getProcess("c0").node().getHealth().activeWorkerCount();
  }

  private static boolean haveEnded(List<RecordedQuery> queries) {
    return queries.stream().allMatch(RecordedQuery::hasEnded);
  }
}
