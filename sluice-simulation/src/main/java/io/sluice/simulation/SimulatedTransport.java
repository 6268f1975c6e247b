package io.sluice.simulation;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.LinkListener;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageHandler;
import io.sluice.runtime.transport.MessageRouter;
import io.sluice.runtime.transport.MessageType;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import java.util.HashMap;
import java.util.Map;

/** The transport of a simulated node. Messages to peers are really encoded and decoded. */
final class SimulatedTransport implements Transport {
  private final Simulation simulation;
  private final SimulatedNode node;
  private final NodeAddress address;
  private final MessageRouter router = new MessageRouter();

  /** The connection that this node believes it has to each peer. */
  private final Map<NodeAddress, SimulatedConnection.End> links = new HashMap<>();

  SimulatedTransport(Simulation simulation, SimulatedNode node, NodeAddress address) {
    this.simulation = simulation;
    this.node = node;
    this.address = address;
  }

  @Override
  public NodeAddress getLocalAddress() {
    return address;
  }

  @Override
  public <M extends Message> void registerHandler(MessageType<M> type, MessageHandler<M> handler) {
    router.registerHandler(type, handler);
  }

  @Override
  public void addLinkListener(LinkListener listener) {
    router.addLinkListener(listener);
  }

  @Override
  public void send(NodeAddress peer, int priority, Message message) {
    if (node.isCrashed()) {
      return;
    }
    if (peer.equals(address)) {
      message.handleDequeue();
      router.deliverMessage(address, message);
      return;
    }
    simulation.getNetwork().countMessage();
    links
        .computeIfAbsent(peer, _ -> simulation.getNetwork().connect(this, peer))
        .queueMessage(priority, message);
  }

  SimulatedNode getNode() {
    return node;
  }

  /** Delivers a message that arrived at {@code end}, which replaces an older, broken link. */
  void receiveMessage(NodeAddress peer, SimulatedConnection.End end, int code, ByteBuf body) {
    SimulatedConnection.End currentEnd = links.get(peer);
    if (currentEnd != null && currentEnd != end) {
      removeLink(peer, currentEnd, "connection replaced");
    }
    links.put(peer, end);
    router.deliverEncoded(peer, code, body);
  }

  /** Reports the failure of {@code end}, unless this node never used it or already knows. */
  void removeLink(NodeAddress peer, SimulatedConnection.End end, String reason) {
    if (links.remove(peer, end)) {
      end.dropMessages();
      router.reportLinkFailure(peer, reason);
    }
  }
}
