package io.sluice.cluster.membership;

import io.sluice.cluster.protocol.AttemptUsage;

/** Observes the members. Called on the membership's event loop, after the view has changed. */
public interface MembershipListener {
  void handleViewChange(ClusterView view);

  /** Reports that {@code member} is suspected, or has left for {@code reason}. */
  void handleMemberFailure(Member member, String reason);

  /** Reports that a worker has become slow. */
  default void handleSlowWorkers() {}

  /** Reports that a node has begun to drain. */
  default void handleDrain() {}

  void handleProgress(AttemptUsage usage);

  /** Reports a new member, before it gets any work. */
  default void handleJoin(Member member) {}
}
