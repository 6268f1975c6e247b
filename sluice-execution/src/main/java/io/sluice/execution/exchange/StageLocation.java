package io.sluice.execution.exchange;

import io.sluice.runtime.transport.NodeAddress;
import java.util.List;

/**
 * The nodes that run instances of one stage, as one node sees them. If the stage reads a hash
 * exchange, partition {@code p} is on node {@code p % n}, where it has the local index {@code p /
 * n}.
 *
 * @param ownIndex this node's position in {@code nodes}, or -1
 * @param localCount the instances on this node
 */
record StageLocation(List<NodeAddress> nodes, int partitionCount, int ownIndex, int localCount) {
  static StageLocation createSingle(NodeAddress node, boolean isLocal) {
    return new StageLocation(List.of(node), 1, isLocal ? 0 : -1, isLocal ? 1 : 0);
  }

  boolean isLocal() {
    return ownIndex >= 0;
  }

  boolean hasRemoteNodes() {
    return nodes.size() > (isLocal() ? 1 : 0);
  }

  StageLocation withoutRemoteNodes() {
    return isLocal()
        ? new StageLocation(List.of(nodes.get(ownIndex)), localCount, 0, localCount)
        : new StageLocation(List.of(), 0, -1, 0);
  }
}
