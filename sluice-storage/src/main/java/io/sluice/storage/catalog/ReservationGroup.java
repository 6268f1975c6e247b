package io.sluice.storage.catalog;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which of one catalog's tables is refused when their refreshes together lack memory: the
 * one that has grown most. The others wait for its memory. Thread-safe.
 */
final class ReservationGroup {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);

  /** By how much each running refresh has grown its table's reservation. */
  @GuardedBy("this")
  private final Map<FileReservation, Long> growthBytesByTable = new HashMap<>();

  @GuardedBy("this")
  private long releaseCount;

  synchronized void recordGrowth(FileReservation table, long byteCount) {
    growthBytesByTable.merge(table, byteCount, Long::sum);
  }

  synchronized void finishRefresh(FileReservation table, boolean hasReleasedAll) {
    growthBytesByTable.remove(table);
    releaseCount += hasReleasedAll ? 1 : 0;
    notifyAll();
  }

  synchronized long getReleaseCount() {
    return releaseCount;
  }

  /**
   * Waits while another table has grown more than {@code table}. Returns whether one has released
   * its memory since {@link #getReleaseCount} returned {@code knownReleaseCount}.
   */
  synchronized boolean awaitRelease(FileReservation table, long knownReleaseCount) {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    long ownBytes = growthBytesByTable.getOrDefault(table, 0L);
    try {
      while (releaseCount == knownReleaseCount
          && growthBytesByTable.values().stream().anyMatch(bytes -> bytes > ownBytes)
          && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return releaseCount != knownReleaseCount;
  }
}
