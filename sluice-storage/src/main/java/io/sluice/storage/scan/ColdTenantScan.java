package io.sluice.storage.scan;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.cache.SegmentCache;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Registers a scan of listed tenants with the cache from its first miss to its end. Thread-safe.
 */
final class ColdTenantScan {
  /**
   * A scan's deadlines advance at the speed of about one decoder thread. One that gets more yields
   * to later scans, so a small scan passes a large one, which cannot starve.
   */
  private static final long DEADLINE_NANOS_PER_ROW = 200;

  private final SegmentCache cache;
  private final AtomicLong chunkRowCount = new AtomicLong();
  private final boolean isContended;

  /** Set once an extract has not arrived in time. The scan then reads the files itself. */
  volatile boolean avoidsPeers;

  /** Null once the scan has ended. */
  @GuardedBy("this")
  private @Nullable List<Runnable> endActions = new ArrayList<>();

  ColdTenantScan(SegmentCache cache) {
    this.cache = cache;
    this.isContended = cache.openColdScan();
  }

  /** Returns whether so many scans are cold that they had better share loads than stream. */
  boolean isContended() {
    return isContended;
  }

  /** Returns the time from the scan's start to the deadline of a further chunk. */
  long addChunk(int rowCount) {
    return DEADLINE_NANOS_PER_ROW * chunkRowCount.getAndAdd(rowCount);
  }

  /** Runs {@code action} when the scan has ended, so that it does not delay the scan. */
  void deferAction(Runnable action) {
    synchronized (this) {
      if (endActions != null) {
        endActions.add(action);
        return;
      }
    }
    action.run();
  }

  void close() {
    List<Runnable> actions;
    synchronized (this) {
      actions = requireNonNull(endActions);
      endActions = null;
    }
    cache.closeColdScan();
    actions.forEach(Runnable::run);
  }
}
