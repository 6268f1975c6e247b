package io.sluice.cluster;

import static io.sluice.cluster.SimulatedCluster.getAddress;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.QueryLimits;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The time and the CPU limit of a query whose attempts fail, and the readiness of a worker that
 * leaves.
 */
class RetryLimitsTest {
  private static final String ENDLESS_SQL =
      "SELECT count(*) FROM events, generate_series(1, 100000000) n WHERE amount + n > 0";

  private static final String SPILLING_SQL =
      """
      SELECT count(n) FROM (
        SELECT lag(event_id) OVER (PARTITION BY event_id % 8 ORDER BY repeat(label, 80)) AS n
        FROM events) AS t\
      """;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void endsWithinThirtySecondsIfAllWorkersAreCutFromEachOther(int seed) {
    int workerCount = 8;
    SimulatedCluster cluster = new SimulatedCluster(seed).startNodes(1, workerCount);
    Simulation simulation = cluster.getSimulation();
    for (int first = 0; first < workerCount; first++) {
      for (int second = 0; second < first; second++) {
        simulation
            .getNetwork()
            .setPartitioned(getAddress("w" + first), getAddress("w" + second), true);
      }
    }
    RecordedQuery query = cluster.startQuery("SELECT sum(amount) FROM events", workerCount);
    assertThat(simulation.runUntil(query::hasEnded, Duration.ofSeconds(30))).isTrue();
    assertThat(query.getError() == null || query.getError().getSqlState().isRetryable()).isTrue();
  }

  @Test
  void countsNoWaitForSlowDisksAsAWaitForLinks() {
    int workerCount = 10;
    long noLimit = QueryLimits.NO_LIMIT;
    SimulatedCluster cluster =
        new SimulatedCluster(1)
            .setLimits(new QueryLimits(Duration.ofMinutes(1), noLimit, noLimit, 12 << 20, noLimit))
            .startNodes(1, workerCount);
    cluster.listProcesses().forEach(process -> process.host().setIoDelay(Duration.ofSeconds(3)));
    RecordedQuery query =
        cluster.startQuery(
            """
            SELECT count(n) FROM (
              SELECT lag(event_id) OVER (PARTITION BY event_id % 8 ORDER BY repeat(label, 240)) AS n
              FROM events) AS t\
            """,
            workerCount);
    cluster.getSimulation().runFor(Duration.ofSeconds(22));
    assertThat(query.hasEnded()).isFalse();

    for (int index = 1; index < workerCount; index++) {
      cluster
          .getSimulation()
          .getNetwork()
          .resetConnection(getAddress("w0"), getAddress("w" + index));
    }
    cluster.listProcesses().forEach(process -> process.host().setIoDelay(Duration.ZERO));
    cluster.runUntil(query::hasEnded);

    assertThat(query.getRows()).containsExactly("19992");
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isGreaterThan(1);
  }

