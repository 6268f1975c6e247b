package io.sluice.bench.history;

/** What happens to nodes. Each fault ends with them running and reachable again. */
public enum Fault {
  /** SIGKILL, then a start. */
  KILL,
  /** SIGTERM, which drains the node, then a start. */
  RESTART,
  /** SIGKILL, then a start with an empty disk cache. */
  WIPE,
  /** SIGKILL, then a start with one changed byte in each file of the disk cache. */
  DAMAGE,
  /** One changed byte in each spill file and each file of the disk cache, while the node runs. */
  CORRUPT_FILES,
  /** SIGSTOP, then SIGCONT. */
  PAUSE,
  /** All packets between the node and other nodes are lost. Its clients still reach it. */
  CUT,
  /** All packets from other nodes are lost. */
  CUT_INBOUND,
  /** All packets to other nodes are lost. */
  CUT_OUTBOUND,
  /** All packets to one other node are lost. */
  CUT_LINK,
  /** Packets to and from other nodes are delayed, with jitter that reorders them. */
  DELAY,
  /** Some packets to and from other nodes are lost. */
  LOSS,
  /** Some packets to and from other nodes are changed so that TCP's checksum still matches. */
  CORRUPT_PACKETS,
  /** SIGSTOP and SIGCONT in turns, which leave the node a fifth of each 50 ms. */
  SLOW,
  /** {@link #KILL} of all nodes of a failure domain. */
  KILL_DOMAIN,
  /** {@link #CUT} of all nodes of a failure domain. */
  CUT_DOMAIN,
  /** An upgrade of all nodes to another protocol version. */
  UPGRADE;

  /** Returns whether the fault has several nodes, and so overlaps no other. */
  public boolean isExclusive() {
    return this == KILL_DOMAIN || this == CUT_DOMAIN || this == UPGRADE;
  }

  /** Returns whether the node's process ends. */
  public boolean endsProcess() {
    return this == KILL || this == RESTART || this == WIPE || this == DAMAGE;
  }

  /** Returns whether no coordinator completes a round trip to the node during the fault. */
  public boolean silencesNode() {
    return switch (this) {
      case KILL, WIPE, DAMAGE, PAUSE, CUT, CUT_INBOUND, CUT_OUTBOUND, KILL_DOMAIN, CUT_DOMAIN ->
          true;
      case RESTART, CORRUPT_FILES, CUT_LINK, DELAY, LOSS, CORRUPT_PACKETS, SLOW, UPGRADE -> false;
    };
  }

  public boolean changesFiles() {
    return this == WIPE || this == DAMAGE || this == CORRUPT_FILES;
  }
}
