package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.membership.Member;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.MemoryCatalog;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker whose cores are slow, which none of the delays of ejection shows. */
@Tag("slow")
class UnequalSpeedTest {
  private static final int WORKER_COUNT = 8;
  private static final Duration STEP_TIME = Duration.ofMillis(2);
  private static final int ROW_COUNT = 128_000;

  /** Its volatile call prevents the reuse of partial results. */
  private static final String STATEMENT =
      "SELECT count(*) FROM events WHERE user_id + random() >= 0";

  private final SimulatedCluster cluster = new SimulatedCluster(2);
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void dividesAScanOfAllTenantsBySpeed() {
    startNodes(52_000);
    ClosedLoop loop =
        new ClosedLoop(cluster, STATEMENT, Integer.toString(ROW_COUNT)).addClients(1, "c0");
    double healthyRate = measureRate(loop, Duration.ofSeconds(1));
    assertThat(listSlowWorkers()).isEmpty();

    cluster.getProcess("w2").host().setStepTime(STEP_TIME.multipliedBy(5));

    assertThat(measureRate(loop, Duration.ofSeconds(5))).isGreaterThan(healthyRate / 2);
    assertThat(listSlowWorkers()).containsExactly("w2");
  }

  /** Each worker has one shard, so only the backlog tells which queries should move it. */
  @Test
  void relievesAWorkerOfHalfTheSpeedUnderOverload() {
    startNodes(ROW_COUNT);
    ClosedLoop loop =
        new ClosedLoop(cluster, STATEMENT + " AND tenant_id = 1", Integer.toString(ROW_COUNT))
            .addClients(2, "c0");
    double healthyRate = measureRate(loop, Duration.ofSeconds(6));

    loop.addClients(100, "c0");
    cluster.getProcess("w2").host().setStepTime(STEP_TIME.multipliedBy(2));

    double rate = measureRate(loop, Duration.ofSeconds(8));
    assertThat(rate).isGreaterThan(0.65 * healthyRate);
  }

  @ParameterizedTest
  @CsvSource({"700, 1", "6000, 2"})
  void hedgesAWideQueryOnlyIfAPauseOutlastsItsCpuTime(int pauseMillis, int attemptCount) {
    startNodes(ROW_COUNT);
    String sql = STATEMENT + " AND tenant_id = 1";
    IntStream.range(0, 3).forEach(_ -> cluster.runQuery(sql, 0));
    RecordedQuery query = cluster.startQuery(sql, 0);
    simulation.runFor(Duration.ofMillis(200));
    SimulatedNode worker = cluster.getProcess("w2").host();

    worker.pause();
    simulation.scheduleAction(Duration.ofMillis(pauseMillis).toNanos(), worker::resume);

    assertThat(simulation.runUntil(query::hasEnded, Duration.ofSeconds(4))).isTrue();
    assertThat(query.getRows()).containsExactly(Integer.toString(ROW_COUNT));
    assertThat(query.getHandle().takeSnapshot().attemptCount()).isEqualTo(attemptCount);
  }

  private void startNodes(int largeTenantRowCount) {
    cluster.setCatalog(createCatalog(largeTenantRowCount)).setResources(64 << 20, 1, 256 << 10);
    cluster.startNodes(1, WORKER_COUNT);
    cluster.listProcesses().forEach(process -> process.host().setStepTime(STEP_TIME));
    simulation.runFor(Duration.ofSeconds(3));
  }

  private double measureRate(ClosedLoop loop, Duration warmUpTime) {
    simulation.runFor(warmUpTime);
    loop.resetMeasurement();
    simulation.runFor(Duration.ofSeconds(8));
    return loop.computeRate();
  }

  private List<String> listSlowWorkers() {
    return cluster.getProcess("c0").node().getClusterView().workers().listWorkers().stream()
        .filter(worker -> worker.getSlowdown().getFactor() > 1.5)
        .map(Member::getNodeId)
        .toList();
  }

  private static Catalog createCatalog(int largeTenantRowCount) {
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable(
        "events",
        Stream.of("tenant_id", "user_id").map(name -> new Column(name, DataType.BIGINT)).toList(),
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row ->
                List.<Value>of(
                    Value.fromLong(row < largeTenantRowCount ? 1 : 2 + row / 500),
                    Value.fromLong(row * 31L % 10_007)))
            .toList(),
        1_000);
    return catalog;
  }
}
