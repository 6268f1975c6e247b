package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.storage.segment.TenantDirectory;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the requested columns of one source set for all owned tenants, in the background and into
 * free memory. It loads one group for each I/O operation, so that reads for queries run between
 * them. Columns that are requested during a pass join it, and a further pass adds them to the
 * groups that came before. Thread-safe.
 */
final class CacheFiller {
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheFiller.class);

  private final SegmentCache cache;
  private final CachedSet set;
  private final IoExecutor ioExecutor;

  @GuardedBy("this")
  private final BitSet columns = new BitSet();

  @GuardedBy("this")
  private boolean isRunning;

  @GuardedBy("this")
  private boolean isPassRequested;

  CacheFiller(SegmentCache cache, CachedSet set, IoExecutor ioExecutor) {
    this.cache = cache;
    this.set = set;
    this.ioExecutor = ioExecutor;
  }

  void requestColumns(int[] columnIndexes) {
    synchronized (this) {
      for (int columnIndex : columnIndexes) {
        columns.set(columnIndex);
      }
      isPassRequested = true;
      if (isRunning) {
        return;
      }
      isRunning = true;
    }
    scheduleStep(new ArrayDeque<>());
  }

  private void scheduleStep(Deque<SegmentGroup> groups) {
    ioExecutor.execute(
        null,
        () -> {
          try {
            runStep(groups);
          } catch (QueryException failure) {
            // A query that needs the same data reports the failure to its client.
            LOGGER.warn("cache fill failed: {}", failure.getMessage());
            scheduleStep(new ArrayDeque<>());
          }
        });
  }

  private void runStep(Deque<SegmentGroup> groups) {
    if (groups.isEmpty()) {
      if (!startPass()) {
        return;
      }
      TenantDirectory directory = cache.loadDirectory(set);
      if (directory != null) {
        groups.addAll(cache.planGroups(set, directory, cache::isOwned, getColumnIndexes()));
      }
      scheduleStep(groups);
      return;
    }
    SegmentGroup planned = groups.element();
    SegmentGroup group =
        new SegmentGroup(set, planned.keys(), getColumnIndexes(), planned.rowCount());
    LoadOutcome outcome =
        cache.hasFreeBytes(group.estimatePeakBytes())
            ? cache.loadGroup(group, false, () -> scheduleStep(groups))
            : new LoadOutcome.Refused();
    if (outcome instanceof LoadOutcome.Loaded(var segments)) {
      segments.values().forEach(Segment::releasePin);
    }
    if (!(outcome instanceof LoadOutcome.Deferred)) {
      groups.remove();
      scheduleStep(groups);
    }
  }

  /** Returns whether another pass is due; if not, the filler stops until the next request. */
  private synchronized boolean startPass() {
    isRunning = isPassRequested;
    isPassRequested = false;
    return isRunning;
  }

  private synchronized int[] getColumnIndexes() {
    return columns.stream().toArray();
  }
}
