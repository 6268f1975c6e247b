package io.sluice.simulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.TransportConfig;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A connection between two simulated nodes. Each direction delivers its highest-priority message
 * after a random delay. It stalls while a node is paused or that direction is cut, and breaks when
 * the heartbeat timeout passes. The two nodes learn of a break at different times.
 */
final class SimulatedConnection {
  private static final long MESSAGE_NANOS = 40_000;
  private static final long NOTIFICATION_NANOS = 2_000_000;
  private static final long HEARTBEAT_TIMEOUT_NANOS =
      TransportConfig.DEFAULT_HEARTBEAT_INTERVAL.toNanos() * TransportConfig.MISSED_HEARTBEAT_LIMIT;

  private record QueuedMessage(int priority, long sequence, long arrivalNanos, Message message) {}

  private final Simulation simulation;
  private final End dialerEnd;
  private final End acceptorEnd;
  private Timer.@Nullable Timeout heartbeatTimeout;
  private boolean broken;

  /** {@code acceptor} is null if nothing listens at {@code peer}. */
  SimulatedConnection(
      Simulation simulation,
      SimulatedTransport dialer,
      NodeAddress peer,
      @Nullable SimulatedTransport acceptor) {
    this.simulation = simulation;
    this.dialerEnd = new End(dialer.getLocalAddress(), dialer);
    this.acceptorEnd = new End(peer, acceptor);
  }

  boolean hasEnd(NodeAddress address) {
    return dialerEnd.address.equals(address) || acceptorEnd.address.equals(address);
  }

  Set<NodeAddress> getAddresses() {
    return Set.of(dialerEnd.address, acceptorEnd.address);
  }

  End getEnd(NodeAddress address) {
    return dialerEnd.address.equals(address) ? dialerEnd : acceptorEnd;
  }

  void checkReachability() {
    boolean stalled = dialerEnd.isStalled() || acceptorEnd.isStalled();
    if (stalled && heartbeatTimeout == null) {
      heartbeatTimeout =
          simulation.scheduleAction(
              HEARTBEAT_TIMEOUT_NANOS, () -> breakConnection("missed heartbeats"));
    } else if (!stalled && heartbeatTimeout != null) {
      heartbeatTimeout.cancel();
      heartbeatTimeout = null;
    }
    dialerEnd.scheduleTransfer();
    acceptorEnd.scheduleTransfer();
  }

  void breakConnection(String reason) {
    if (!broken) {
      broken = true;
      simulation.getNetwork().removeConnection(this);
      dialerEnd.scheduleFailure(reason);
      acceptorEnd.scheduleFailure(reason);
    }
  }

  /** One node's end, with the messages that it has sent and the peer has not received. */
  final class End {
    private final NodeAddress address;
    private final @Nullable SimulatedTransport transport;
    private final PriorityQueue<QueuedMessage> messages =
        new PriorityQueue<>(
            Comparator.comparingInt(QueuedMessage::priority)
                .thenComparingLong(QueuedMessage::sequence));
    private long sequence;
    private boolean transferScheduled;

    private End(NodeAddress address, @Nullable SimulatedTransport transport) {
      this.address = address;
      this.transport = transport;
    }

    void queueMessage(int priority, Message message) {
      long delayNanos = simulation.getNetwork().drawExtraDelay(address, getOtherEnd().address);
      messages.add(
          new QueuedMessage(priority, sequence++, simulation.getNanos() + delayNanos, message));
      scheduleTransfer();
    }

    void dropMessages() {
      while (!messages.isEmpty()) {
        messages.remove().message().handleDequeue();
      }
    }

    private End getOtherEnd() {
      return this == dialerEnd ? acceptorEnd : dialerEnd;
    }

    private boolean isPaused() {
      return transport != null && transport.getNode().isPaused();
    }

    private boolean isStalled() {
      return isPaused()
          || getOtherEnd().isPaused()
          || simulation.getNetwork().isCut(address, getOtherEnd().address);
    }

    private void scheduleTransfer() {
      if (!transferScheduled && !messages.isEmpty()) {
        transferScheduled = true;
        long waitNanos = Math.max(0, messages.element().arrivalNanos - simulation.getNanos());
        simulation.scheduleAction(
            waitNanos + simulation.drawDelay(MESSAGE_NANOS), this::transferMessage);
      }
    }

    private void transferMessage() {
      transferScheduled = false;
      End target = getOtherEnd();
      if (broken || isStalled() || target.transport == null) {
        return;
      }
      Message message = messages.remove().message();
      ByteBuf body = Unpooled.buffer();
      message.encode(body);
      body.writeBytes(message.getPayload());
      message.handleDequeue();
      simulation.getNetwork().observeMessage(message.getType(), body);
      target.transport.receiveMessage(address, target, message.getType().code(), body);
      scheduleTransfer();
    }

    private void scheduleFailure(String reason) {
      SimulatedTransport owner = transport;
      if (owner != null) {
        owner
            .getNode()
            .scheduleAction(
                simulation.drawDelay(NOTIFICATION_NANOS),
                () -> owner.removeLink(getOtherEnd().address, this, reason));
      }
    }
  }
}
