package io.sluice.server.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.server.config.ByteSize;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.monitoring.QueryLog;
import io.sluice.server.net.ClientLimits;
import io.sluice.server.node.ScriptedQueryService;
import io.sluice.server.session.PinnedSnapshots;
import io.sluice.server.session.QueryGateway;
import io.sluice.server.session.QueryRateLimiter;
import io.sluice.server.session.ServerContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SimpleQueryYieldTest {
  @Test
  void yieldsEventLoopDuringLongSimpleQuery() throws IOException {
    EmbeddedChannel channel =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
          }
        };
    // A task with a delay then runs only in the next turn of the loop below.
    channel.freezeTime();
    channel.pipeline().addLast(new PostgresConnection(channel, createContext(), false));
    channel.writeInbound(
        Unpooled.wrappedBuffer(
            WireClient.encodePacket(WireClient.VERSION_3_0, "user", "sluice", "")));
    assertThat(readOutput(channel)).endsWith("I");

    channel.writeInbound(
        Unpooled.wrappedBuffer(WireClient.encodeMessage('Q', "SET app.name = 1;".repeat(1000))));
    String output = readOutput(channel);
    int turnCount = 1;
    for (; !output.endsWith("I") && turnCount <= 1000; turnCount++) {
      channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
      output += readOutput(channel);
    }
    assertThat(turnCount).isBetween(1000 / 32, 1000);
    assertThat(output.split("SET", -1)).hasSize(1001);
  }

  private static ServerContext createContext() {
    NodeOptions options = new NodeOptions();
    options.memoryCap = ByteSize.parseSize("256MB");
    MemoryPool pool = new MemoryPool(32 << 20);
    ClientLimits limits = new ClientLimits(options, pool);
    ScriptedQueryService service = new ScriptedQueryService();
    QueryGateway gateway =
        new QueryGateway(
            service,
            limits.getRequestMemory(),
            Runnable::run,
            new QueryRateLimiter(0),
            Duration.ofMinutes(1),
            service.getStatistics(),
            new QueryLog(false));
    return new ServerContext(gateway, limits, new PinnedSnapshots(pool), null, null);
  }

  private static String readOutput(EmbeddedChannel channel) {
    StringBuilder output = new StringBuilder();
    while (channel.<Object>readOutbound() instanceof ByteBuf bytes) {
      output.append(bytes.toString(ISO_8859_1));
      bytes.release();
    }
    return output.toString();
  }
}
