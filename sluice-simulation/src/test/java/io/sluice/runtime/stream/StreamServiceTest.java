package io.sluice.runtime.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StreamServiceTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(1);
  private static final int BUFFER_BYTES = 10_000;
  private static final NodeAddress SENDER = new NodeAddress("sender", 1);
  private static final NodeAddress RECEIVER = new NodeAddress("receiver", 1);

  private final Simulation simulation = new Simulation(1);
  private final MemoryPool pool = new MemoryPool(1L << 30);
  private final StreamService senderService = startService(SENDER);
  private final StreamService receiverService = startService(RECEIVER);

  private final List<QueryException> failures = new ArrayList<>();
  private final List<Frame> receivedFrames = new ArrayList<>();
  private int bufferBytes = BUFFER_BYTES;
  private boolean ended;

  @Test
  void smallStreamNeedsNoGrantAndMayPrecedeItsReceiver() {
    FrameSender sender = openSender(1);
    sender.sendFrame(0, createFrame(100, 7), true);
    simulation.runFor(SETTLE_TIME);
    assertThat(sender.isComplete()).isFalse();
    FrameReceiver receiver = openReceiver(1);
    assertThat(ended).isTrue();
    simulation.runFor(SETTLE_TIME);
    assertThat(sender.isComplete()).isTrue();
    assertThat(simulation.getNetwork().getMessageCount()).isEqualTo(2);
    assertNoLeak(sender, receiver);
  }

  @Test
  void mediumStreamNeedsNoGrantOnceItsPeerHasUsedItsAllowance() {
    bufferBytes = 1 << 20;
    List<Long> messageCounts = new ArrayList<>();
    for (int byteCount : List.of(200_000, 64 << 10, 200_000)) {
      long previousCount = simulation.getNetwork().getMessageCount();
      openReceiver(messageCounts.size());
      openSender(messageCounts.size()).sendFrame(0, createFrame(byteCount, 0), true);
      simulation.runFor(SETTLE_TIME);
      messageCounts.add(simulation.getNetwork().getMessageCount() - previousCount);
    }

    assertThat(receivedFrames).hasSize(3);
    assertThat(messageCounts).containsExactly(4L, 4L, 2L);
  }

  @Test
  void senderStopsUntilTheReceiverReleasesFrames() {
    FrameSender sender = openSender(1);
    FrameReceiver receiver = openReceiver(1);
    AtomicInteger wakeCount = new AtomicInteger();
    int sentCount = 0;
    while (sender.isWritable(wakeCount::incrementAndGet)) {
      sender.sendFrame(0, createFrame(3_000, sentCount++), false);
      simulation.runFor(SETTLE_TIME);
    }
    assertThat(sentCount * 3_000).isLessThan(3 * BUFFER_BYTES);
    assertThat(wakeCount).hasValue(0);
    sender.sendFrame(0, Frame.EMPTY, true);
    List.copyOf(receivedFrames).forEach(receiver::releaseFrame);
    simulation.runFor(SETTLE_TIME);
    assertThat(wakeCount).hasValue(1);
    assertThat(ended).isTrue();
    assertThat(receivedFrames.subList(0, sentCount))
        .extracting(Frame::checksum)
        .containsExactlyElementsOf(LongStream.range(0, sentCount).boxed().toList());
    assertNoLeak(sender, receiver);
  }

  @Test
  void longStreamGetsCreditAheadOfItsFrames() {
    bufferBytes = 1 << 20;
    simulation.getNetwork().setDelay(SENDER, Duration.ofMillis(2).toNanos());
    FrameSender sender = openSender(1);
    FrameReceiver receiver =
        receiverService.openReceiver(
            createEnd(1, SENDER), (source, _, frame, _) -> source.releaseFrame(frame));
    int frameCount = 2_000;
    for (int index = 0; index < frameCount; index++) {
      assertThat(sender.isWritable(() -> {})).isTrue();
      sender.sendFrame(0, createFrame(20_000, index), index == frameCount - 1);
      simulation.runFor(Duration.ofNanos(400_000));
    }
    simulation.runFor(SETTLE_TIME);

    assertThat(sender.isComplete()).isTrue();
    assertThat(simulation.getNetwork().getMessageCount()).isLessThan(frameCount * 5L / 4);
    assertNoLeak(sender, receiver);
  }

  /** Deadlock shape 19. The window is smaller than the second frame, and fills the buffer. */
  @Test
  void creditThatIsTooSmallForTheNextFrameStopsNoGrant() {
    FrameSender sender = openSender(1);
    FrameReceiver receiver = openReceiver(1);
    sender.sendFrame(0, createFrame(BUFFER_BYTES / 2, 0), false);
    simulation.runFor(SETTLE_TIME);
    receiver.releaseFrame(receivedFrames.getFirst());
    assertThat(pool.getQueryBytes()).as("unused credit").isGreaterThan(BUFFER_BYTES);

    sender.sendFrame(0, createFrame(100 * BUFFER_BYTES, 1), true);
    simulation.runFor(SETTLE_TIME);

    assertThat(ended).isTrue();
    assertNoLeak(sender, receiver);
  }

  @Test
  void stalledReceiverStopsItsSenderOnlyAtTheLimitOfTheLoan() {
    NodeAddress stalledAddress = new NodeAddress("stalled", 1);
    ChannelId id = new ChannelId(1, 0);
    FrameSender sender =
        senderService.openSender(
            new ChannelEnd(
                id,
                List.of(RECEIVER, stalledAddress),
                0,
                -1,
                pool.createQueryMemory(),
                () -> BUFFER_BYTES,
                failures::add),
            () -> 0);
    FrameReceiver stalled =
        startService(stalledAddress)
            .openReceiver(
                new ChannelEnd(
                    id,
                    List.of(SENDER),
                    1,
                    -1,
                    pool.createQueryMemory(),
                    () -> BUFFER_BYTES,
                    failures::add),
                (_, _, _, _) -> {});
    FrameReceiver receiver =
        receiverService.openReceiver(
            createEnd(1, SENDER), (source, _, frame, _) -> source.releaseFrame(frame));
    int sentBytes = 0;
    for (; sender.isWritable(() -> {}); sentBytes += 1_000) {
      sender.sendFrame(0, createFrame(1_000, 0), false);
      sender.sendFrame(1, createFrame(1_000, 0), false);
      simulation.runFor(SETTLE_TIME);
    }

    assertThat(sentBytes).isBetween(9 * BUFFER_BYTES, 12 * BUFFER_BYTES);
    stalled.close();
    assertNoLeak(sender, receiver);
  }

  /** This module's pom.xml sets heap regions of 8 MB. */
  @Test
  void reservesTheHeapRegionsOfALargeFrameAtBothEnds() {
    FrameSender sender = openSender(1);
    sender.sendFrame(0, createFrame(4_300_000, 0), true);
    simulation.runFor(SETTLE_TIME);
    assertThat(pool.getUsedBytes()).as("at the sender").isGreaterThanOrEqualTo(8 << 20);

    FrameReceiver receiver = openReceiver(1);
    simulation.runFor(SETTLE_TIME);
    assertThat(sender.isComplete()).isTrue();
    sender.close();
    assertThat(pool.getUsedBytes()).as("at the receiver").isGreaterThanOrEqualTo(8 << 20);

    receiver.releaseFrame(receivedFrames.getFirst());
    assertThat(pool.getUsedBytes()).isLessThan(1 << 20);
    assertNoLeak(sender, receiver);
  }

  /** Deadlock shapes 6 and 7: neither the connection nor its allowance is needed for progress. */
  @Test
  void streamProgressesWhileOthersHoldTheWholeAllowance() {
    for (int attemptId = 100; attemptId < 200; attemptId++) {
      openSender(attemptId).sendFrame(0, createFrame(BUFFER_BYTES, 0), false);
    }
    openSender(1).sendFrame(0, createFrame(10 * BUFFER_BYTES, 0), true);
    openReceiver(1);
    simulation.runFor(SETTLE_TIME);
    assertThat(ended).isTrue();
  }

  /** Deadlock shape 14. */
  @Test
  void closeReachesASenderThatOpensLater() {
    FrameReceiver receiver = openReceiver(1);
    receiver.close();
    simulation.runFor(SETTLE_TIME);
    FrameSender sender = openSender(1);
    assertThat(sender.isComplete()).isTrue();
    assertNoLeak(sender, receiver);
  }

  /** Deadlock shape 17. */
  @Test
  void lostLastFrameFailsTheSender() {
    simulation.getNetwork().setPartitioned(SENDER, RECEIVER, true);
    openReceiver(1);
    openSender(1).sendFrame(0, createFrame(100, 0), true);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(ended).isFalse();
    assertThat(failures)
        .extracting(QueryException::getSqlState)
        .containsExactly(SqlState.CONNECTION_FAILURE);
  }

  @Test
  void receiverCannotOpenAfterItsEarlyFramesHaveExpired() {
    openSender(1).sendFrame(0, createFrame(100, 0), true);
    simulation.runFor(Duration.ofSeconds(70));
    assertThatThrownBy(() -> openReceiver(1)).hasMessageContaining("expired");
  }

  @Test
  void sequenceGapAndWrongTotalsFailTheReceiver() {
    openReceiver(1);
    openReceiver(2);
    Frame frame = createFrame(10, 5);
    senderService
        .getTransport()
        .send(
            RECEIVER,
            new DataMessage(new StreamId(new ChannelId(1, 0), 0, 0), 1, true, frame, null, null));
    senderService
        .getTransport()
        .send(
            RECEIVER,
            new DataMessage(
                new StreamId(new ChannelId(2, 0), 0, 0),
                0,
                true,
                frame,
                new DataMessage.Totals(1, 6),
                null));
    simulation.runFor(SETTLE_TIME);
    assertThat(receivedFrames).isEmpty();
    assertThat(failures)
        .hasSize(2)
        .allMatch(failure -> failure.getMessage().contains("does not verify"));
  }

  private StreamService startService(NodeAddress address) {
    SimulatedNode node = simulation.startNode(address, 1);
    return new StreamService(node.getTransport(), node, pool);
  }

  private FrameSender openSender(long attemptId) {
    return senderService.openSender(createEnd(attemptId, RECEIVER), () -> 0);
  }

  private FrameReceiver openReceiver(long attemptId) {
    return receiverService.openReceiver(
        createEnd(attemptId, SENDER),
        (_, _, frame, last) -> {
          receivedFrames.add(frame);
          ended = last;
        });
  }

  private ChannelEnd createEnd(long attemptId, NodeAddress peer) {
    return ChannelEnd.createSingle(
        new ChannelId(attemptId, 0), peer, pool.createQueryMemory(), bufferBytes, failures::add);
  }

  private static Frame createFrame(int byteCount, long checksum) {
    return new Frame(new byte[byteCount], byteCount, 1, checksum);
  }

  private void assertNoLeak(FrameSender sender, FrameReceiver receiver) {
    sender.close();
    receiver.close();
    assertThat(failures).isEmpty();
    assertThat(pool.getUsedBytes()).isZero();
    assertThat(senderService.getOpenEndCount() + receiverService.getOpenEndCount()).isZero();
  }
}
