package io.sluice.runtime.transport;

/**
 * Decides when one end of a link sends a heartbeat, and when its peer counts as silent. Time is
 * counted in timer ticks, so that a pause of this process does not fail its links. Confined to the
 * link's event loop.
 *
 * <p>A node with many peers asks for a longer period in its heartbeats, so that they take a nearly
 * constant share of its CPU. Both ends use the longer of their periods, and extend their timeouts
 * by as much.
 */
final class HeartbeatSchedule {
  private static final int PEERS_PER_TICK = 200;

  /** Longer than the interval between a coordinator's probes, which then replace all heartbeats. */
  private static final int MAX_PERIOD_TICKS = 5;

  private int ownPeriodTicks = 1;
  private int peerPeriodTicks = 1;
  private int ticksSinceRead;
  private int ticksSinceWrite;

  void recordRead() {
    ticksSinceRead = 0;
  }

  void recordPeerPeriod(int periodTicks) {
    peerPeriodTicks = Math.clamp(periodTicks, 1, MAX_PERIOD_TICKS);
  }

  /**
   * Records a tick, and returns whether a heartbeat is due.
   *
   * @param hasWritten whether a message was written since the previous tick
   */
  boolean recordTick(boolean hasWritten, int peerCount) {
    ticksSinceRead++;
    ticksSinceWrite = hasWritten ? 0 : ticksSinceWrite + 1;
    int previousPeriodTicks = ownPeriodTicks;
    ownPeriodTicks = Math.min(MAX_PERIOD_TICKS, 1 + peerCount / PEERS_PER_TICK);
    if (ticksSinceWrite < getPeriodTicks() && ownPeriodTicks == previousPeriodTicks) {
      return false;
    }
    ticksSinceWrite = 0;
    return true;
  }

  /** Returns the period that this end's heartbeats ask for. */
  int getOwnPeriodTicks() {
    return ownPeriodTicks;
  }

  int getTimeoutTicks() {
    return TransportConfig.MISSED_HEARTBEAT_LIMIT + getPeriodTicks() - 1;
  }

  boolean isPeerSilent() {
    return ticksSinceRead > getTimeoutTicks();
  }

  private int getPeriodTicks() {
    return Math.max(ownPeriodTicks, peerPeriodTicks);
  }
}
