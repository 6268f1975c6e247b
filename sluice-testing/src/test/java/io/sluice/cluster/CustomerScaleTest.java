package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.protocol.CacheHintMessage;
import io.sluice.cluster.protocol.HotColumnsMessage;
import io.sluice.cluster.protocol.StartMessage;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.transport.MessageType;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.catalog.PartChanges;
import io.sluice.storage.catalog.PartInventory;
import io.sluice.storage.catalog.SnapshotSizes;
import io.sluice.storage.catalog.SyntheticCatalog;
import io.sluice.storage.source.SyntheticFooters;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs 200 and 1,000 simulated workers beside a table of 500,000 files in 180,000 manifests. The
 * files have no rows, so the queries that are answered read a small table.
 *
 * <p>The test counts bytes on the network, live objects, and allocated bytes as the measure of
 * work. Meanwhile {@link io.sluice.runtime.io.HandlerBudget} checks every message handler and
 * timer.
 */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CustomerScaleTest {
  private static final int COORDINATOR_COUNT = 3;
  private static final int ACCOUNT_COUNT = 16;
  private static final int ACCOUNT_ROW_COUNT = 20;

  /** Some directories of peers. The list of all parts has 4 MB for each coordinator. */
  private static final long MAX_HINT_BYTES_PER_WORKER = 1_000_000;

  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration STEP = Duration.ofMillis(250);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private SyntheticCatalog catalog;
  private SimulatedCluster cluster;
  private Simulation simulation;
  private final Map<MessageType<?>, Long> bytesByType = new HashMap<>();
  private final List<RecordedQuery> queries = new ArrayList<>();

  /** What all nodes together have allocated and sent during a step of the test. */
  private record Cost(long allocatedBytes, long startBytes, long hintBytes) {}

  @BeforeAll
  void createCatalog() {
    MemoryCatalog smallTables = new MemoryCatalog("tenant_id");
    smallTables.putTable(
        "events",
        List.of(new Column("account_id", DataType.BIGINT), new Column("user_id", DataType.BIGINT)),
        LongStream.range(0, ACCOUNT_COUNT * ACCOUNT_ROW_COUNT)
            .mapToObj(row -> List.of(Value.fromLong(row / ACCOUNT_ROW_COUNT), Value.fromLong(row)))
            .toList(),
        ACCOUNT_ROW_COUNT / 2);
    catalog = new SyntheticCatalog(smallTables.getSnapshot().listTables(), 500_000);
    assertThat(catalog.countManifests()).isGreaterThanOrEqualTo(180_000);
  }

  @AfterEach
  void releaseCluster() {
    cluster = null;
    simulation = null;
    queries.clear();
  }

  @Test
  void anArrivalCostsTheCatalogOnlyItsOwnManifest() {
    PartInventory inventory = new PartInventory();
    inventory.updateSnapshot(catalog.getSnapshot(), 0);
    int arrivalCount = 40;

    Cost cost =
        measureCost(() -> {
          for (int index = 0; index < arrivalCount; index++) {
            CatalogSnapshot previous = catalog.getSnapshot();
            catalog.addFiles(1);
            CatalogSnapshot next = catalog.getSnapshot();
            inventory.updateSnapshot(next, 0);
            PartChanges changes =
                next.findTable("facts").findChangesSince(previous.findTable("facts"));
            assertThat(changes.addedParts()).hasSize(1);
            assertThat(changes.removedParts()).isEmpty();
            assertThat(SnapshotSizes.estimateOutdatedBytes(previous, next)).isLessThan(100_000);
          }
        });

    assertThat(cost.allocatedBytes() / arrivalCount).isLessThan(500_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 1_000})
  void servesAndRecovers(int workerCount) {
    Cost start = measureCost(() -> startCluster(workerCount, 512 << 20));
    assertThat(start.hintBytes() / workerCount).isLessThan(MAX_HINT_BYTES_PER_WORKER);
    assertThat(new LiveHeap(cluster.getProcess("w0").node(), cluster).getObjectCount())
        .isLessThan(20_000);

    Cost arrivals =
        measureCost(() -> {
          for (int index = 0; index < 4; index++) {
            catalog.addFiles(1);
            simulation.runFor(STEP);
          }
        });
    assertThat(arrivals.allocatedBytes() / workerCount).isLessThan(150_000);

    // The small tenant's query reads about 100 manifests.
    var _ = measureQuery(2_000, Duration.ofHours(1));
    Cost query = measureQuery(2_000, Duration.ofHours(1));
    assertThat(query.startBytes()).isBetween(1L, 10_000L);

    List<SimulatedNode> pausedHosts =
        IntStream.range(0, workerCount / 4)
            .mapToObj(index -> cluster.getProcess("w" + 4 * index).host())
            .toList();
    runLoad(STEP);
    pausedHosts.forEach(SimulatedNode::pause);
    Duration detectionTime = waitForWorkers(workerCount - pausedHosts.size());
    assertThat(detectionTime).isLessThan(Duration.ofSeconds(5));
    List<RecordedQuery> interruptedQueries = List.copyOf(queries);
    runLoad(Duration.ofSeconds(20).minus(detectionTime));
    assertThat(countActiveWorkers("c0")).isEqualTo(workerCount - pausedHosts.size());
    Cost resumption =
        measureCost(() -> {
          pausedHosts.forEach(SimulatedNode::resume);
          waitForWorkers(workerCount);
          runLoad(STEP);
        });
    assertThat(resumption.hintBytes() / workerCount).isLessThan(MAX_HINT_BYTES_PER_WORKER);
    // A query that ran on several of the paused workers may have frozen them, and is not retried.
    queries.removeIf(each ->
        interruptedQueries.contains(each)
            && each.getError() != null
            && each.getError().getMessage().contains("several workers failed"));
    checkAnswers();

    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      cluster.getProcess("c" + index).host().crash();
      cluster.startNode("c" + index, NodeRole.COORDINATOR);
    }
    waitForWorkers(workerCount);
    runLoad(STEP);
    checkAnswers();
  }

  /** Each worker is told of over 10,000 manifests. Its loads never end, so only planning counts. */
  @Test
  void hotColumnsAndLostSessionsCostLinearWork() {
    int workerCount = 2;
    startCluster(workerCount, 64L << 30);
    checkAnswers();
    for (int index = 0; index < workerCount; index++) {
      cluster.getProcess("w" + index).host().setIoDelay(Duration.ofDays(1));
    }
    HotColumnsMessage report =
        new HotColumnsMessage(
            catalog.getSnapshot().findTable("facts").getDefinition().getId(),
            BitSet.valueOf(new long[] {7}));

    Cost hinting =
        measureCost(() -> {
          for (int index = 0; index < COORDINATOR_COUNT; index++) {
            cluster
                .getProcess("w0")
                .host()
                .getTransport()
                .send(SimulatedCluster.getAddress("c" + index), report);
          }
          simulation.runFor(STEP);
        });
    Cost resumption =
        measureCost(() -> {
          simulation
              .getNetwork()
              .resetConnection(
                  SimulatedCluster.getAddress("c0"), SimulatedCluster.getAddress("w0"));
          simulation.runFor(STEP.multipliedBy(4));
        });
    Cost arrival =
        measureCost(() -> {
          catalog.addFiles(1);
          simulation.runFor(STEP);
        });
    assertThat(countActiveWorkers("c0")).isEqualTo(workerCount);
    assertThat(hinting.hintBytes()).isGreaterThan(10_000_000);
    assertThat(hinting.allocatedBytes()).isLessThan(1_000_000_000);
    assertThat(resumption.hintBytes()).isLessThan(100_000);
    assertThat(resumption.allocatedBytes()).isLessThan(hinting.allocatedBytes() / 3);
    assertThat(arrival.hintBytes()).isBetween(1L, 10_000L);
  }

  private void startCluster(int workerCount, long poolBytes) {
    cluster = new SimulatedCluster(workerCount).setCatalog(catalog).enableHints();
    cluster.setResources(poolBytes, 2, 64 << 10);
    simulation = cluster.getSimulation();
    simulation
        .getNetwork()
        .setObserver(
            (type, body) -> bytesByType.merge(type, (long) body.readableBytes(), Long::sum));
    cluster.launchNodes(COORDINATOR_COUNT, workerCount);
    waitForWorkers(workerCount);
    // The placement map and the directory of peers follow after a delay that grows with the
    // cluster.
    simulation.runFor(Duration.ofMillis(1_000 + 8L * workerCount));
  }

  /** Runs load until all coordinators have that many active workers, and returns the time. */
  private Duration waitForWorkers(int workerCount) {
    long startNanos = simulation.getNanos();
    while (IntStream.range(0, COORDINATOR_COUNT)
        .anyMatch(index -> countActiveWorkers("c" + index) != workerCount)) {
      assertThat(Duration.ofNanos(simulation.getNanos() - startNanos)).isLessThan(RECOVERY_TIMEOUT);
      runLoad(STEP);
    }
    return Duration.ofNanos(simulation.getNanos() - startNanos);
  }

  private long countActiveWorkers(String coordinatorId) {
    return cluster.getProcess(coordinatorId).node().getClusterView().listJoinedWorkers().stream()
        .filter(worker -> worker.getState() == Member.State.ACTIVE)
        .count();
  }

  /** Starts 20 queries a second. One in seven spans several workers. */
  private void runLoad(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += 50) {
      int index = queries.size();
      queries.add(
          cluster.startQuery(
              "c" + index % COORDINATOR_COUNT,
              SimulatedCluster.createSession(null, index % 7 == 0 ? 16 : 0, 0),
              "SELECT count(DISTINCT user_id) FROM events WHERE account_id = "
                  + index % ACCOUNT_COUNT));
      simulation.runFor(Duration.ofMillis(50));
    }
  }

  private void checkAnswers() {
    String expectedRow = Integer.toString(ACCOUNT_ROW_COUNT);
    for (RecordedQuery query : queries) {
      cluster.runUntil(query::hasEnded);
      assertThat(query.getRows()).containsExactly(expectedRow);
    }
    queries.clear();
  }

  /** Measures a query of {@code facts} until its workers have started it, and then cancels it. */
  private Cost measureQuery(int tenant, Duration period) {
    Instant start =
        Instant.EPOCH
            .plus(catalog.getFileCount() * SyntheticFooters.MICROS_PER_FILE, ChronoUnit.MICROS)
            .minus(period);
    String sql =
        "SELECT count(DISTINCT user_id) FROM facts WHERE tenant_id = %d AND event_time >= '%s'"
            .formatted(tenant, LocalDateTime.ofInstant(start, ZoneOffset.UTC));
    return measureCost(() -> {
      RecordedQuery query = cluster.startQuery(sql, 0);
      cluster.runUntil(() -> query.hasEnded() || bytesByType.containsKey(StartMessage.TYPE));
      query.getHandle().cancelQuery(new QueryException(SqlState.QUERY_CANCELED, "canceled"));
      simulation.runFor(Duration.ofMillis(20));
    });
  }

  private Cost measureCost(Runnable step) {
    bytesByType.clear();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    step.run();
    return new Cost(
        THREADS.getCurrentThreadAllocatedBytes() - startBytes,
        bytesByType.getOrDefault(StartMessage.TYPE, 0L),
        bytesByType.getOrDefault(CacheHintMessage.TYPE, 0L));
  }
}
