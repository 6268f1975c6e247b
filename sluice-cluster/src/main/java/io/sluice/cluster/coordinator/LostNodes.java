package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.LostNode;
import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.membership.Member;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Remembers the nodes that left without draining, until they return. Thread-safe. */
final class LostNodes {
  /** A node that stays away for longer is taken to be removed on purpose. */
  private static final Duration RETENTION = Duration.ofMinutes(15);

  private final CoordinatorContext context;
  private final Map<String, LostNode> nodes = new TreeMap<>();

  LostNodes(CoordinatorContext context) {
    this.context = context;
  }

  synchronized void recordFailure(Member member, String reason) {
    if (member.getState() != Member.State.LEFT || member.isLocal()) {
      return;
    }
    removeExpiredNodes();
    if (member.isDraining()) {
      nodes.remove(member.getNodeId());
    } else {
      nodes.put(
          member.getNodeId(),
          new LostNode(
              member.getNodeId(), member.getDescription().role().toString(), getTime(), reason));
    }
  }

  synchronized List<LostNode> listNodes() {
    removeExpiredNodes();
    if (!nodes.isEmpty()) {
      context.membership().getView().members().stream()
          .filter(member -> member.getState() != Member.State.LEFT)
          .forEach(member -> nodes.remove(member.getNodeId()));
    }
    return List.copyOf(nodes.values());
  }

  List<String> listCoordinatorIds() {
    return listNodes().stream()
        .filter(node -> !node.role().equals(NodeRole.WORKER.toString()))
        .map(LostNode::nodeId)
        .toList();
  }

  private void removeExpiredNodes() {
    Instant oldestTime = getTime().minus(RETENTION);
    nodes.values().removeIf(node -> node.lostTime().isBefore(oldestTime));
  }

  private Instant getTime() {
    return Instant.EPOCH.plus(context.runtime().clock().getEpochMicros(), ChronoUnit.MICROS);
  }
}
