package io.sluice.cluster.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.LiveHeap;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.ProcessUsage;
import io.sluice.cluster.protocol.ExtractReplyMessage;
import io.sluice.cluster.protocol.PeerDirectory;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.SimulatedNetwork;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import io.sluice.storage.Storage;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.segment.CopyRequest;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.segment.PeerReplies;
import io.sluice.storage.segment.RequestPriority;
import io.sluice.storage.segment.SourceChunk;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TenantBuckets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A new owner asks two others for a copy, under partitions and with outdated or empty caches. */
class CopySimulationTest {
  private static final TableDefinition TABLE =
      new MemoryCatalog("tenant_id")
          .defineTable(
              List.of(
                  new Column("tenant_id", DataType.BIGINT), new Column("amount", DataType.BIGINT)));
  private static final Value TENANT = Value.fromLong(1);
  private static final FilePart OLD_PART = describePart(1);
  private static final FilePart CURRENT_PART = describePart(2);
  private static final CopyRequest REQUEST =
      new CopyRequest(
          TABLE,
          1,
          List.of(CURRENT_PART.id()),
          TenantBuckets.getBucket(TENANT),
          List.of(),
          List.of(0, 1),
          false);
  private static final List<NodeAddress> ADDRESSES =
      Stream.of("first", "second", "new").map(name -> new NodeAddress(name, 1)).toList();

  enum OwnerState {
    CURRENT,
    OUTDATED,
    EMPTY,
    PARTITIONED,
    CUT_DURING_REPLY
  }

  private record CacheNode(SegmentCache cache, ExtractService service) {}

  static Stream<List<OwnerState>> listOwnerStates() {
    return Arrays.stream(OwnerState.values())
        .flatMap(first -> Arrays.stream(OwnerState.values()).map(second -> List.of(first, second)));
  }

  @ParameterizedTest
  @MethodSource("listOwnerStates")
  void getsTheCurrentRowsOrNone(List<OwnerState> states) {
    Simulation simulation = new Simulation(1);
    List<CacheNode> nodes =
        ADDRESSES.stream().map(address -> startNode(simulation, address)).toList();
    CacheNode reference = startNode(simulation, new NodeAddress("reference", 1));
    loadPart(reference, CURRENT_PART);
    for (int index = 0; index < states.size(); index++) {
      if (states.get(index) != OwnerState.EMPTY) {
        loadPart(
            nodes.get(index), states.get(index) == OwnerState.OUTDATED ? OLD_PART : CURRENT_PART);
      }
    }
    simulation.runFor(Duration.ofSeconds(5));
    PeerDirectory peers =
        new PeerDirectory(
            ADDRESSES,
            ADDRESSES.size(),
            ADDRESSES.size(),
            Map.of(REQUEST.computeReadId(), List.of(0, 1)));
    nodes.getLast().service().setPeers(peers);
    SimulatedNetwork network = simulation.getNetwork();
    Consumer<OwnerState> partitioner =
        state ->
            IntStream.range(0, states.size())
                .filter(index -> states.get(index) == state)
                .forEach(index ->
                    network.setPartitioned(ADDRESSES.get(index), ADDRESSES.getLast(), true));
    partitioner.accept(OwnerState.PARTITIONED);
    network.setObserver((type, _) -> {
      if (type == ExtractReplyMessage.TYPE) {
        partitioner.accept(OwnerState.CUT_DURING_REPLY);
      }
    });

    CompletableFuture<Optional<byte[]>> reply =
        nodes.getLast().service().sendRequest(REQUEST, RequestPriority.DEMAND);

    assertThat(simulation.runUntil(reply::isDone, Duration.ofSeconds(21))).isTrue();
    if (states.contains(OwnerState.CURRENT) || reply.join().isPresent()) {
      assertThat(reply.join().orElseThrow())
          .isEqualTo(reference.cache().getExtractServer().createExtract(REQUEST).content())
          .hasSizeGreaterThan(200_000);
    }
  }

