package io.sluice.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.sluice.runtime.io.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to a peer. It always reads its socket. Apart from {@link #getWriter} and {@link
 * #requestFailure}, it is confined to its event loop.
 *
 * <p>A node with many peers closes links that carry no message for a minute. Both ends exchange
 * close frames, and report a failure unless these show that every message has arrived.
 */
final class Link extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(Link.class);

  /** A node that has just started is slow to accept the hundreds of links of a wide query. */
  private static final int HANDSHAKE_TICK_LIMIT = 20;

  private static final int IDLE_TICK_LIMIT = 60;
  private static final int TICK_PHASE_COUNT = 8;
  private static final int CLOSE_DELAY_MILLIS = 1_000;

  private final NettyTransport transport;
  private final ScheduledExecutorService eventLoop;
  private final LinkWriter writer;
  private final MessageAssembler assembler = new MessageAssembler();
  private final HeartbeatSchedule heartbeats = new HeartbeatSchedule();

  /** The address that was dialed or, on an accepted connection, the one in the handshake. */
  private @Nullable NodeAddress peer;

  private @Nullable Channel channel;
  private @Nullable ScheduledFuture<?> heartbeatTimer;
  private boolean handshakeReceived;
  private boolean isClosed;
  private boolean delaysClose;
  private boolean hasSentCloseFrame;
  private boolean hasNewFragment;
  private long receivedMessageCount;
  private long lastMessageCount;
  private int idleTickCount;
  private int handshakeTickCount;

  Link(NettyTransport transport, ScheduledExecutorService eventLoop, @Nullable NodeAddress peer) {
    this.transport = transport;
    this.eventLoop = eventLoop;
    this.peer = peer;
    this.writer = new LinkWriter(EventLoop.wrapExecutor(eventLoop));
  }

  LinkWriter getWriter() {
    return writer;
  }

  void requestFailure(String reason) {
    // An event loop that has terminated has closed its channels, so the request may be dropped.
    EventLoop.wrapExecutor(eventLoop).execute(() -> failLink(reason));
  }

  void failLink(String reason) {
    if (isClosed) {
      return;
    }
    closeChannel();
    if (peer == null) {
      writer.close();
    } else if (hasSentCloseFrame) {
      transport.getRouter().reportLinkFailure(peer, reason);
    } else {
      transport.removeLink(peer, this, reason);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    if (isClosed) {
      channel.close();
      return;
    }
    scheduleTick();
    writer.startWriting(channel, transport.getLocalAddress());
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      writer.scheduleWrite();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    failLink("the connection was closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof CorruptedFrameException) {
      LOGGER.warn(
          "Closing the link to {}: {}", context.channel().remoteAddress(), cause.getMessage());
    } else if (!(cause instanceof IOException) && !isClosed) {
      LOGGER.warn("Closing the link to {}", context.channel().remoteAddress(), cause);
    }
    // The peer can log a mismatch of versions only if this end's handshake still reaches it.
    delaysClose = cause instanceof CorruptedFrameException && !handshakeReceived;
    failLink(cause.toString());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    heartbeats.recordRead();
    if (isClosed) {
      input.skipBytes(input.readableBytes());
      return;
    }
    ByteBuf body =
        WireFormat.readFrame(
            input, handshakeReceived ? WireFormat.MAX_BODY_BYTES : WireFormat.MAX_HANDSHAKE_BYTES);
    if (body == null) {
      return;
    }
    if (handshakeReceived) {
      int code = body.readByte();
      hasNewFragment |= code == WireFormat.FRAGMENT_CODE;
      if (code == WireFormat.HEARTBEAT_CODE) {
        heartbeats.recordPeerPeriod(body.readByte());
      } else if (code == WireFormat.CLOSE_CODE) {
        handleCloseFrame(body.readLong());
      } else if (code == WireFormat.LARGE_MESSAGE_CODE) {
        assembler.beginMessage(body);
      } else if (code != WireFormat.FRAGMENT_CODE) {
        deliverMessage(code, body);
      } else if (assembler.addFragment(body) instanceof MessageAssembler.AssembledMessage message) {
        deliverMessage(message.code(), message.content());
      }
      return;
    }
    NodeAddress advertisedAddress = WireFormat.readHandshake(body);
    handshakeReceived = true;
    if (handshakeTickCount >= TransportConfig.MISSED_HEARTBEAT_LIMIT) {
      LOGGER.info(
          "The handshake with {} took heartbeat_interval_count={}",
          advertisedAddress,
          handshakeTickCount);
    }
    if (peer == null) {
      peer = advertisedAddress;
      transport.addAcceptedLink(peer, this);
    }
  }

  private void deliverMessage(int code, ByteBuf body) {
    receivedMessageCount++;
    transport.getRouter().deliverEncoded(Objects.requireNonNull(peer), code, body);
  }

  /** Ticks fall on a few common instants of each interval, so that links share their wake-ups. */
  private void scheduleTick() {
    long intervalNanos = transport.getConfig().heartbeatInterval().toNanos();
    long delayNanos =
        intervalNanos - Math.floorMod(System.nanoTime(), intervalNanos / TICK_PHASE_COUNT);
    heartbeatTimer = eventLoop.schedule(this::handleTick, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void handleTick() {
    scheduleTick();
    boolean isDue = heartbeats.recordTick(writer.takeWrittenFlag(), transport.getPeerCount());
    if (!handshakeReceived && ++handshakeTickCount > HANDSHAKE_TICK_LIMIT) {
      failLink("no handshake within heartbeat_interval_count=" + HANDSHAKE_TICK_LIMIT);
    } else if (handshakeReceived && heartbeats.isPeerSilent()) {
      failLink("missed_heartbeat_count=" + heartbeats.getTimeoutTicks());
    } else if (isDue) {
      writer.writeControlFrame(
          WireFormat.HEARTBEAT_CODE, body -> body.writeByte(heartbeats.getOwnPeriodTicks()));
    }
    checkIdleness();
  }

  private void checkIdleness() {
    long queuedCount = writer.getQueuedMessageCount();
    boolean isIdle = queuedCount + receivedMessageCount == lastMessageCount && !hasNewFragment;
    hasNewFragment = false;
    idleTickCount = isIdle ? idleTickCount + 1 : 0;
    lastMessageCount = queuedCount + receivedMessageCount;
    if (idleTickCount >= IDLE_TICK_LIMIT
        && transport.getPeerCount() > transport.getConfig().retainedPeerCount()
        && !isClosed
        && peer != null
        && writer.tryCloseAfter(queuedCount)) {
      sendCloseFrame();
    }
  }

  /** A message that the peer has not received crossed its close frame, and fails the link. */
  private void handleCloseFrame(long peerReceivedCount) {
    if (!writer.tryCloseAfter(peerReceivedCount)) {
      failLink("a message crossed the closing of the idle link");
      return;
    }
    sendCloseFrame();
    closeChannel();
  }

  private void sendCloseFrame() {
    if (!hasSentCloseFrame && peer != null) {
      hasSentCloseFrame = true;
      transport.removeIdleLink(peer, this);
      writer.writeControlFrame(WireFormat.CLOSE_CODE, body -> body.writeLong(receivedMessageCount));
    }
  }

  private void closeChannel() {
    isClosed = true;
    if (heartbeatTimer != null) {
      heartbeatTimer.cancel(false);
    }
    if (channel != null && delaysClose) {
      eventLoop.schedule((Runnable) channel::close, CLOSE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    } else if (channel != null) {
      channel.close();
    }
  }
}
