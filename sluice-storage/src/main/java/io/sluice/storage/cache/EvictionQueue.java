package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.CacheMemory;
import io.sluice.runtime.memory.MemoryPool;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * The cache's memory and the order in which items give it back. Thread-safe.
 *
 * <p>Items start in the probationary queue, which is evicted first. Those that a selective scan has
 * used move to the protected queue when they reach its head. Both queues give an item that was used
 * since its last turn a second chance. A hit only writes to the item, so it takes no lock.
 *
 * <p>Transient items are kept only for other workers. Their memory counts as free, and any
 * reservation evicts them first.
 */
final class EvictionQueue {
  /** The share of the pool up to which loads that may not evict fill it. */
  private static final double FREE_MEMORY_LIMIT = 0.85;

  /** Items unused for this long make room even for loads that may not evict. */
  private static final long PROBATIONARY_IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long PROTECTED_IDLE_NANOS = TimeUnit.MINUTES.toNanos(30);
  private static final long IDLE_SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final MemoryPool pool;
  private final CacheMemory memory;
  private final Clock clock;

  @GuardedBy("this")
  private final Deque<CacheItem> probationaryItems = new ArrayDeque<>();

  @GuardedBy("this")
  private final Deque<CacheItem> protectedItems = new ArrayDeque<>();

  @GuardedBy("this")
  private final Deque<CacheItem> transientItems = new ArrayDeque<>();

  private final AtomicLong transientBytes = new AtomicLong();

  @GuardedBy("this")
  private long lastSweepNanos;

  private volatile boolean hasBeenFull;

  EvictionQueue(MemoryPool pool, Clock clock) {
    this.pool = pool;
    this.clock = clock;
    this.lastSweepNanos = clock.getNanos();
    this.memory = pool.registerCache(this::evictBytes);
  }

  synchronized void addItem(CacheItem item) {
    item.lastUseNanos = clock.getNanos();
    probationaryItems.add(item);
  }

  synchronized void addTransientItem(CacheItem item, long bytes) {
    transientItems.add(item);
    transientBytes.addAndGet(bytes);
  }

  boolean tryReserve(long bytes, boolean mayEvict) {
    while (!memory.tryReserve(bytes)) {
      if (evictTransientBytes(bytes) == 0
          && (!mayEvict || (evictBytes(bytes, false) == 0 && evictBytes(bytes, true) == 0))) {
        return false;
      }
    }
    return true;
  }

  void release(long bytes) {
    memory.release(bytes);
  }

  long getReservedBytes() {
    return memory.getReservedBytes();
  }

  /** Returns whether {@code bytes} fit without displacing anything that is in use. */
  boolean hasFreeBytes(long bytes) {
    if (!fitsInFreeMemory(bytes)) {
      hasBeenFull = true;
      release(evictIdleItems());
    }
    return fitsInFreeMemory(bytes);
  }

  /** Returns whether memory has ever been too small for what was to be cached. */
  boolean hasBeenFull() {
    return hasBeenFull;
  }

  /** Returns the share of the pool that would be in use with another {@code bytes}. */
  double getUsedShare(long bytes) {
    return (double) (pool.getUsedBytes() - transientBytes.get() + bytes) / pool.getCapacityBytes();
  }

  /** Evicts what belongs only to the source sets in {@code setIds}, unless it is pinned. */
  void evictSets(LongPredicate setIds) {
    long evictedBytes;
    synchronized (this) {
      evictedBytes = evictMatching(transientItems, item -> item.isObsolete(setIds));
      transientBytes.addAndGet(-evictedBytes);
      // The first pass evicts the segments, which pin their sets and dictionaries.
      for (int pass = 0; pass < 2; pass++) {
        evictedBytes += evictMatching(probationaryItems, item -> item.isObsolete(setIds));
        evictedBytes += evictMatching(protectedItems, item -> item.isObsolete(setIds));
      }
    }
    release(evictedBytes);
  }

  private boolean fitsInFreeMemory(long bytes) {
    return getUsedShare(bytes) <= FREE_MEMORY_LIMIT;
  }

  private long evictTransientBytes(long bytes) {
    long evictedBytes;
    synchronized (this) {
      evictedBytes = evictFromQueue(transientItems, bytes);
      transientBytes.addAndGet(-evictedBytes);
    }
    release(evictedBytes);
    return evictedBytes;
  }

  private long evictBytes(long bytes, boolean includeProtected) {
    long evictedTransientBytes = evictTransientBytes(bytes);
    if (evictedTransientBytes >= bytes) {
      return evictedTransientBytes;
    }
    hasBeenFull = true;
    long missingBytes = bytes - evictedTransientBytes;
    long evictedBytes;
    synchronized (this) {
      evictedBytes = evictFromQueue(probationaryItems, missingBytes);
      if (includeProtected) {
        evictedBytes += evictFromQueue(protectedItems, missingBytes - evictedBytes);
      }
    }
    release(evictedBytes);
    return evictedTransientBytes + evictedBytes;
  }

  @GuardedBy("this")
  private long evictFromQueue(Deque<CacheItem> items, long bytes) {
    long evictedBytes = 0;
    for (int turns = 2 * items.size();
        turns > 0 && evictedBytes < bytes && !items.isEmpty();
        turns--) {
      CacheItem item = items.remove();
      if (item.isProtected && items != protectedItems) {
        protectedItems.add(item);
        continue;
      }
      long itemBytes = item.isReferenced ? -1 : item.tryEvict();
      if (itemBytes < 0) {
        item.isReferenced = false;
        items.add(item);
      } else {
        evictedBytes += itemBytes;
      }
    }
    return evictedBytes;
  }

  private synchronized long evictIdleItems() {
    long nanos = clock.getNanos();
    if (nanos - lastSweepNanos < IDLE_SWEEP_INTERVAL_NANOS) {
      return 0;
    }
    lastSweepNanos = nanos;
    Predicate<CacheItem> isIdle =
        item ->
            nanos - item.lastUseNanos
                > (item.isProtected ? PROTECTED_IDLE_NANOS : PROBATIONARY_IDLE_NANOS);
    return evictMatching(probationaryItems, isIdle) + evictMatching(protectedItems, isIdle);
  }

  private static long evictMatching(Deque<CacheItem> items, Predicate<CacheItem> filter) {
    long evictedBytes = 0;
    for (int turns = items.size(); turns > 0; turns--) {
      CacheItem item = items.remove();
      long itemBytes = filter.test(item) ? item.tryEvict() : -1;
      if (itemBytes < 0) {
        items.add(item);
      } else {
        evictedBytes += itemBytes;
      }
    }
    return evictedBytes;
  }
}
