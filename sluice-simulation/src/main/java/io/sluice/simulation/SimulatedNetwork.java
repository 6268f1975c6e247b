package io.sluice.simulation;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.MessageType;
import io.sluice.runtime.transport.NodeAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** The reachability of simulated nodes, and the faults that change it. */
public final class SimulatedNetwork {
  private final Simulation simulation;
  private final Map<NodeAddress, SimulatedTransport> transports = new HashMap<>();
  private final Map<Set<NodeAddress>, SimulatedConnection> connections = new LinkedHashMap<>();
  private final Set<List<NodeAddress>> cutDirections = new HashSet<>();
  private final Map<NodeAddress, Long> delayNanos = new HashMap<>();
  private long messageCount;
  private BiConsumer<MessageType<?>, ByteBuf> observer = (_, _) -> {};

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  /**
   * Sets whether packets between two nodes are lost silently. Heartbeats detect a long partition.
   */
  public void setPartitioned(NodeAddress first, NodeAddress second, boolean partitioned) {
    setCut(first, second, partitioned);
    setCut(second, first, partitioned);
  }

  /** Sets whether the packets from {@code sender} to {@code receiver} are lost silently. */
  public void setCut(NodeAddress sender, NodeAddress receiver, boolean cut) {
    if (cut) {
      cutDirections.add(List.of(sender, receiver));
    } else {
      cutDirections.remove(List.of(sender, receiver));
    }
    checkConnections();
  }

  /**
   * Delays each later message to or from {@code node} by a random time of up to {@code maxNanos}.
   * Above TCP, packet loss has the same effect.
   */
  public void setDelay(NodeAddress node, long maxNanos) {
    delayNanos.put(node, maxNanos);
  }

  /** Resets the connection between two nodes, which loses the messages in transit. */
  public void resetConnection(NodeAddress first, NodeAddress second) {
    for (SimulatedConnection connection : List.copyOf(connections.values())) {
      if (connection.hasEnd(first) && connection.hasEnd(second)) {
        connection.breakConnection("connection reset");
      }
    }
  }

  /** Returns the number of messages that have been sent between different nodes. */
  public long getMessageCount() {
    return messageCount;
  }

  void addTransport(SimulatedTransport transport) {
    if (transports.putIfAbsent(transport.getLocalAddress(), transport) != null) {
      throw new IllegalStateException("address=" + transport.getLocalAddress() + " is in use");
    }
  }

  void removeTransport(SimulatedTransport transport) {
    if (transports.remove(transport.getLocalAddress(), transport)) {
      for (SimulatedConnection connection : List.copyOf(connections.values())) {
        if (connection.hasEnd(transport.getLocalAddress())) {
          connection.breakConnection("connection closed");
        }
      }
    }
  }

  /** Returns the caller's end of a connection to {@code peer}, dialing if the peer has not. */
  SimulatedConnection.End connect(SimulatedTransport dialer, NodeAddress peer) {
    Set<NodeAddress> ends = Set.of(dialer.getLocalAddress(), peer);
    if (connections.get(ends) instanceof SimulatedConnection existing) {
      return existing.getEnd(dialer.getLocalAddress());
    }
    SimulatedTransport acceptor = transports.get(peer);
    SimulatedConnection connection = new SimulatedConnection(simulation, dialer, peer, acceptor);
    connections.put(ends, connection);
    if (acceptor == null) {
      connection.breakConnection("connection refused");
    } else {
      connection.checkReachability();
    }
    return connection.getEnd(dialer.getLocalAddress());
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection.getAddresses(), connection);
  }

  void checkConnections() {
    List.copyOf(connections.values()).forEach(SimulatedConnection::checkReachability);
  }

  boolean isCut(NodeAddress sender, NodeAddress receiver) {
    return cutDirections.contains(List.of(sender, receiver));
  }

  long drawExtraDelay(NodeAddress sender, NodeAddress receiver) {
    long maxNanos = delayNanos.getOrDefault(sender, 0L) + delayNanos.getOrDefault(receiver, 0L);
    return maxNanos == 0 ? 0 : simulation.getRandom().nextLong(maxNanos);
  }

  /** Shows each delivered message to {@code observer}, which must not consume its bytes. */
  public void setObserver(BiConsumer<MessageType<?>, ByteBuf> observer) {
    this.observer = observer;
  }

  void observeMessage(MessageType<?> type, ByteBuf body) {
    observer.accept(type, body);
  }

  void countMessage() {
    messageCount++;
  }
}
