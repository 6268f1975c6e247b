package io.sluice.cluster.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.protocol.CacheHint;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.cache.SegmentCache;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** Deletes what left the catalog while this worker was away, if all coordinators agree on it. */
final class CacheSweeper {
  /** The time in which all coordinators send their file parts to a worker that has joined them. */
  private static final Duration SWEEP_DELAY = Duration.ofSeconds(30);

  /**
   * What a coordinator's latest complete hint has listed. All arrays are sorted.
   *
   * @param cachedPartIds the parts in memory when the hint arrived. Later ones may be newer than it
   */
  private record Inventory(long[] livePartIds, long[] unknownTableIds, long[] cachedPartIds) {}

  private final SegmentCache cache;
  private final Timer timer;
  private final Set<NodeAddress> coordinators;

  @GuardedBy("this")
  private Map<NodeAddress, Inventory> inventories = new HashMap<>();

  @GuardedBy("this")
  private boolean needsPass;

  /** {@code coordinators} is a view of those whose hints this worker currently gets. */
  CacheSweeper(SegmentCache cache, Timer timer, Set<NodeAddress> coordinators) {
    this.cache = cache;
    this.timer = timer;
    this.coordinators = coordinators;
  }

  synchronized void scheduleSweep(NodeAddress coordinator, CacheHint completeHint) {
    if (inventories.isEmpty()) {
      timer.scheduleAction(SWEEP_DELAY.toNanos(), this::sweepCache);
    }
    // Rows that were only in memory leave no trace but their dictionary entries.
    needsPass |= cache.getEraser().mayHaveDictionaries();
    inventories.put(
        coordinator,
        new Inventory(completeHint.partIds(), completeHint.unknownTableIds(), cache.listPartIds()));
  }

  static boolean containsId(long[] sortedIds, long id) {
    return Arrays.binarySearch(sortedIds, id) >= 0;
  }

  private synchronized void sweepCache() {
    boolean hasAllCoordinators = inventories.keySet().containsAll(coordinators);
    Collection<Inventory> lists = inventories.values();
    inventories = new HashMap<>();
    long[] unknownPartIds =
        cache.listPartIdsOfTables(tableId ->
            lists.stream().anyMatch(list -> containsId(list.unknownTableIds(), tableId)));
    LongPredicate isAbsent =
        partId ->
            !containsId(unknownPartIds, partId)
                && lists.stream().noneMatch(list -> containsId(list.livePartIds(), partId));
    if (hasAllCoordinators) {
      cache.deleteParts(
          isAbsent.and(
              partId -> lists.stream().allMatch(list -> containsId(list.cachedPartIds(), partId))));
    }
    cache.deleteStoredParts(isAbsent);
    if (needsPass) {
      needsPass = false;
      cache.getEraser().requestPass();
    }
  }
}