  @Test
  void copiesFromAnInactiveHolderOnlyInTheBackground() {
    Simulation simulation = new Simulation(1);
    CacheNode holder = startNode(simulation, ADDRESSES.getFirst());
    CacheNode receiver = startNode(simulation, ADDRESSES.getLast());
    loadPart(holder, CURRENT_PART);
    simulation.runFor(Duration.ofSeconds(5));
    receiver
        .service()
        .setPeers(
            new PeerDirectory(
                List.of(ADDRESSES.getFirst(), ADDRESSES.getLast()),
                2,
                2,
                Map.of(REQUEST.computeReadId(), List.of(0))));
    var runningReply = receiver.service().sendRequest(REQUEST, RequestPriority.BACKGROUND);

    receiver
        .service()
        .setPeers(
            new PeerDirectory(
                List.of(ADDRESSES.getLast(), ADDRESSES.getFirst()),
                1,
                1,
                Map.of(REQUEST.computeReadId(), List.of(1))));
    var laterReply = receiver.service().sendRequest(REQUEST, RequestPriority.BACKGROUND);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(receiver.service().sendRequest(REQUEST, RequestPriority.DEMAND))
        .isCompletedWithValue(Optional.empty());
    assertThat(runningReply.resultNow().orElseThrow())
        .hasSizeGreaterThan(200_000)
        .isEqualTo(laterReply.resultNow().orElseThrow());
  }

  @Test
  void repeatsABackgroundCopyThatItsHolderHasNoTimeFor() {
    Simulation simulation = new Simulation(1);
    CacheNode holder = startNode(simulation, ADDRESSES.getFirst(), _ -> _ -> {});
    CacheNode receiver = startNode(simulation, ADDRESSES.getLast());
    loadPart(holder, CURRENT_PART);
    receiver
        .service()
        .setPeers(
            new PeerDirectory(
                ADDRESSES,
                ADDRESSES.size(),
                ADDRESSES.size(),
                Map.of(REQUEST.computeReadId(), List.of(0))));

    var backgroundReply = receiver.service().sendRequest(REQUEST, RequestPriority.BACKGROUND);
    simulation.runFor(Duration.ofSeconds(31));
    var demandReply = receiver.service().sendRequest(REQUEST, RequestPriority.DEMAND);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(backgroundReply.resultNow().orElseThrow()).isEqualTo(PeerReplies.createBusy());
    assertThat(demandReply.resultNow().orElseThrow()).hasSizeGreaterThan(200_000);
  }

  @Test
  void keepsCopyingFromAHolderThatHasMissedAnotherTimeout() {
    Simulation simulation = new Simulation(1);
    CacheNode holder = startNode(simulation, ADDRESSES.getFirst());
    CacheNode receiver = startNode(simulation, ADDRESSES.getLast());
    loadPart(holder, CURRENT_PART);
    simulation.runFor(Duration.ofSeconds(5));
    receiver
        .service()
        .setPeers(
            new PeerDirectory(
                ADDRESSES,
                ADDRESSES.size(),
                ADDRESSES.size(),
                Map.of(REQUEST.computeReadId(), List.of(0))));
    simulation.getNetwork().setDelay(ADDRESSES.getFirst(), Duration.ofMillis(1200).toNanos());

    var runningReply = receiver.service().sendRequest(REQUEST, RequestPriority.BACKGROUND);
    var lateReply = receiver.service().sendRequest(REQUEST, RequestPriority.ARRIVAL);
    simulation.runFor(Duration.ofMillis(1100));
    simulation.getNetwork().setDelay(ADDRESSES.getFirst(), 0);
    var laterReply = receiver.service().sendRequest(REQUEST, RequestPriority.BACKGROUND);
    var demandReply = receiver.service().sendRequest(REQUEST, RequestPriority.DEMAND);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(demandReply.resultNow().orElseThrow()).hasSizeGreaterThan(200_000);
    assertThat(lateReply).isCompletedWithValue(Optional.empty());
    assertThat(runningReply.resultNow().orElseThrow())
        .hasSizeGreaterThan(200_000)
        .isEqualTo(laterReply.resultNow().orElseThrow());
  }

