package io.sluice.storage.cache.group;

import io.sluice.storage.segment.SegmentKey;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** The recent misses of tenants' scans in one file group. Thread-safe. */
public final class MissHistory {
  private static final int RECENT_MISS_COUNT = 31;

  private final Map<CachedColumn, Integer> missCounts = new ConcurrentHashMap<>();
  private final AtomicIntegerArray missHashes = new AtomicIntegerArray(RECENT_MISS_COUNT);

  /** Counts a miss that involved {@code column}, and returns the count so far. */
  public int countMiss(CachedColumn column) {
    return missCounts.merge(column, 1, Integer::sum);
  }

  /** Notes a miss of these segments and columns, and returns whether it repeats a recent one. */
  public boolean recordMiss(List<SegmentKey> keys, List<CachedColumn> columns) {
    int hash = Objects.hash(keys, Arrays.hashCode(CachedColumn.listIndexes(columns)));
    return missHashes.getAndSet(Math.floorMod(hash, RECENT_MISS_COUNT), hash) == hash;
  }
}
