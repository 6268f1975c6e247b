package io.sluice.cluster.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.ProcessUsage;
import io.sluice.cluster.protocol.CacheHint;
import io.sluice.cluster.protocol.CacheHintMessage;
import io.sluice.cluster.protocol.HotColumnsMessage;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import io.sluice.storage.Storage;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.ManifestCodec;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CacheAgentTest {
  private static final NodeAddress WORKER = new NodeAddress("worker", 1);
  private static final Duration SWEEP_TIMEOUT = Duration.ofSeconds(40);
  private static final TableDefinition TABLE =
      new MemoryCatalog("tenant_id").defineTable(List.of(new Column("tenant_id", DataType.BIGINT)));
  private static final BitSet HOT_COLUMNS = BitSet.valueOf(new long[] {1});

  private final Simulation simulation = new Simulation(1);
  private final Transport firstCoordinator =
      simulation.startNode(new NodeAddress("first", 1), 1).getTransport();
  private final Transport secondCoordinator =
      simulation.startNode(new NodeAddress("second", 1), 1).getTransport();
  private final List<HotColumnsMessage> firstReports = new ArrayList<>();
  private final List<HotColumnsMessage> secondReports = new ArrayList<>();
  private final SegmentCache cache;

  CacheAgentTest() {
    firstCoordinator.registerHandler(
        HotColumnsMessage.TYPE, (_, report) -> firstReports.add(report));
    secondCoordinator.registerHandler(
        HotColumnsMessage.TYPE, (_, report) -> secondReports.add(report));
    SimulatedNode host = simulation.startNode(WORKER, 1);
    MemoryPool pool = new MemoryPool(64 << 20);
    NodeRuntime runtime =
        new NodeRuntime(
            simulation,
            host,
            host.getTransport(),
            pool,
            host,
            host,
            host,
            host.getSerialExecutor(),
            () -> List.of(firstCoordinator.getLocalAddress(), secondCoordinator.getLocalAddress()),
            () -> ProcessUsage.NONE,
            1);
    cache =
        new Storage(
                StorageConfig.forDirectory("simulated"),
                pool,
                simulation,
                host.getIoExecutor(),
                host)
            .getSegmentCache();
    new CacheAgent(runtime, cache, new ExtractService(runtime, cache, host, host, host))
        .registerHandlers();
  }

  @Test
  void removesPartsThatLeftWhileTheWorkerWasAway() {
    long liveId = addPart(1);
    var _ = addPart(2);
    sendLivePart(firstCoordinator, liveId);
    long laterId = addPart(3);

    simulation.runFor(SWEEP_TIMEOUT);

    assertThat(cache.listPartIds()).containsExactlyInAnyOrder(liveId, laterId);
  }

  @Test
  void keepsAPartThatARestartedCoordinatorHasNotListedYet() {
    long liveId = addPart(1);
    sendLivePart(firstCoordinator, liveId);
    simulation.runFor(SWEEP_TIMEOUT);
    long laterId = addPart(2);
    sendLivePart(secondCoordinator, liveId);

    simulation.runFor(SWEEP_TIMEOUT);

    assertThat(cache.listPartIds()).containsExactlyInAnyOrder(liveId, laterId);
  }

  @Test
  void removesAPartThatCameAndLeftBetweenTwoJoins() {
    long liveId = addPart(1);
    sendLivePart(firstCoordinator, liveId);
    var _ = addPart(2);
    sendLivePart(firstCoordinator, liveId);

    simulation.runFor(SWEEP_TIMEOUT);

    assertThat(cache.listPartIds()).containsExactly(liveId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsOnlyThePartsOfAnUnknownTable(boolean isOwnTableUnknown) {
    var _ = addPart(1);
    long[] unknownTableIds = {TABLE.getLocationId() + (isOwnTableUnknown ? 0 : 1)};
    sendCompleteHint(
        firstCoordinator,
        new CacheHint(null, new long[0], Map.of(), unknownTableIds, new long[0], List.of()));

    simulation.runFor(SWEEP_TIMEOUT);

    assertThat(cache.listPartIds()).hasSize(isOwnTableUnknown ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void forwardsHotColumnsToTheCoordinatorThatLacksThem(boolean firstHasHotColumns) {
    sendTargets(firstCoordinator, firstHasHotColumns);
    sendTargets(secondCoordinator, !firstHasHotColumns);

    assertThat(firstHasHotColumns ? firstReports : secondReports).isEmpty();
    assertThat(firstHasHotColumns ? secondReports : firstReports)
        .containsExactly(new HotColumnsMessage(TABLE.getId(), HOT_COLUMNS));
  }

  @Test
  void forwardsHotColumnsForTheDefaultTimeColumnToo() {
    List<Column> columns =
        List.of(
            new Column("tenant_id", DataType.BIGINT),
            new Column("arrival_date", DataType.DATE),
            new Column("event_date", DataType.DATE));
    TableDefinition defaultTable = new MemoryCatalog("tenant_id").defineTable(columns);
    TableDefinition learnedTable =
        TableDefinition.defineInlineTable(new TableLayout(columns, 0, 2));
    Manifest manifest = Manifest.createManifest(1, learnedTable, List.of(), true);
    CacheHint.Target target = new CacheHint.Target(List.of(manifest), HOT_COLUMNS, false);

    sendCompleteHint(
        firstCoordinator,
        new CacheHint(null, new long[0], Map.of(), new long[0], new long[0], List.of(target)));
    sendTargets(secondCoordinator, false);

    assertThat(firstReports).isEmpty();
    assertThat(secondReports)
        .containsExactlyInAnyOrder(
            new HotColumnsMessage(learnedTable.getId(), HOT_COLUMNS),
            new HotColumnsMessage(defaultTable.getId(), HOT_COLUMNS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void skipsTheWarmUpOnlyIfNoCoordinatorHasHotColumns(boolean secondHasHotColumns) {
    cache.startWarmUp(() -> 0);
    sendTargets(firstCoordinator, false);
    assertThat(cache.getWarmUp().isReady()).isFalse();

    sendTargets(secondCoordinator, secondHasHotColumns);

    assertThat(cache.getWarmUp().isReady()).isEqualTo(!secondHasHotColumns);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cache.getWarmUp().isReady()).isEqualTo(!secondHasHotColumns);
  }

  @Test
  void waitsThreeSecondsForTheHintOfAnAbsentCoordinator() {
    cache.startWarmUp(() -> 0);
    sendTargets(firstCoordinator, false);

    simulation.runFor(Duration.ofMillis(2500));

    assertThat(cache.getWarmUp().isReady()).isTrue();
  }

  private void sendTargets(Transport coordinator, boolean hasHotColumns) {
    FilePart part = MemoryCatalog.describeRows(TABLE, List.of(List.of(Value.fromLong(1))), 1);
    Manifest manifest = Manifest.createManifest(1, TABLE, List.of(part), true);
    List<CacheHint.Target> targets =
        hasHotColumns
            ? List.of(new CacheHint.Target(List.of(manifest), HOT_COLUMNS, false))
            : List.of();
    sendCompleteHint(
        coordinator, new CacheHint(null, new long[0], Map.of(), new long[0], new long[0], targets));
  }

  /** Gives a new part a file group, and returns its id. */
  private long addPart(int ordinal) {
    FilePart part = MemoryCatalog.describeRows(TABLE, List.of(List.of(Value.fromLong(1))), ordinal);
    var _ =
        cache
            .getTable(TABLE)
            .openManifestView(Manifest.createManifest(ordinal, TABLE, List.of(part), true));
    return part.id();
  }

  private void sendLivePart(Transport coordinator, long partId) {
    sendCompleteHint(
        coordinator,
        new CacheHint(null, new long[] {partId}, Map.of(), new long[0], new long[0], List.of()));
  }

  private void sendCompleteHint(Transport coordinator, CacheHint hint) {
    coordinator.send(
        WORKER,
        new CacheHintMessage(
            0, CacheHintMessage.Kind.STATE_AND_INVENTORY, hint.encode(new ManifestCodec())));
    simulation.runFor(Duration.ofSeconds(1));
  }
}
