package io.sluice.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.cluster.SimulatedCluster;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.runtime.transport.MessageType;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Decodes damaged copies of the messages that a simulated cluster sends. */
class MessageMutationTest {
  private static final int MUTATIONS_PER_TYPE = 5_000;

  /** An exhausted heap ends the node, so a wrong length must not cause a large allocation. */
  private static final long MAX_ALLOCATED_BYTES = 32 << 20;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Test
  void decodesOrRejectsMutatedMessagesInBoundedMemory() {
    Map<MessageType<?>, List<byte[]>> samples = recordMessages();
    assertThat(samples.keySet()).contains(StartMessage.TYPE, EndMessage.TYPE, ProbeMessage.TYPE);
    Random random = new Random(1);
    samples.forEach((type, bodies) -> {
      int rejectedCount = 0;
      for (int trial = 0; trial < MUTATIONS_PER_TYPE; trial++) {
        ByteBuf body = mutateBody(bodies.get(random.nextInt(bodies.size())), random);
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        rejectedCount += tryDecode(type, body) ? 0 : 1;
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
            .as("bytes allocated for type code %d in trial %d", type.code(), trial)
            .isLessThan(MAX_ALLOCATED_BYTES);
      }
      assertThat(rejectedCount).as("rejections of type code %d", type.code()).isPositive();
    });
  }

  private static Map<MessageType<?>, List<byte[]>> recordMessages() {
    Map<MessageType<?>, List<byte[]>> samples = new LinkedHashMap<>();
    SimulatedCluster cluster = new SimulatedCluster(1);
    cluster
        .getSimulation()
        .getNetwork()
        .setObserver((type, body) ->
            samples.computeIfAbsent(type, _ -> new ArrayList<>()).add(ByteBufUtil.getBytes(body)));
    cluster.setTenants(new TenantPolicy(Map.of(), Map.of("7", 1L), Map.of())).startNodes(2, 3);
    cluster.runQuery("EXPLAIN ANALYZE SELECT label, sum(amount) FROM events GROUP BY 1", 4);
    cluster.runQuery("SELECT * FROM events ORDER BY event_id", 4);
    cluster.runQuery("SELECT 1 / (amount - 1) FROM events WHERE tenant_id = 7", 4);
    cluster.runQuery("SELECT node_id FROM system.nodes", 0);
    cluster.runQuery("SELECT pg_cancel_backend(1)", 0);
    return samples;
  }

  /** Truncates a copy of {@code original}, or overwrites one byte or word near its start. */
  private static ByteBuf mutateBody(byte[] original, Random random) {
    ByteBuf body = Unpooled.copiedBuffer(original);
    int index =
        random.nextInt(Math.min(original.length, random.nextBoolean() ? 128 : original.length));
    return switch (random.nextInt(3)) {
      case 0 -> body.writerIndex(index);
      case 1 -> body.setByte(index, random.nextInt(256));
      default ->
          body.setInt(Math.min(index, original.length - Integer.BYTES), 1 << random.nextInt(32));
    };
  }

  /** A link fails on an exception of its decoder. */
  private static boolean tryDecode(MessageType<?> type, ByteBuf body) {
    try {
      if (type.decoder().apply(body) instanceof StartMessage start) {
        var _ = start.readAssignment(new StartDecoder());
      }
      return true;
    } catch (RuntimeException _) {
      return false;
    }
  }
}
