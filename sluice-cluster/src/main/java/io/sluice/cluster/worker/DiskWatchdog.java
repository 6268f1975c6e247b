package io.sluice.cluster.worker;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.DiskProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the wait for a worker's state directory, whose blocked spills and cache writes also occupy
 * the I/O threads. It counts ticks and not time, so that a pause of the process is no stall.
 */
final class DiskWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskWatchdog.class);

  /** An attempt that has only waited for I/O for this long starts a probe. */
  private static final Duration PROBE_DELAY = Duration.ofSeconds(2);

  /** A worker whose probe takes this long gets no new attempts. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  /** After this long, the attempts that wait fail. */
  private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(15);

  private final DiskProbe probe;
  private final Duration tickInterval;
  private volatile boolean isStalled;

  DiskWatchdog(DiskProbe probe, Duration tickInterval) {
    this.probe = probe;
    this.tickInterval = tickInterval;
  }

  boolean isStalled() {
    return isStalled;
  }

  /** Examines the attempts of {@code sessions}. One thread calls this. */
  void handleTick(Collection<CoordinatorSession> sessions) {
    List<WorkerAttempt> waitingAttempts = new ArrayList<>();
    for (CoordinatorSession session : sessions) {
      for (WorkerAttempt attempt : session.getAttempts()) {
        if (tickInterval.multipliedBy(attempt.countIoWaitTick()).compareTo(PROBE_DELAY) >= 0) {
          waitingAttempts.add(attempt);
        }
      }
    }
    Duration elapsed = tickInterval.multipliedBy(probe.countTick(!waitingAttempts.isEmpty()));
    boolean wasStalled = isStalled;
    isStalled = elapsed.compareTo(STALL_TIMEOUT) >= 0;
    if (isStalled && !wasStalled) {
      LOGGER.warn(describeStall(elapsed));
    }
    if (elapsed.compareTo(FAILURE_TIMEOUT) >= 0) {
      waitingAttempts.forEach(attempt ->
          attempt.failAttempt(new QueryException(SqlState.IO_ERROR, describeStall(elapsed))));
    }
  }

  private static String describeStall(Duration elapsed) {
    return "the disk of the worker's state directory has not answered for elapsed_millis="
        + elapsed.toMillis();
  }
}
