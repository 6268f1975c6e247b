package io.sluice.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.runtime.scheduler.PriorityLevels;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NettyTransportTest {
  private record Numbered(int number, int paddingBytes) implements Message {
    static final MessageType<Numbered> TYPE =
        new MessageType<>(16, input -> new Numbered(input.readInt(), input.readableBytes()));

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(ByteBuf output) {
      output.writeInt(number).writeZero(paddingBytes);
    }
  }

  private record Peer(
      NettyTransport transport, BlockingQueue<Numbered> messages, BlockingQueue<String> failures) {
    NodeAddress getAddress() {
      return transport.getLocalAddress();
    }
  }

  private final EventLoops eventLoops = new EventLoops(1);
  private final List<Peer> peers = new ArrayList<>();

  @AfterEach
  void closePeers() {
    peers.forEach(peer -> peer.transport().close());
    eventLoops.close();
  }

  @Test
  void messagesOfOnePriorityArriveInOrderInBothDirections() throws Exception {
    Peer first = startPeer(TransportConfig.createLoopback());
    Peer second = startPeer(TransportConfig.createLoopback());
    for (int number = 0; number < 2_000; number++) {
      Numbered message = new Numbered(number, number % 100 == 0 ? 700_000 : number);
      first.transport().send(second.getAddress(), 3, message);
      second.transport().send(first.getAddress(), 3, message);
    }
    for (int number = 0; number < 2_000; number++) {
      assertThat(first.messages().take())
          .isEqualTo(second.messages().take())
          .extracting(Numbered::number)
          .isEqualTo(number);
    }
  }

  @Test
  void controlMessageOvertakesQueuedData() throws Exception {
    Peer sender = startPeer(TransportConfig.createLoopback());
    Peer receiver = startPeer(TransportConfig.createLoopback());
    eventLoops
        .getGroup()
        .execute(() -> {
          sender.transport().send(receiver.getAddress(), PriorityLevels.LOWEST, new Numbered(1, 0));
          sender.transport().send(receiver.getAddress(), new Numbered(2, 0));
        });
    assertThat(receiver.messages().take().number()).isEqualTo(2);
  }

  @Test
  void messageToTheNodeItselfPassesByReference() throws Exception {
    Peer peer = startPeer(TransportConfig.createLoopback());
    Numbered message = new Numbered(1, 0);
    peer.transport().send(peer.getAddress(), message);
    assertThat(peer.messages().poll()).isSameAs(message);
  }

  @Test
  void closedPeerIsReportedOnlyToOtherNodes() throws Exception {
    Peer sender = startPeer(TransportConfig.createLoopback());
    Peer receiver = startPeer(TransportConfig.createLoopback());
    sender.transport().send(receiver.getAddress(), new Numbered(1, 0));
    receiver.messages().take();
    receiver.transport().close();
    assertThat(sender.failures().take()).isNotEmpty();
    assertThat(sender.transport().getPeerCount()).isZero();
    assertThat(receiver.failures()).isEmpty();
  }

  @Test
  void linkDropsRequestsOnceItsEventLoopHasTerminated() throws Exception {
    Peer peer = startPeer(TransportConfig.createLoopback());
    EventLoops stoppedLoops = new EventLoops(1);
    Link link = new Link(peer.transport(), stoppedLoops.getGroup().next(), peer.getAddress());
    stoppedLoops.close();
    assertThat(stoppedLoops.getGroup().isShutdown()).isTrue();

    assertThatNoException().isThrownBy(() -> link.requestFailure("the counterpart has failed"));
    assertThatNoException()
        .isThrownBy(() -> link.getWriter().tryQueueMessage(3, new Numbered(1, 0)));
  }

  @Test
  void silentPeerMissesItsHeartbeats() throws Exception {
    Peer sender =
        startPeer(
            new TransportConfig("127.0.0.1", 0, "127.0.0.1", null, null, Duration.ofMillis(100)));
    ByteBuf handshake = Unpooled.buffer();
    WireFormat.writeHandshake(handshake, new NodeAddress("127.0.0.1", 1));
    try (Socket socket = new Socket("127.0.0.1", sender.getAddress().port())) {
      socket.getOutputStream().write(ByteBufUtil.getBytes(handshake));
      assertThat(sender.failures().take()).contains("missed_heartbeat_count=8");
    }
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      sender
          .transport()
          .send(new NodeAddress("127.0.0.1", silent.getLocalPort()), new Numbered(1, 0));
      assertThat(sender.failures().take()).containsAnyOf("no handshake", "timed out");
    }
  }

  @Test
  void blockedNameLookupDelaysNoOtherLinkAndTimesOut() throws Exception {
    Peer sender = startPeer(TransportConfig.createLoopback());
    Peer receiver = startPeer(TransportConfig.createLoopback());
    NodeAddress silentAddress = new NodeAddress(SilentResolverProvider.SILENT_HOST, 1);
    sender.transport().send(silentAddress, new Numbered(1, 0));
    SilentResolverProvider.STARTED_LOOKUPS.acquire();
    try {
      sender.transport().send(receiver.getAddress(), new Numbered(2, 0));
      assertThat(receiver.messages().poll(1, TimeUnit.MINUTES)).isEqualTo(new Numbered(2, 0));
      assertThat(sender.failures().poll(1, TimeUnit.MINUTES)).contains("cannot resolve host");
    } finally {
      SilentResolverProvider.LOOKUP_FAILURES.release();
    }
  }

  @Test
  void idleLinkClosesWithoutAFailureAndOpensAgain() throws Exception {
    Peer sender =
        startPeer(
            new TransportConfig("127.0.0.1", 0, "127.0.0.1", null, null, Duration.ofMillis(10), 0));
    Peer receiver =
        startPeer(
            new TransportConfig("127.0.0.1", 0, "127.0.0.1", null, null, Duration.ofMillis(10)));
    for (int number = 0; number < 2; number++) {
      sender.transport().send(receiver.getAddress(), new Numbered(number, 0));
      assertThat(receiver.messages().take().number()).isEqualTo(number);
      while (sender.transport().getPeerCount() + receiver.transport().getPeerCount() > 0) {
        Thread.sleep(10);
      }
    }
    assertThat(sender.failures()).isEmpty();
    assertThat(receiver.failures()).isEmpty();
  }

  @Test
  void messageThatCrossesACloseFrameFailsTheLink() throws Exception {
    Peer peer = startPeer(TransportConfig.createLoopback());
    NodeAddress address = new NodeAddress("127.0.0.1", 1);
    ByteBuf frames = Unpooled.buffer();
    WireFormat.writeHandshake(frames, address);
    WireFormat.writeFrame(frames, Numbered.TYPE.code(), new Numbered(1, 0)::encode);
    try (Socket socket = new Socket("127.0.0.1", peer.getAddress().port())) {
      socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
      peer.messages().take();
      peer.transport().send(address, new Numbered(2, 0));
      WireFormat.writeFrame(frames.clear(), WireFormat.CLOSE_CODE, body -> body.writeLong(0));
      socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
      assertThat(peer.failures().take()).contains("crossed");
    }
  }

  @Test
  void corruptFrameFailsTheLinkAndIsNotDelivered() throws Exception {
    Peer receiver = startPeer(TransportConfig.createLoopback());
    ByteBuf frames = Unpooled.buffer();
    WireFormat.writeHandshake(frames, new NodeAddress("127.0.0.1", 1));
    WireFormat.writeFrame(frames, Numbered.TYPE.code(), new Numbered(1, 8)::encode);
    frames.setByte(frames.writerIndex() - 1, 1);
    try (Socket socket = new Socket("127.0.0.1", receiver.getAddress().port())) {
      socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
      assertThat(receiver.failures().take()).contains("expected_checksum");
    }
    assertThat(receiver.messages()).isEmpty();
  }

  private Peer startPeer(TransportConfig config) throws IOException {
    Peer peer =
        new Peer(
            new NettyTransport(eventLoops, config),
            new LinkedBlockingQueue<>(),
            new LinkedBlockingQueue<>());
    peer.transport().registerHandler(Numbered.TYPE, (_, message) -> peer.messages().add(message));
    peer.transport().addLinkListener((_, reason) -> peer.failures().add(reason));
    peer.transport().acceptConnections();
    peers.add(peer);
    return peer;
  }

  /** Runs {@code encodeAction} when the link begins to send it. */
  private record Bulk(byte[] payload, Runnable encodeAction) implements Message {
    static final MessageType<Bulk> TYPE =
        new MessageType<>(17, input -> new Bulk(Message.readPayload(input.skipBytes(1)), () -> {}));

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(ByteBuf output) {
      output.writeByte(0);
      encodeAction.run();
    }

    @Override
    public ByteBuf getPayload() {
      return Unpooled.wrappedBuffer(payload);
    }
  }

  @Test
  void urgentMessageOvertakesTheFragmentsOfALargeOne() throws Exception {
    Peer sender = startPeer(TransportConfig.createLoopback());
    Peer receiver = startPeer(TransportConfig.createLoopback());
    BlockingQueue<Bulk> bulks = new LinkedBlockingQueue<>();
    receiver.transport().registerHandler(Bulk.TYPE, (_, bulk) -> bulks.add(bulk));
    byte[] large = new byte[5_000_000];
    new Random(1).nextBytes(large);
    byte[] urgent = Arrays.copyOfRange(large, 1, 700_000);
    Runnable sendUrgent =
        () -> sender.transport().send(receiver.getAddress(), new Bulk(urgent, () -> {}));

    sender.transport().send(receiver.getAddress(), 3, new Bulk(large, sendUrgent));

    assertThat(Arrays.mismatch(bulks.take().payload(), urgent)).isEqualTo(-1);
    assertThat(Arrays.mismatch(bulks.take().payload(), large)).isEqualTo(-1);
  }
}
