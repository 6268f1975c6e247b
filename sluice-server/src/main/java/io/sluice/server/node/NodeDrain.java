package io.sluice.server.node;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Decides when a stopping node refuses queries, and when it may close (journal/upgrades.md).
 *
 * <p>PostgreSQL's protocol cannot tell a client to move. A coordinator therefore serves its open
 * sessions until their pools have replaced them.
 *
 * <p>Only work that advances gets the whole timeout. Clients that have stopped reading get the
 * shorter {@code stalledTimeout}.
 */
final class NodeDrain {
  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The time without a session or an HTTP request after which no client is expected. */
  static final Duration SESSION_IDLE_TIME = Duration.ofSeconds(2);

  /** A client that takes nothing for this long has stopped reading. */
  private static final Duration CLIENT_STALL_TIME = Duration.ofSeconds(2);

  enum Phase {
    SERVING_SESSIONS,
    FINISHING_QUERIES,
    ENDED
  }

  /**
   * The state of the node at one poll.
   *
   * @param canServe whether it is a coordinator that has an active worker
   * @param hasNewRequests whether a session is open, or a client has sent a request since the
   *     previous poll
   * @param isIdle whether it holds no query, attempt or unsent result
   * @param isClientBlocked whether each of its open results waits for its client
   * @param hasProgress whether a client has read since the previous poll, or the worker has an
   *     attempt that does not wait for its client
   */
  record Status(
      boolean canServe,
      boolean hasNewRequests,
      boolean isIdle,
      boolean isClientBlocked,
      boolean hasProgress) {}

  private final Duration timeout;
  private final Duration sessionTimeout;
  private final Duration stalledTimeout;
  private Phase phase = Phase.SERVING_SESSIONS;
  private Duration activityTime = Duration.ZERO;
  private Duration progressTime = Duration.ZERO;
  private boolean couldEnd;

  NodeDrain(Duration timeout, Duration sessionTimeout, Duration stalledTimeout) {
    this.timeout = timeout;
    this.stalledTimeout = stalledTimeout;
    // The last accepted queries need time to finish.
    this.sessionTimeout = Collections.min(List.of(sessionTimeout, timeout.dividedBy(2)));
  }

  /** Returns the phase at {@code elapsedTime} since the start of the drain. */
  Phase advancePhase(Duration elapsedTime, Status status) {
    progressTime = status.hasProgress ? elapsedTime : progressTime;
    if (elapsedTime.compareTo(timeout) >= 0) {
      phase = Phase.ENDED;
    } else if (phase == Phase.SERVING_SESSIONS) {
      activityTime = status.hasNewRequests || !status.isIdle ? elapsedTime : activityTime;
      if (!status.canServe
          || elapsedTime.compareTo(sessionTimeout) >= 0
          || elapsedTime.minus(activityTime).compareTo(SESSION_IDLE_TIME) >= 0) {
        phase = Phase.FINISHING_QUERIES;
      }
    } else if (phase == Phase.FINISHING_QUERIES) {
      boolean isStalled =
          status.isClientBlocked
              && elapsedTime.compareTo(stalledTimeout) >= 0
              && elapsedTime.minus(progressTime).compareTo(CLIENT_STALL_TIME) >= 0;
      boolean canEnd = status.isIdle || isStalled;
      // The second poll lets the coordinators learn of the drain, and the last messages leave.
      phase = canEnd && couldEnd ? Phase.ENDED : phase;
      couldEnd = canEnd;
    }
    return phase;
  }
}
