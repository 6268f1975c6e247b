package io.sluice.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatScheduleTest {
  private final HeartbeatSchedule hub = new HeartbeatSchedule();
  private final HeartbeatSchedule leaf = new HeartbeatSchedule();

  @ParameterizedTest
  @CsvSource({"10, 1, 8", "200, 2, 9", "1000, 5, 12"})
  void bothEndsFollowThePeriodOfTheNodeWithMorePeers(
      int peerCount, int periodTicks, int timeoutTicks) {
    int leafHeartbeatCount = 0;
    for (int tick = 0; tick < 100; tick++) {
      exchangeHeartbeat(hub, peerCount, leaf);
      leafHeartbeatCount += exchangeHeartbeat(leaf, 1, hub) ? 1 : 0;
      assertThat(hub.isPeerSilent() || leaf.isPeerSilent()).isFalse();
    }
    assertThat(leafHeartbeatCount).isEqualTo(100 / periodTicks);

    leaf.recordRead();
    int silentTickCount = 0;
    for (; !leaf.isPeerSilent(); silentTickCount++) {
      leaf.recordTick(false, 1);
    }
    assertThat(silentTickCount).isEqualTo(timeoutTicks + 1);
  }

  private static boolean exchangeHeartbeat(
      HeartbeatSchedule sender, int peerCount, HeartbeatSchedule receiver) {
    boolean isDue = sender.recordTick(false, peerCount);
    if (isDue) {
      receiver.recordRead();
      receiver.recordPeerPeriod(sender.getOwnPeriodTicks());
    }
    return isDue;
  }
}
