package io.sluice.cluster.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.ProcessUsage;
import io.sluice.cluster.protocol.ExtractReplyMessage;
import io.sluice.cluster.protocol.ExtractRequestMessage;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import io.sluice.storage.Storage;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.segment.RequestPriority;
import io.sluice.storage.segment.SourceChunk;
import io.sluice.storage.source.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExtractServiceTest {
  private static final int POOL_BYTES = 16 << 20;
  private static final NodeAddress WORKER = new NodeAddress("worker", 1);
  private static final TableDefinition TABLE =
      new MemoryCatalog("tenant_id").defineTable(List.of(new Column("tenant_id", DataType.BIGINT)));

  private final Simulation simulation = new Simulation(1);
  private final MemoryPool pool = new MemoryPool(POOL_BYTES);
  private final List<Runnable> waitingTasks = new ArrayList<>();
  private final List<Integer> replySizes = new ArrayList<>();
  private Transport peer;
  private ExtractRequest request;
  private boolean throwsError;

  @BeforeEach
  void startService() {
    SimulatedNode host = simulation.startNode(WORKER, 1);
    Clock cacheClock =
        new Clock() {
          @Override
          public long getNanos() {
            if (throwsError) {
              throwsError = false;
              throw new StackOverflowError("injected");
            }
            return simulation.getNanos();
          }

          @Override
          public long getEpochMicros() {
            return simulation.getEpochMicros();
          }
        };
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
                cacheClock,
                host.getIoExecutor(),
                host)
            .getSegmentCache();
    var _ =
        new ExtractService(runtime, cache, waitingTasks::add, waitingTasks::add, waitingTasks::add);
    peer = simulation.startNode(new NodeAddress("peer", 1), 1).getTransport();
    peer.registerHandler(
        ExtractReplyMessage.TYPE, (_, reply) -> replySizes.add(reply.extractBytes()));
    List<List<Value>> rows =
        LongStream.range(0, 10_000)
            .mapToObj(id -> List.of(Value.fromLong(id * id * id * 999_983)))
            .toList();
    SourceChunk chunk =
        new SourceChunk(TABLE, List.of(MemoryCatalog.describeRows(TABLE, rows, 1)), 0, rows.size());
    BitSet buckets = new BitSet();
    buckets.set(0);
    request = new ExtractRequest(chunk, buckets, List.of(0));
  }

  @Test
  void refusesRequestAfterErrorAndAnswersItsRepetition() {
    for (boolean isFirst : List.of(true, false)) {
      peer.send(WORKER, new ExtractRequestMessage(1, RequestPriority.DEMAND, 0, request));
      simulation.runFor(Duration.ofSeconds(1));
      throwsError = isFirst;
      waitingTasks.removeFirst().run();
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(replySizes.getFirst()).isZero();
    assertThat(replySizes.subList(1, replySizes.size())).isNotEmpty().doesNotContain(0);
  }

  @Test
  void reservesWaitingRequestsAndRefusesThoseBeyondTheirShare() {
    for (int requestId = 0; requestId < 100; requestId++) {
      peer.send(WORKER, new ExtractRequestMessage(requestId, RequestPriority.DEMAND, 0, request));
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(pool.getUsedBytes()).isBetween(POOL_BYTES / 16L, POOL_BYTES / 8L);
    assertThat(replySizes).hasSize(100 - waitingTasks.size()).containsOnly(0);
    waitingTasks.forEach(Runnable::run);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(replySizes.stream().filter(size -> size > 0)).hasSameSizeAs(waitingTasks);
    assertThat(pool.getUsedBytes()).isZero();
  }
}
