package io.sluice.execution.exchange;

import io.sluice.runtime.transport.NodeAddress;
import java.util.List;

/**
 * The nodes of one stage, as one node sees them. Partition {@code p} is on node {@code p % n},
 * where it has the local index {@code p / n}.
 *
 * @param ownIndex this node's position in {@code nodes}, or -1
 */
record StageLocation(List<NodeAddress> nodes, int partitionCount, int ownIndex) {
  boolean isLocal() {
    return ownIndex >= 0;
  }

  boolean hasRemoteNodes() {
    return nodes.size() > (isLocal() ? 1 : 0);
  }

  /** Returns the number of partitions on this node. */
  int localCount() {
    return isLocal() ? Math.ceilDiv(partitionCount - ownIndex, nodes.size()) : 0;
  }
}