  @ParameterizedTest
  @EnumSource(names = {"DEMAND", "URGENT_FILL", "BACKGROUND"})
  void leavesOnlyTheChunksOfTheFillWithASuspectedWorker(RequestPriority priority) {
    Simulation simulation = new Simulation(1);
    CacheNode suspected = startNode(simulation, ADDRESSES.getFirst());
    CacheNode receiver = startNode(simulation, ADDRESSES.getLast());
    receiver
        .service()
        .setPeers(
            new PeerDirectory(List.of(ADDRESSES.getLast(), ADDRESSES.getFirst()), 1, 2, Map.of()));
    List<ExtractRequest> requests =
        IntStream.range(0, 16)
            .mapToObj(ordinal ->
                MemoryCatalog.describeRows(TABLE, List.of(List.of(TENANT, TENANT)), ordinal))
            .map(part -> new SourceChunk(TABLE, List.of(part), 0, 1))
            .map(chunk -> new ExtractRequest(chunk, new BitSet(), List.of(0, 1)))
            .toList();

    var replies =
        requests.stream()
            .map(request -> receiver.service().sendRequest(request, priority))
            .toList();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(replies).allMatch(reply -> reply.resultNow().isPresent());
    assertThat(requests.stream().anyMatch(suspected.cache().getExtractServer()::isDecoded))
        .isEqualTo(priority.isRepeatable());
  }

  @Test
  void freesAnEvictedChunkBeforeItsTimerRuns() {
    List<Runnable> timerActions = new ArrayList<>();
    MemoryPool pool = new MemoryPool(64 << 20);
    SegmentCache cache =
        new Storage(
                StorageConfig.forDirectory("simulated"),
                pool,
                new Simulation(1),
                IoExecutor.DIRECT,
                (_, action) -> {
                  timerActions.add(action);
                  return () -> {};
                })
            .getSegmentCache();
    SourceChunk chunk = new SourceChunk(TABLE, List.of(CURRENT_PART), 0, CURRENT_PART.rowCount());
    cache
        .getExtractServer()
        .createExtract(new ExtractRequest(chunk, new BitSet(), List.of(0, 1)))
        .releaseAction()
        .run();
    long previousBytes = new LiveHeap(timerActions).getByteCount();

    assertThat(pool.registerCache((_, _) -> 0).evictCaches(pool.getUsedBytes())).isTrue();

    assertThat(previousBytes - new LiveHeap(timerActions).getByteCount()).isGreaterThan(200_000);
  }

  private static FilePart describePart(int version) {
    return MemoryCatalog.describeRows(
        TABLE,
        LongStream.range(0, 40_000)
            .mapToObj(row -> List.of(TENANT, Value.fromLong(VectorHasher.hashWords(version, row))))
            .toList(),
        1);
  }

  private static void loadPart(CacheNode node, FilePart part) {
    node.cache()
        .getPreloader()
        .addTargets(
            List.of(Manifest.createManifest(1, TABLE, List.of(part), true)),
            BitSet.valueOf(new long[] {0b11}));
  }

  private static CacheNode startNode(Simulation simulation, NodeAddress address) {
    return startNode(simulation, address, host -> host);
  }

  private static CacheNode startNode(
      Simulation simulation,
      NodeAddress address,
      Function<SimulatedNode, Executor> backgroundExecutor) {
    SimulatedNode host = simulation.startNode(address, 1);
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
            List::of,
            () -> ProcessUsage.NONE,
            1);
    SegmentCache cache =
        new Storage(
                StorageConfig.forDirectory("simulated"),
                pool,
                simulation,
                host.getIoExecutor(),
                host)
            .getSegmentCache();
    return new CacheNode(
        cache, new ExtractService(runtime, cache, host, host, backgroundExecutor.apply(host)));
  }
}
