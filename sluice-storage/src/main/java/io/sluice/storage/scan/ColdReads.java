package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.load.StoredSegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gets one scan the rows that are not in memory. {@link StoredReadTask}s read those that the disk
 * tier has, whatever the memory pressure. {@link MissResolver} then gets the others from their
 * files. Thread-safe.
 */
final class ColdReads {
  private final ScanContext context;
  private final ReadScheduler scheduler;

  private final StreamGate streamGate;
  private final LoadDeadline loadDeadline;
  private final Runnable idleListener;

  /** Null unless the scan lists tenants and has to read files. */
  @GuardedBy("this")
  private @Nullable ColdTenantScan tenantScan;

  @GuardedBy("this")
  private boolean isClosed;

  /** Whether the cache counts this scan among those that need files. */
  @GuardedBy("this")
  private boolean isCounted;

  ColdReads(ScanContext context, ReadScheduler scheduler, LoadDeadline loadDeadline) {
    this.context = context;
    this.scheduler = scheduler;
    this.streamGate = new StreamGate(context.memory());
    this.loadDeadline = loadDeadline;
    this.idleListener = scheduler::releaseBuffers;
    context.memory().addIdleListener(idleListener);
  }

  ScanContext getContext() {
    return context;
  }

  ReadScheduler getScheduler() {
    return scheduler;
  }

  LoadDeadline getLoadDeadline() {
    return loadDeadline;
  }

  StreamGate getStreamGate() {
    return streamGate;
  }

  /**
   * Queues the tasks that deliver the rows of {@code misses} to {@code cursorCount} cursors. Does
   * not block.
   */
  void queueMisses(List<GroupMiss> misses, int cursorCount) {
    List<GroupMiss> storedMisses = new ArrayList<>();
    for (GroupMiss miss : misses) {
      FileGroup group = miss.view().getGroup();
      if (!group.isStored()) {
        scheduler.queueTask(createSourceTask(miss));
        continue;
      }
      scheduler.addEndAction(group.retainRecords());
      storedMisses.add(miss);
    }
    if (!storedMisses.isEmpty()) {
      scheduler.queueTask(new StoredReadPlan(this, storedMisses, cursorCount));
    }
  }

  /** Queues a {@link StoredRunLocator}. The runs that nobody takes from it end with the scan. */
  StoredRunLocator queueLocator(
      List<GroupMiss> misses,
      int minRowCount,
      long maxPinnedBytes,
      StoredSegment.Admission admission) {
    for (GroupMiss miss : misses) {
      if (StoredRunLocator.canLocate(miss)) {
        scheduler.addEndAction(miss.view().getGroup().retainRecords());
      }
    }
    StoredRunLocator locator =
        new StoredRunLocator(context, misses, minRowCount, maxPinnedBytes, admission);
    scheduler.addEndAction(() -> locator.takeRuns().forEach(RowRun::release));
    scheduler.queueTask(locator);
    return locator;
  }

  /** Returns a task that gets the rows of {@code miss} from their files. */
  synchronized ColdTask createSourceTask(GroupMiss miss) {
    if (!isCounted && !isClosed) {
      isCounted = true;
      context.cache().openSourceScan(context.memory());
    }
    return output -> new MissResolver(this, miss).resolveMiss(miss, output);
  }

  /** Registers the scan, which lists tenants, as cold. */
  synchronized ColdTenantScan openTenantScan() {
    if (tenantScan == null) {
      tenantScan = new ColdTenantScan(context.cache());
      if (isClosed) {
        tenantScan.close();
      }
    }
    return tenantScan;
  }

  /** Ends the reads. Does not block. */
  void close() {
    ColdTenantScan endedScan;
    synchronized (this) {
      isClosed = true;
      endedScan = tenantScan;
      if (isCounted) {
        isCounted = false;
        context.cache().closeSourceScan(context.memory());
      }
    }
    context.memory().removeIdleListener(idleListener);

    scheduler.close();
    if (endedScan != null) {
      endedScan.close();
    }
  }
}
