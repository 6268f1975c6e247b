package io.sluice.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Starts one TLS handshake in each turn of an event loop. A turn also accepts many connections, so
 * in a burst the answers to SSLRequests, for which drivers wait only briefly, overtake the
 * handshakes. No client can delay the next start.
 */
public final class HandshakePacer {
  /** Several times the size of any ClientHello. */
  private static final int MAX_BUFFERED_BYTES = 16 << 10;

  private static final ThreadLocal<Queue<WaitingConnection>> QUEUES =
      ThreadLocal.withInitial(ArrayDeque::new);

  private HandshakePacer() {}

  /** Buffers the input of {@code channel} until its turn. Runs on the channel's event loop. */
  public static void queueHandshake(Channel channel, Supplier<ChannelHandler> createTlsHandler) {
    WaitingConnection connection = new WaitingConnection(channel, createTlsHandler);
    channel.pipeline().addFirst(connection);
    Queue<WaitingConnection> queue = QUEUES.get();
    if (queue.isEmpty()) {
      scheduleStart(channel.eventLoop(), queue);
    }
    queue.add(connection);
  }

  private static void scheduleStart(EventExecutor eventLoop, Queue<WaitingConnection> queue) {
    Runnable start =
        () -> {
          WaitingConnection connection = queue.remove();
          if (!queue.isEmpty()) {
            scheduleStart(eventLoop, queue);
          }
          connection.startHandshake();
        };
    var _ = eventLoop.schedule(start, 0, TimeUnit.NANOSECONDS);
  }

  private static final class WaitingConnection extends ByteToMessageDecoder {
    private final Channel channel;
    private final Supplier<ChannelHandler> createTlsHandler;

    WaitingConnection(Channel channel, Supplier<ChannelHandler> createTlsHandler) {
      this.channel = channel;
      this.createTlsHandler = createTlsHandler;
    }

    void startHandshake() {
      if (channel.isActive()) {
        channel.pipeline().replace(this, null, createTlsHandler.get());
      }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.readableBytes() > MAX_BUFFERED_BYTES) {
        input.skipBytes(input.readableBytes());
        context.close();
      }
    }
  }
}
