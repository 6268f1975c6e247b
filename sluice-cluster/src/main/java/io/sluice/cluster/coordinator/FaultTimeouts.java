package io.sluice.cluster.coordinator;

import io.sluice.runtime.transport.TransportConfig;
import java.time.Duration;

/**
 * The waits of a query after a fault. All follow from the deadline that docs/guarantees.md
 * promises, and from the time in which a silent link fails.
 */
final class FaultTimeouts {
  /** Within this time of a fault, a query has ended or progresses again. */
  static final Duration DEADLINE = Duration.ofSeconds(30);

  static final Duration LINK_TIMEOUT =
      TransportConfig.DEFAULT_HEARTBEAT_INTERVAL.multipliedBy(
          TransportConfig.MISSED_HEARTBEAT_LIMIT);

  /** That of a node with hundreds of peers. An attempt that computes opens its links at once. */
  static final Duration MAX_LINK_TIMEOUT = LINK_TIMEOUT.plus(LINK_TIMEOUT.dividedBy(2));

  /** The resolution of the {@link ProgressWatchdog}. */
  static final Duration WATCHDOG_TICK = DEADLINE.dividedBy(60);

  /** Shorter work of an attempt may only repeat what preceded the wait of the previous one. */
  static final Duration MIN_PROGRESS_TIME = DEADLINE.dividedBy(6);

  /** An attempt that starts shortly before {@link #MAX_WAIT} still gets this long to progress. */
  static final Duration MIN_ATTEMPT_WAIT = DEADLINE.dividedBy(10);

  /** Bounds a wait without progress, over all attempts. Its start and its end each lose a tick. */
  static final Duration MAX_WAIT =
      DEADLINE.minus(MIN_ATTEMPT_WAIT).minus(WATCHDOG_TICK.multipliedBy(2));

  /** Bounds the consecutive waits for links of a query that then fails. */
  static final Duration MAX_LINK_WAIT = DEADLINE.minus(MIN_PROGRESS_TIME);

  /** Bounds those of a query that then runs on one worker, whose reads may cross the same links. */
  static final Duration MAX_REPLACEABLE_LINK_WAIT = MAX_LINK_WAIT.minus(MIN_PROGRESS_TIME);

  /** After shorter waits, the timeout of a link's handshake bounds their sum well enough. */
  static final Duration MIN_LINK_WAIT = LINK_TIMEOUT.dividedBy(4);

  /** A process that has only lost its connection joins again within this time. */
  static final Duration REJOIN_TIMEOUT = LINK_TIMEOUT.dividedBy(4);

  /** The eviction of the last worker precedes this wait. */
  static final Duration NO_WORKER_TIMEOUT = DEADLINE.dividedBy(2);

  /** After this wait, a query is hedged once without the workers whose reads are stalled. */
  static final Duration STALLED_READ_WAIT = DEADLINE.dividedBy(5);

  /**
   * A worker that keeps pausing still supplies a few rows, but gets no longer than a silent one.
   */
  static final Duration MAX_INTERMITTENT_WAIT = LINK_TIMEOUT;

  /** After this time on slow workers that are not ejected, a query tries to do without them. */
  static final Duration MAX_SLOW_WORKER_WAIT = LINK_TIMEOUT.dividedBy(2);

  /** A hedge that is deferred for longer would gain little over the worker's eviction. */
  static final Duration MAX_HEDGE_DEFERRAL = LINK_TIMEOUT.dividedBy(4);

  private FaultTimeouts() {}
}
