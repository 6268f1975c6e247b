package io.sluice.cluster.coordinator;

import java.util.concurrent.TimeUnit;

/**
 * Measures for how long a running attempt has waited for other nodes. A worker reports the attempt
 * while it computes or waits for a thread or for its own I/O, so such a wait is a gap in the
 * reports. A brief run does not end a wait: the failure of a link itself takes CPU time. Confined
 * to its mailbox.
 */
final class StallTracker {
  /** A longer interval between two reports is a wait. */
  private static final long MAX_REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long startNanos;
  private long lastWorkNanos;
  private long workNanos;
  private long endedWaitNanos;
  private boolean hasProgressed;

  void recordStart(long nowNanos) {
    startNanos = nowNanos;
    lastWorkNanos = nowNanos;
  }

  void recordWork(long nowNanos) {
    long intervalNanos = nowNanos - lastWorkNanos;
    lastWorkNanos = nowNanos;
    if (intervalNanos > MAX_REPORT_INTERVAL_NANOS) {
      endedWaitNanos += intervalNanos;
      workNanos = 0;
      return;
    }
    workNanos += intervalNanos;
    if (workNanos >= FaultTimeouts.MIN_PROGRESS_TIME.toNanos()) {
      endedWaitNanos = 0;
      hasProgressed = true;
    }
  }

  long computeAgeNanos(long nowNanos) {
    return nowNanos - startNanos;
  }

  boolean hasProgressed() {
    return hasProgressed;
  }

  /** Returns the sum of the waits since the start or the last progress. */
  long computeWaitNanos(long nowNanos) {
    return endedWaitNanos + nowNanos - lastWorkNanos;
  }
}
