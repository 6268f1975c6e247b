package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.protocol.GrantMessage;
import io.sluice.cluster.protocol.ReserveMessage;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Far more clients than the workers can serve, on two coordinators. */
@Tag("slow")
class OverloadTest {
  private static final int WORKER_COUNT = 8;
  private static final Duration STEP_TIME = Duration.ofNanos(250_000);
  private static final long POOL_BYTES = 256 << 20;
  private static final String WIDE_QUERY =
      "SELECT count(*) FROM (SELECT user_id FROM events GROUP BY user_id) AS users";
  private static final String SMALL_QUERY = "SELECT count(amount) FROM events WHERE tenant_id = 3";

  private final SimulatedCluster cluster =
      new SimulatedCluster(1).setResources(POOL_BYTES, 1, 64 << 10).startNodes(2, WORKER_COUNT);
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void keepsTheRateOfWideQueriesAndTheLatencyOfSmallOnes() {
    for (int index = 0; index < WORKER_COUNT; index++) {
      simulation.getNetwork().setDelay(SimulatedCluster.getAddress("w" + index), 1_000_000);
      cluster
          .getProcess("w" + index)
          .host()
          .setStepTime(STEP_TIME.multipliedBy(index == 0 ? 2 : 1));
    }
    ClosedLoop small = new ClosedLoop(cluster, SMALL_QUERY, "1000").addClients(1, "c0");
    measureLoops(small);
    Duration idleLatency = small.computeLatency(0.9);
    ClosedLoop first = new ClosedLoop(cluster, WIDE_QUERY, "1009").addClients(2, "c0");
    ClosedLoop second = new ClosedLoop(cluster, WIDE_QUERY, "1009").addClients(2, "c1");
    measureLoops(first, second);
    double bestRate = first.computeRate() + second.computeRate();

    first.addClients(300, "c0");
    second.addClients(100, "c1");
    measureLoops(first, second, small);

    assertThat(first.computeRate() + second.computeRate()).isGreaterThan(0.85 * bestRate);
    assertThat(second.computeRate()).isGreaterThan(first.computeRate() / 2);
    assertThat(small.computeLatency(0.9)).isLessThan(idleLatency.multipliedBy(3));
    assertThat(cluster.getProcess("w0").pool().getPeakBytes()).isLessThan(POOL_BYTES / 8);
  }

  @Test
  void requestsTheMemoryOfAllWorkersAtOnceAndReturnsItWhileOneIsMissing() {
    cluster.runQuery(WIDE_QUERY, WORKER_COUNT);
    MemoryAccount account = cluster.getProcess("w0").pool().createQueryMemory().createAccount();
    account.reserve(POOL_BYTES * 94 / 100);
    AtomicInteger requestCount = new AtomicInteger();
    AtomicInteger grantCount = new AtomicInteger();
    simulation
        .getNetwork()
        .setObserver((type, _) -> {
          requestCount.addAndGet(type == ReserveMessage.TYPE ? 1 : 0);
          grantCount.addAndGet(type == GrantMessage.TYPE ? 1 : 0);
        });

    RecordedQuery query = cluster.startQuery(WIDE_QUERY, WORKER_COUNT);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(requestCount).hasValue(WORKER_COUNT);
    assertThat(grantCount).hasValue(WORKER_COUNT - 1);
    assertThat(IntStream.range(1, WORKER_COUNT))
        .allMatch(index -> cluster.getProcess("w" + index).pool().getQueryBytes() == 0);
    account.releaseAll();
    cluster.runUntil(query::hasEnded);
    assertThat(query.getRows()).containsExactly("1009");
    cluster.assertReleasedWithin(Duration.ofSeconds(2));
  }

  @Test
  void stopsReservingMemoryOnceTheRefusedQueriesHaveStarted() {
    for (int index = 0; index < WORKER_COUNT; index++) {
      simulation.getNetwork().setDelay(SimulatedCluster.getAddress("w" + index), 30_000_000);
    }
    new ClosedLoop(cluster, SMALL_QUERY, "1000").addClients(12, "c0");
    simulation.runFor(Duration.ofMillis(500));
    AtomicInteger requestCount = new AtomicInteger();
    simulation
        .getNetwork()
        .setObserver((type, _) -> requestCount.addAndGet(type == ReserveMessage.TYPE ? 1 : 0));
    List<MemoryAccount> accounts =
        IntStream.range(0, WORKER_COUNT)
            .mapToObj(index -> cluster.getProcess("w" + index).pool())
            .map(pool -> pool.createQueryMemory().createAccount())
            .toList();
    accounts.forEach(account -> account.reserve(POOL_BYTES * 94 / 100));
    simulation.runFor(Duration.ofMillis(300));
    accounts.forEach(MemoryAccount::releaseAll);
    simulation.runFor(Duration.ofMillis(500));
    assertThat(requestCount.getAndSet(0)).isPositive();

    simulation.runFor(Duration.ofMillis(500));

    assertThat(requestCount).hasValue(0);
  }

  @Test
  void movesQueuedQueriesAwayFromAPausedWorker() {
    cluster.runQuery(SMALL_QUERY, 0);
    String workerId =
        cluster.startQuery(SMALL_QUERY, 0).getHandle().takeSnapshot().workerIds().getFirst();
    simulation.runFor(Duration.ofSeconds(1));
    cluster.getProcess(workerId).host().pause();
    List<RecordedQuery> queries =
        IntStream.range(0, 200).mapToObj(_ -> cluster.startQuery(SMALL_QUERY, 0)).toList();

    simulation.runFor(Duration.ofSeconds(3));

    queries.forEach(query -> assertThat(query.getRows()).containsExactly("1000"));
  }

  private void measureLoops(ClosedLoop... loops) {
    simulation.runFor(Duration.ofMillis(1_500));
    List.of(loops).forEach(ClosedLoop::resetMeasurement);
    simulation.runFor(Duration.ofSeconds(2));
  }
}
