package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.membership.Member;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.simulation.Simulation;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.MemoryCatalog;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A worker whose cores are slow, which none of the delays of ejection shows. */
@Tag("slow")
class UnequalSpeedTest {
  private static final int WORKER_COUNT = 8;
  private static final Duration STEP_TIME = Duration.ofMillis(2);
  private static final int LARGE_TENANT_ROW_COUNT = 52_000;
  private static final int ROW_COUNT = 128_000;
  private static final Catalog CATALOG = createCatalog();

  /** Its volatile call prevents the reuse of partial results. */
  private static final String STATEMENT =
      "SELECT count(*) FROM events WHERE user_id + random() >= 0";

  private static final String TENANT_QUERY = STATEMENT + " AND tenant_id = 1";

  private final SimulatedCluster cluster =
      new SimulatedCluster(2)
          .setCatalog(CATALOG)
          .setResources(64 << 20, 1, 256 << 10)
          .startNodes(1, WORKER_COUNT);
  private final Simulation simulation = cluster.getSimulation();

  @BeforeEach
  void equalizeWorkers() {
    for (SimulatedCluster.Incarnation process : cluster.listProcesses()) {
      process.host().setStepTime(STEP_TIME);
    }
    simulation.runFor(Duration.ofSeconds(3));
  }

  @Test
  void measuresASlowWorkerAndMovesItsShards() {
    ClosedLoop loop =
        new ClosedLoop(cluster, TENANT_QUERY, Integer.toString(LARGE_TENANT_ROW_COUNT))
            .addClients(3, "c0");
    double healthyRate = measureRate(loop);
    assertThat(listWorkers()).allMatch(worker -> worker.getSlowdown().getFactor() < 1.5);

    cluster.getProcess("w2").host().setStepTime(STEP_TIME.multipliedBy(5));
    double slowRate = measureRate(loop);

    assertThat(slowRate).isGreaterThan(healthyRate / 2);
    assertThat(listWorkers())
        .filteredOn(worker -> worker.getSlowdown().getFactor() > 2)
        .extracting(Member::getNodeId)
        .containsExactly("w2");
  }

  @Test
  void dividesAScanOfAllTenantsBySpeed() {
    ClosedLoop loop =
        new ClosedLoop(cluster, STATEMENT, Integer.toString(ROW_COUNT)).addClients(1, "c0");
    double healthyRate = measureRate(loop);

    cluster.getProcess("w2").host().setStepTime(STEP_TIME.multipliedBy(5));
    double slowRate = measureRate(loop);

    assertThat(slowRate).isGreaterThan(healthyRate / 2);
  }

  private double measureRate(ClosedLoop loop) {
    simulation.runFor(Duration.ofSeconds(4));
    loop.resetMeasurement();
    simulation.runFor(Duration.ofSeconds(4));
    return loop.computeRate();
  }

  private List<Member> listWorkers() {
    return cluster.getProcess("c0").node().getClusterView().workers().listWorkers();
  }

  private static Catalog createCatalog() {
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable(
        "events",
        Stream.of("tenant_id", "user_id").map(name -> new Column(name, DataType.BIGINT)).toList(),
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row ->
                List.<Value>of(
                    Value.fromLong(row < LARGE_TENANT_ROW_COUNT ? 1 : 2 + row / 500),
                    Value.fromLong(row * 31L % 10_007)))
            .toList(),
        1_000);
    return catalog;
  }
}
