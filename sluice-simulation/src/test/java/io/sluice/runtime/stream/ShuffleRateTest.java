package io.sluice.runtime.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.scheduler.Waker;
import io.sluice.runtime.transport.LinkListener;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageHandler;
import io.sluice.runtime.transport.MessageType;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.simulation.SimulatedNode;
import io.sluice.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * An all-to-all shuffle in virtual time, on machines that stop now and then. Each node produces and
 * consumes on one core, so the shuffle cannot end before the node that has stopped longest has done
 * its work. Properties change the sizes, for the figures in journal/exchange-credit.md.
 */
class ShuffleRateTest {
  private static final int NODE_COUNT = Integer.getInteger("sluice.shuffle.nodes", 16);
  private static final int FRAME_BYTES = Integer.getInteger("sluice.shuffle.frame", 16 << 10);
  private static final int BUFFER_BYTES = Integer.getInteger("sluice.shuffle.buffer", 512 << 10);
  private static final long NODE_BYTES = Long.getLong("sluice.shuffle.bytes", 48 << 20);
  private static final long SEED = Long.getLong("sluice.shuffle.seed", 1);

  /** For producing a byte, and again for consuming it. */
  private static final long NANOS_PER_BYTE = 5;

  /** For sending a message, and again for receiving it. */
  private static final long NANOS_PER_MESSAGE = Long.getLong("sluice.shuffle.message", 0);

  /** The first node takes this many times as long for all its work. */
  private static final int SLOWDOWN = Integer.getInteger("sluice.shuffle.slowdown", 1);

  /** The mean round trip is twice this. */
  private static final long DELAY_NANOS = 1_100_000;

  private static final long MAX_PAUSE_NANOS = 100_000_000;
  private static final long MAX_NANOS_BETWEEN_PAUSES = 800_000_000;

  private final Simulation simulation = new Simulation(SEED);
  private final List<NodeAddress> addresses =
      IntStream.range(0, NODE_COUNT).mapToObj(index -> new NodeAddress("node", index)).toList();
  private final Frame frame = new Frame(new byte[FRAME_BYTES], FRAME_BYTES, 1, 0);
  private final long roundCount = NODE_BYTES / FRAME_BYTES / (NODE_COUNT - 1);

  /** By node, the messages whose time it has yet to spend. */
  private final long[] messageCounts = new long[NODE_COUNT];

  private final class Node {
    final int index;
    final SimulatedNode host;
    final FrameSender sender;
    final FrameReceiver receiver;
    final Waker waker = this::scheduleStep;
    final SplittableRandom pauses;
    long sentRoundCount;
    long consumedFrameCount;
    int queuedFrameCount;
    boolean isRunning;
    long busyNanos;
    long pausedNanos;

    Node(int index) {
      this.index = index;
      this.host = simulation.startNode(addresses.get(index), 1);
      this.pauses = new SplittableRandom(SEED * NODE_COUNT + index);
      simulation.getNetwork().setDelay(addresses.get(index), DELAY_NANOS);
      MemoryPool pool = new MemoryPool(850 << 20);
      StreamService service =
          new StreamService(countMessages(index, host.getTransport()), host, pool);
      ChannelEnd end =
          new ChannelEnd(
              new ChannelId(1, 0),
              addresses,
              index,
              index,
              pool.createQueryMemory(),
              () -> BUFFER_BYTES,
              failure -> {
                throw failure;
              });
      this.sender = service.openSender(end, () -> 0);
      this.receiver =
          service.openReceiver(
              end,
              (_, _, _, _) -> {
                queuedFrameCount++;
                scheduleStep();
              });
      schedulePause();
      scheduleStep();
    }

    boolean isFinished() {
      return sentRoundCount == roundCount && consumedFrameCount == roundCount * (NODE_COUNT - 1);
    }

    void scheduleStep() {
      if (!isRunning) {
        isRunning = true;
        host.execute(this::runStep);
      }
    }

    void runStep() {
      int frameCount = 1;
      if (queuedFrameCount > 0) {
        queuedFrameCount--;
        consumedFrameCount++;
        receiver.releaseFrame(frame);
      } else if (sentRoundCount < roundCount && sender.isWritable(waker)) {
        sentRoundCount++;
        frameCount = NODE_COUNT - 1;
        IntStream.range(0, NODE_COUNT)
            .forEach(peer -> sender.sendFrame(peer, frame, sentRoundCount == roundCount));
      } else {
        isRunning = false;
        return;
      }
      long nanos =
          NANOS_PER_BYTE * FRAME_BYTES * frameCount + NANOS_PER_MESSAGE * messageCounts[index];
      messageCounts[index] = 0;
      nanos *= index == 0 ? SLOWDOWN : 1;
      busyNanos += nanos;
      host.scheduleAction(nanos, this::runStep);
    }

    void schedulePause() {
      long pauseNanos = pauses.nextLong(MAX_PAUSE_NANOS);
      simulation.scheduleAction(
          pauses.nextLong(MAX_NANOS_BETWEEN_PAUSES),
          () -> {
            host.pause();
            pausedNanos += isFinished() ? 0 : pauseNanos;
            simulation.scheduleAction(
                pauseNanos,
                () -> {
                  host.resume();
                  schedulePause();
                });
          });
    }
  }

  @Test
  void pausesOfOneNodeRarelyStopTheOthers() {
    List<Node> nodes = IntStream.range(0, NODE_COUNT).mapToObj(Node::new).toList();
    long startNanos = simulation.getNanos();

    assertThat(
            simulation.runUntil(
                () -> nodes.stream().allMatch(Node::isFinished), Duration.ofMinutes(5)))
        .isTrue();

    long elapsedNanos = simulation.getNanos() - startNanos;
    long frameCount = roundCount * (NODE_COUNT - 1);
    long limitNanos =
        nodes.stream().mapToLong(node -> node.busyNanos + node.pausedNanos).max().orElseThrow();
    double messagesPerFrame =
        (double) simulation.getNetwork().getMessageCount() / frameCount / NODE_COUNT;
    System.out.printf(
        "elapsed_millis=%d last_node_busy_millis=%d limit_millis=%d messages_per_frame=%.2f%n",
        elapsedNanos / 1_000_000,
        nodes.getLast().busyNanos / 1_000_000,
        limitNanos / 1_000_000,
        messagesPerFrame);
    assertThat(elapsedNanos).isLessThan(limitNanos * 5 / 4);
    assertThat(messagesPerFrame).isLessThan(1.6);
  }

  private Transport countMessages(int nodeIndex, Transport transport) {
    return new Transport() {
      @Override
      public NodeAddress getLocalAddress() {
        return transport.getLocalAddress();
      }

      @Override
      public <M extends Message> void registerHandler(
          MessageType<M> type, MessageHandler<M> handler) {
        transport.registerHandler(type, handler);
      }

      @Override
      public void addLinkListener(LinkListener listener) {
        transport.addLinkListener(listener);
      }

      @Override
      public void send(NodeAddress peer, int priority, Message message) {
        messageCounts[nodeIndex]++;
        messageCounts[addresses.indexOf(peer)]++;
        transport.send(peer, priority, message);
      }
    };
  }
}