  @Test
  void holdsBackAFewLargeRowsUntilTheResultIsComplete() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 2);
    RecordedQuery query =
        cluster.startQuery("SELECT repeat(label, 12000) FROM events WHERE event_id % 4000 = 0", 2);
    cluster.runUntil(() -> query.getChunkCount() > 0);

    cluster.getProcess("w0").host().crash();
    cluster.runUntil(query::hasEnded);

    assertThat(query.getRows()).hasSize(5);
  }

  @Test
  void countsNoLostAttemptTowardCpuLimit() {
    long cpuMillis = 1000;
    long noLimit = QueryLimits.NO_LIMIT;
    SimulatedCluster cluster =
        new SimulatedCluster(1)
            .setLimits(
                new QueryLimits(
                    Duration.ofMinutes(1), 1_000_000 * cpuMillis, noLimit, noLimit, noLimit))
            .startNodes(1, 2);
    RecordedQuery query = cluster.startQuery(ENDLESS_SQL, 1);
    cluster.runUntil(() -> query.getHandle().takeSnapshot().cpuMillis() > cpuMillis / 2.0);
    cluster.getProcess(query.getHandle().takeSnapshot().workerIds().getFirst()).host().crash();
    cluster.runUntil(query::hasEnded);
    assertThat(query.getError()).hasMessageContaining("max_query_cpu_millis");
    assertThat(query.getHandle().takeSnapshot().cpuMillis()).isGreaterThan(1.5 * cpuMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void endsWithinThirtySecondsIfTheDiskOfAWorkerStopsAnswering(int workerCount) {
    SimulatedCluster cluster =
        new SimulatedCluster(1).setResources(16 << 20, 1, 64 << 10).startNodes(1, workerCount);
    cluster.getProcess("w0").host().setIoDelay(Duration.ofMinutes(1));
    RecordedQuery query = cluster.startQuery(SPILLING_SQL, workerCount);

    assertThat(cluster.getSimulation().runUntil(query::hasEnded, Duration.ofSeconds(30))).isTrue();

    if (workerCount == 1) {
      assertThat(query.getError()).hasMessageContaining("state directory has not answered");
    } else {
      assertThat(query.getRows()).containsExactly("19992");
    }
    Node worker = cluster.getProcess("w0").node();
    assertThat(worker.getHealth().isReady()).isFalse();
    cluster.getProcess("w0").host().setIoDelay(Duration.ZERO);
    cluster.runUntil(() -> worker.getHealth().isReady());
  }

  @Test
  void retriesWithoutTheWorkerWhoseDiskHasFailed() {
    SimulatedCluster cluster =
        new SimulatedCluster(1).setResources(16 << 20, 1, 64 << 10).startNodes(1, 2);
    cluster.getProcess("w0").host().getDisk().setCorrupting(true);
    RecordedQuery query = cluster.startQuery(SPILLING_SQL, 2);

    cluster.runUntil(query::hasEnded);

    assertThat(query.getError()).isNull();
    assertThat(query.getRows()).containsExactly("19992");
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void retriesOnceForEachWorkerWithDamagedSpillFiles(int workerCount) {
    SimulatedCluster cluster =
        new SimulatedCluster(1).setResources(16 << 20, 1, 64 << 10).startNodes(1, workerCount);
    cluster.getProcess("w0").host().getDisk().setCorrupting(true);
    cluster.getProcess("w1").host().getDisk().setCorrupting(true);
    RecordedQuery query = cluster.startQuery(SPILLING_SQL, workerCount);

    cluster.runUntil(query::hasEnded);

    assertThat(query.getHandle().takeSnapshot().attemptCount()).isEqualTo(3);
    if (workerCount == 2) {
      assertThat(query.getError()).hasMessageContaining("expected_checksum");
    } else {
      assertThat(query.getError()).isNull();
      assertThat(query.getRows()).containsExactly("19992");
    }
  }

  @Test
  void startsNoQueuedAttemptOnAWorkerThatHasBegunToDrain() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 2);
    MemoryPool pool = cluster.getProcess("w0").pool();
    MemoryAccount otherQuery = pool.createQueryMemory().createAccount();
    otherQuery.reserve(pool.getCapacityBytes() - pool.getUsedBytes());
    RecordedQuery query = cluster.startQuery(ENDLESS_SQL, 2);
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    assertThat(query.getHandle().takeSnapshot().state()).isEqualTo("queued");

    cluster.getProcess("w0").node().startDraining();
    cluster.getSimulation().runFor(Duration.ofMillis(100));
    otherQuery.releaseAll();
    cluster.getSimulation().runFor(Duration.ofMillis(100));

    assertThat(query.getHandle().takeSnapshot().workerIds()).containsExactly("w1");
  }

  @Test
  void reportsDrainingWorkerAsNotReady() {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 1);
    Node worker = cluster.getProcess("w0").node();
    cluster.runUntil(() -> worker.getHealth().isReady());
    worker.startDraining();
    assertThat(worker.getHealth().isReady()).isFalse();
  }
}
