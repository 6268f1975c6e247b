package io.sluice.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class NodeDrainTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(40);
  private static final Duration STALLED_TIMEOUT = Duration.ofSeconds(25);

  /** Returns the status of a node whose clients wait for their rows. */
  private static NodeDrain.Status createStatus(
      boolean canServe, boolean hasNewRequests, boolean isIdle) {
    return new NodeDrain.Status(canServe, hasNewRequests, isIdle, isIdle, false);
  }

  /** Returns the milliseconds at which a drain first is in {@code expected}. */
  private static long findPhaseMillis(
      Duration timeout, NodeDrain.Phase expected, LongFunction<NodeDrain.Status> statusByMillis) {
    var drain = new NodeDrain(timeout, SESSION_TIMEOUT, STALLED_TIMEOUT);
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

  /** Returns the end of a drain that refuses queries at once, and whose node is never idle. */
  private static long findEndMillis(LongPredicate isClientBlocked, LongPredicate hasProgress) {
    return findPhaseMillis(
        TIMEOUT,
        NodeDrain.Phase.ENDED,
        millis ->
            new NodeDrain.Status(
                false, false, false, isClientBlocked.test(millis), hasProgress.test(millis)));
  }

  @Test
  void waitsForStalledClientUntilStalledTimeout() {
    assertThat(findEndMillis(_ -> true, _ -> false)).isEqualTo(25_100);
    assertThat(findEndMillis(millis -> millis >= 5_000, millis -> millis == 5_000))
        .isEqualTo(25_100);
  }

  @Test
  void waitsForClientWhileItReads() {
    assertThat(findEndMillis(_ -> true, millis -> millis <= 90_000 && millis % 1_500 == 0))
        .isEqualTo(92_100);
  }

  @Test
  void waitsForQueryThatProducesNoRowsForThreeMinutes() {
    assertThat(findEndMillis(millis -> millis >= 180_000, millis -> millis == 180_000))
        .isEqualTo(182_100);
  }

  @Test
  void servesSessionsUntilAllAreIdle() {
    assertThat(findRefusalMillis(millis -> createStatus(true, millis <= 30_000, true)))
        .isEqualTo(32_000);
  }

  @Test
  void countsIdleTimeFromEndOfLastQuery() {
    assertThat(findRefusalMillis(millis -> createStatus(true, false, millis > 9_000)))
        .isEqualTo(11_000);
  }

  @Test
  void refusesBusySessionsAfterSessionTimeoutOrHalfOfDrainTimeout() {
    var busy = createStatus(true, true, false);
    assertThat(findRefusalMillis(_ -> busy)).isEqualTo(40_000);
    assertThat(findPhaseMillis(Duration.ofSeconds(6), NodeDrain.Phase.FINISHING_QUERIES, _ -> busy))
        .isEqualTo(3_000);
    assertThat(findPhaseMillis(TIMEOUT, NodeDrain.Phase.ENDED, _ -> busy)).isEqualTo(300_000);
  }

  @Test
  void endsAfterTwoIdlePollsWithoutWorkers() {
    var idle = createStatus(false, true, true);
    assertThat(findRefusalMillis(_ -> idle)).isZero();
    assertThat(findPhaseMillis(TIMEOUT, NodeDrain.Phase.ENDED, _ -> idle)).isEqualTo(200);
  }
}
