package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.protocol.LoadMessage;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.simulation.SeedSweep;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults while most queries wait for their turn or for memory. */
@Tag("slow")
class QueuedQueryFaultTest {
  private static final int WORKER_COUNT = 5;
  private static final long POOL_BYTES = 64 << 20;
  private static final String WIDE_QUERY = "SELECT count(DISTINCT amount) FROM events";
  private static final String SMALL_QUERY = "SELECT count(amount) FROM events WHERE tenant_id = ";

  @Test
  void endsEveryQueryCorrectlyAndLeavesNoCharge() {
    SeedSweep.runSeeds(6, QueuedQueryFaultTest::runScenario);
  }

  private static void runScenario(long seed) {
    SimulatedCluster cluster =
        new SimulatedCluster(seed).setResources(POOL_BYTES, 1, 8 << 10).startNodes(2, WORKER_COUNT);
    Simulation simulation = cluster.getSimulation();
    Random random = new Random(seed);
    Map<RecordedQuery, String> expectedRows = new LinkedHashMap<>();
    for (int index = 0; index < 240; index++) {
      boolean isWide = random.nextInt(3) == 0;
      RecordedQuery query =
          cluster.startQuery(
              "c" + random.nextInt(2),
              SimulatedCluster.createSession(null, isWide ? WORKER_COUNT : 0, 0),
              isWide ? WIDE_QUERY : SMALL_QUERY + random.nextInt(2));
      expectedRows.put(query, isWide ? "7" : "1000");
      if (random.nextInt(10) == 0) {
        simulation.scheduleAction(
            random.nextLong(1_000_000_000),
            () -> query.getHandle().cancelQuery(new QueryException(SqlState.QUERY_CANCELED, "")));
      }
    }

    for (int workerIndex = 0; workerIndex < 3; workerIndex++) {
      simulation.runFor(Duration.ofMillis(random.nextInt(150)));
      injectFault(
          cluster, "w" + (seed + workerIndex) % WORKER_COUNT, (seed + workerIndex) % 3, random);
    }
    assertThat(
            simulation.runUntil(
                () -> expectedRows.keySet().stream().allMatch(RecordedQuery::hasEnded),
                Duration.ofSeconds(30)))
        .isTrue();

    expectedRows.forEach((query, row) -> {
      if (query.getError() == null || query.getError().getSqlState() != SqlState.QUERY_CANCELED) {
        assertThat(query.getRows()).containsExactly(row);
      }
    });
    assertThat(expectedRows.keySet())
        .anyMatch(query -> query.getHandle().takeSnapshot().queuedMillis() > 0);
    simulation.runFor(Duration.ofSeconds(12));
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
    AtomicInteger loadReportCount = new AtomicInteger();
    simulation
        .getNetwork()
        .setObserver((type, _) -> loadReportCount.addAndGet(type == LoadMessage.TYPE ? 1 : 0));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(loadReportCount).hasValue(0);
    assertThat(cluster.getProcess("c0").node().getClusterView().workers().listWorkers())
        .allMatch(worker ->
            worker.hasFreeThread()
                && worker.getWorkPerThread() == 0
                && worker.getLongAttemptCount() == 0);
  }

  private static void injectFault(
      SimulatedCluster cluster, String workerId, long kind, Random random) {
    SimulatedNode host = cluster.getProcess(workerId).host();
    Runnable repair;
    if (kind == 0) {
      host.crash();
      repair = () -> cluster.startNode(workerId, NodeRole.WORKER);
    } else if (kind == 1) {
      host.pause();
      repair = host::resume;
    } else {
      MemoryAccount account =
          cluster.getProcess(workerId).pool().createQueryMemory().createAccount();
      account.tryReserve(
          POOL_BYTES * 85 / 100 - cluster.getProcess(workerId).pool().getQueryBytes());
      repair = account::releaseAll;
    }
    cluster.getSimulation().scheduleAction(random.nextLong(10_000_000_000L), repair);
  }
}
