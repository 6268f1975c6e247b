package io.sluice.runtime.simulation;

import io.sluice.runtime.transport.NodeAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The reachability of simulated nodes, and the faults that change it. */
public final class SimulatedNetwork {
  private final Simulation simulation;
  private final Map<NodeAddress, SimulatedTransport> transports = new HashMap<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final Set<Set<NodeAddress>> partitionedPairs = new HashSet<>();
  private long messageCount;

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  /**
   * Sets whether packets between two nodes are lost silently. Heartbeats detect a long partition.
   */
  public void setPartitioned(NodeAddress first, NodeAddress second, boolean partitioned) {
    if (partitioned) {
      partitionedPairs.add(Set.of(first, second));
    } else {
      partitionedPairs.remove(Set.of(first, second));
    }
    checkConnections();
  }

  /** Resets the connection between two nodes, which loses the messages in transit. */
  public void resetConnection(NodeAddress first, NodeAddress second) {
    for (SimulatedConnection connection : List.copyOf(connections)) {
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
      for (SimulatedConnection connection : List.copyOf(connections)) {
        if (connection.hasEnd(transport.getLocalAddress())) {
          connection.breakConnection("connection closed");
        }
      }
    }
  }

  /** Returns the caller's end of a connection to {@code peer}, dialing if the peer has not. */
  SimulatedConnection.End connect(SimulatedTransport dialer, NodeAddress peer) {
    for (SimulatedConnection connection : connections) {
      if (connection.hasEnd(dialer.getLocalAddress()) && connection.hasEnd(peer)) {
        return connection.getEnd(dialer.getLocalAddress());
      }
    }
    SimulatedTransport acceptor = transports.get(peer);
    SimulatedConnection connection = new SimulatedConnection(simulation, dialer, peer, acceptor);
    connections.add(connection);
    if (acceptor == null) {
      connection.breakConnection("connection refused");
    } else {
      connection.checkReachability();
    }
    return connection.getEnd(dialer.getLocalAddress());
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  void checkConnections() {
    List.copyOf(connections).forEach(SimulatedConnection::checkReachability);
  }

  boolean isPartitioned(NodeAddress first, NodeAddress second) {
    return partitionedPairs.contains(Set.of(first, second));
  }

  void countMessage() {
    messageCount++;
  }
}
