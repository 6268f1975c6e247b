package io.sluice.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class NodeDrainTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(40);

  /** Returns the milliseconds at which a drain first is in {@code expected}. */
  private static long findPhaseMillis(
      Duration timeout, NodeDrain.Phase expected, LongFunction<NodeDrain.Status> statusByMillis) {
    var drain = new NodeDrain(timeout, SESSION_TIMEOUT);
    long millis = 0;
    while (drain.advancePhase(Duration.ofMillis(millis), statusByMillis.apply(millis))
        != expected) {
      millis += NodeDrain.POLL_INTERVAL.toMillis();
      assertThat(millis).isLessThanOrEqualTo(timeout.toMillis());
    }
    return millis;
  }

  private static long findRefusalMillis(LongFunction<NodeDrain.Status> statusByMillis) {
    return findPhaseMillis(TIMEOUT, NodeDrain.Phase.FINISHING_QUERIES, statusByMillis);
  }

  @Test
  void servesSessionsUntilAllAreIdle() {
    assertThat(findRefusalMillis(millis -> new NodeDrain.Status(true, millis <= 30_000, true)))
        .isEqualTo(32_000);
  }

  @Test
  void countsIdleTimeFromEndOfLastQuery() {
    assertThat(findRefusalMillis(millis -> new NodeDrain.Status(true, false, millis > 9_000)))
        .isEqualTo(11_000);
  }

  @Test
  void refusesBusySessionsAfterSessionTimeoutOrHalfOfDrainTimeout() {
    var busy = new NodeDrain.Status(true, true, false);
    assertThat(findRefusalMillis(_ -> busy)).isEqualTo(40_000);
    assertThat(findPhaseMillis(Duration.ofSeconds(6), NodeDrain.Phase.FINISHING_QUERIES, _ -> busy))
        .isEqualTo(3_000);
    assertThat(findPhaseMillis(TIMEOUT, NodeDrain.Phase.ENDED, _ -> busy)).isEqualTo(300_000);
  }

  @Test
  void endsAfterTwoIdlePollsWithoutWorkers() {
    var idle = new NodeDrain.Status(false, true, true);
    assertThat(findRefusalMillis(_ -> idle)).isZero();
    assertThat(findPhaseMillis(TIMEOUT, NodeDrain.Phase.ENDED, _ -> idle)).isEqualTo(200);
  }
}
