package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Ends the waits of one scan for extracts, and for loads that depend on other workers. Each such
 * load takes several round trips and has timeouts of its own, so the waits for a slow peer would
 * add up over all file groups. Thread-safe.
 */
final class LoadDeadline {
  /** From the scan's first miss. No reply and no completed load renews it. */
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Earlier attempts of the query count against {@link #TIMEOUT}, but leave time for a copy. */
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);

  /** A larger scan needs the decoders of all workers, even if some of them are slow. */
  private static final long MAX_STREAMED_ROW_COUNT = 16 << 20;

  private final Clock clock;
  private final long deadlineNanos;

  /** By the id of a group's first part. The shards of a table have groups of the same files. */
  @GuardedBy("this")
  private final Map<Long, Long> chargedRowCounts = new HashMap<>(0);

  @GuardedBy("this")
  private long remainingRowCount = MAX_STREAMED_ROW_COUNT;

  LoadDeadline(Clock clock, long priorNanos) {
    this.clock = clock;
    this.deadlineNanos =
        clock.getNanos() + Math.max(TIMEOUT.toNanos() - priorNanos, MIN_TIMEOUT.toNanos());
  }

  Duration getRemainingTime() {
    return Duration.ofNanos(deadlineNanos - clock.getNanos());
  }

  boolean hasPassed() {
    return clock.getNanos() - deadlineNanos >= 0;
  }

  /**
   * Returns whether the scan may stream {@code rowCount} further rows of a group instead of loading
   * them. Its files count once, however many shards and loads need them.
   */
  synchronized boolean tryChargeRows(long firstPartId, long groupRowCount, long rowCount) {
    long unchargedCount = groupRowCount - chargedRowCounts.getOrDefault(firstPartId, 0L);
    long addedCount = Math.max(0, Math.min(rowCount, unchargedCount));
    if (addedCount > remainingRowCount) {
      return false;
    }
    remainingRowCount -= addedCount;
    chargedRowCounts.merge(firstPartId, addedCount, Long::sum);
    return true;
  }
}
