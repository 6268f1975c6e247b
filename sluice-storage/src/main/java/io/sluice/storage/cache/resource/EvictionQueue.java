package io.sluice.storage.cache.resource;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.CacheMemory;
import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.runtime.memory.MemoryPool;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cache's memory and the order in which items give it back. Thread-safe.
 *
 * <p>Items start in the probationary queue, which is evicted first. Those that a selective scan has
 * used move to the protected queue when they reach its head. There, the least valuable column of
 * the next few segments is evicted. While that is necessary, a column is admitted to the protected
 * queue only if it is more valuable than what it would displace, as in TinyLFU. A hit takes no
 * lock.
 *
 * <p>Segments that are read from the disk tier are <em>candidates</em>, whose admission is decided
 * right after their scan. Most are freed then, before the garbage collector has copied them.
 */
public final class EvictionQueue {
  private static final int SAMPLE_SIZE = 16;

  /** Admitted candidates displace other items above this share, which leaves room for the next. */
  private static final double ADMISSION_MEMORY_LIMIT = 0.9;

  /** The weight of one sample in {@link #admissionValue}. */
  private static final double SAMPLE_WEIGHT = 1.0 / 16;

  /** Replacing an item by one of nearly the same value would only cause garbage. */
  private static final double ADMISSION_MARGIN = 1.5;

  /**
   * Each miss lowers {@link #admissionValue}, so that it does not outlast the evictions that have
   * set it.
   */
  private static final double ADMISSION_DECAY = 1 - 1.0 / 16384;

  /**
   * The same while memory is free. A heavy query soon takes back what a spill has freed, so that is
   * not filled at once.
   */
  private static final double FREE_ADMISSION_DECAY = 1 - 1.0 / 4096;

  /** Each new candidate leads to the examination of this many. */
  private static final int TURNS_PER_CANDIDATE = 8;

  /** Items unused for this long make room even for loads that may not evict. */
  private static final long PROBATIONARY_IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long PROTECTED_IDLE_NANOS = TimeUnit.MINUTES.toNanos(30);
  private static final long IDLE_SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final MemoryPool pool;
  private final CacheMemory memory;
  private final Clock clock;
  private final FrequencySketch sketch;
  private final Set<Runnable> shortageListeners = ConcurrentHashMap.newKeySet();

  @GuardedBy("this")
  private final SequencedSet<CacheItem> probationaryItems = new LinkedHashSet<>();

  @GuardedBy("this")
  private final SequencedSet<CacheItem> bulkItems = new LinkedHashSet<>();

  /** The other protected items. They are sampled apart, because they are many and small. */
  @GuardedBy("this")
  private final SequencedSet<CacheItem> smallItems = new LinkedHashSet<>();

  @GuardedBy("this")
  private final SequencedSet<CacheItem> candidates = new LinkedHashSet<>();

  /** The mean value of the recently sampled victims. */
  @GuardedBy("this")
  private double admissionValue;

  @GuardedBy("this")
  private long lastSweepNanos;

  public EvictionQueue(MemoryPool pool, Clock clock) {
    this.pool = pool;
    this.clock = clock;
    this.lastSweepNanos = clock.getNanos();
    this.sketch = new FrequencySketch(pool.getCapacityBytes(), clock.getNanos());
    this.memory = pool.registerCache(this::evictForPool);
  }

  /** Returns the actions that run when queries need more than eviction frees. None may block. */
  public Set<Runnable> getShortageListeners() {
    return shortageListeners;
  }

  private long evictForPool(long bytes, boolean includeProtected) {
    long evictedBytes = evictBytes(bytes, includeProtected, 0);
    if (includeProtected && evictedBytes < bytes) {
      shortageListeners.forEach(Runnable::run);
    }
    return evictedBytes;
  }

  /** Queues an item that the caller has pinned. */
  public synchronized void addItem(CacheItem item) {
    item.lastUseNanos = clock.getNanos();

    getQueue(item).add(item);
  }

  /**
   * Makes the pinned {@code item} a candidate, and decides on earlier ones whose scans have ended.
   */
  public void addCandidate(CacheItem item) {
    item.lastUseNanos = clock.getNanos();
    boolean hasRoom = hasFreeBytes(0);
    long evictedBytes;
    synchronized (this) {
      removeItem(item);

      evictedBytes =
          admitItems(candidates, TURNS_PER_CANDIDATE, Long.MAX_VALUE, hasRoom ? 0 : admissionValue);
      candidates.add(item);
    }
    release(evictedBytes);
    long excessBytes =
        (long) ((getUsedShare(0) - ADMISSION_MEMORY_LIMIT) * (double) getCapacityBytes());
    if (excessBytes > 0) {
      evictBytes(excessBytes, true, PROBATIONARY_IDLE_NANOS);
    }
  }

  /** Returns whether a column or dictionary of {@code value} is worth reading into the cache. */
  public boolean admitsValue(double value) {
    boolean isFull = isFull();
    synchronized (this) {
      admissionValue *= isFull ? ADMISSION_DECAY : FREE_ADMISSION_DECAY;
      return value >= ADMISSION_MARGIN * admissionValue;
    }
  }

  /** Returns the reads per second that a byte of the next victims saves. */
  public synchronized double sampleMarginalReadRate() {
    var _ = sampleVictim(item -> !item.isEvictedLast());
    return sketch.convertToRate(admissionValue, clock.getNanos());
  }

  public synchronized boolean hasEvictedProtected() {
    return admissionValue > 0;
  }

  public FrequencySketch getSketch() {
    return sketch;
  }

  /** Evicts {@code item} unless it is pinned, and returns whether it is gone. */
  public boolean evictItem(CacheItem item) {
    long evictedBytes;
    synchronized (this) {
      evictedBytes = item.tryEvict();
      if (evictedBytes < 0) {
        return !item.isPinned();
      }
      removeItem(item);
    }
    release(evictedBytes);
    return true;
  }

  public boolean tryReserve(long bytes, boolean mayEvict) {
    while (!memory.tryReserve(bytes)) {
      if (!mayEvict || evictBytes(bytes, true, PROBATIONARY_IDLE_NANOS) == 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Reserves {@code bytes}, from {@code grant} if eviction does not free them, or throws SQLSTATE
   * 53200.
   */
  void reserveOrTransfer(long bytes, MemoryGrant grant) {
    if (!tryReserve(bytes, true)) {
      grant.reserve(bytes);
      grant.transferToCache(memory, bytes);
    }
  }

  public void release(long bytes) {
    memory.release(bytes);
  }

  public long getReservedBytes() {
    return memory.getReservedBytes();
  }

  /** Returns the size of the memory pool, which the cache shares with queries. */
  public long getCapacityBytes() {
    return pool.getCapacityBytes();
  }

  /** Returns whether {@code bytes} fit without displacing anything that is in use. */
  public boolean hasFreeBytes(long bytes) {
    if (!pool.hasSpareBytes(bytes)) {
      release(evictIdleItems());
    }
    return pool.hasSpareBytes(bytes);
  }

  public boolean isFull() {
    return !pool.hasSpareBytes(0);
  }

  /**
   * Returns the share of the pool that would be in use with another {@code bytes}, at the recent
   * peak of the queries.
   */
  public double getUsedShare(long bytes) {
    return (double) (pool.computeDemandedBytes() + bytes) / pool.getCapacityBytes();
  }

  /**
   * Evicts file groups only if nothing else is left, and only those unused for {@code
   * minIdleNanos}. They free little, and all loads and copies in them fail.
   */
  private long evictBytes(long bytes, boolean includeProtected, long minIdleNanos) {
    long evictedBytes;
    synchronized (this) {
      double minValue = includeProtected ? admissionValue : 0;
      evictedBytes = admitItems(candidates, Integer.MAX_VALUE, bytes, minValue);
      evictedBytes +=
          admitItems(probationaryItems, Integer.MAX_VALUE, bytes - evictedBytes, minValue);
      if (includeProtected) {
        evictedBytes += evictProtected(bytes - evictedBytes, item -> !item.isEvictedLast());
        if (evictedBytes == 0) {
          long nanos = clock.getNanos();
          evictedBytes = evictProtected(bytes, item -> nanos - item.lastUseNanos >= minIdleNanos);
        }
      }
    }
    release(evictedBytes);
    return evictedBytes;
  }

  /**
   * Takes the first of {@code items} until {@code bytes} are evicted. Of a protected one, the parts
   * above {@code minValue} are admitted. A candidate that is not protected goes on probation.
   */
  @GuardedBy("this")
  private long admitItems(
      SequencedSet<CacheItem> items, int maxTurnCount, long bytes, double minValue) {
    long evictedBytes = 0;
    for (int turns = Math.min(maxTurnCount, items.size());
        turns > 0 && evictedBytes < bytes;
        turns--) {
      CacheItem item = items.removeFirst();
      long itemBytes = 0;
      if (item.isProtected && item.estimateValue() < minValue) {
        itemBytes = item.tryShrink(minValue);
      } else if (!item.isProtected
          && (items == probationaryItems || minValue > 0 || item.isPinned())) {
        itemBytes = item.tryEvict();
      }
      if (!item.isEvicted()) {
        (itemBytes < 0 ? items : getQueue(item)).add(item);
      }
      evictedBytes += Math.max(0, itemBytes);
    }
    return evictedBytes;
  }

  @GuardedBy("this")
  private void removeItem(CacheItem item) {
    candidates.remove(item);
    probationaryItems.remove(item);
    getProtectedItems(item).remove(item);
  }

  @GuardedBy("this")
  private SequencedSet<CacheItem> getQueue(CacheItem item) {
    return item.isProtected ? getProtectedItems(item) : probationaryItems;
  }

  @GuardedBy("this")
  private long evictProtected(long bytes, Predicate<CacheItem> filter) {
    long evictedBytes = 0;
    for (int pinnedCount = 0;
        evictedBytes < bytes && pinnedCount < Math.max(bulkItems.size(), smallItems.size()); ) {
      CacheItem victim = sampleVictim(filter);
      long itemBytes = victim == null ? -1 : victim.tryShrink(victim.estimateValue());
      if (victim == null || itemBytes < 0) {
        pinnedCount += SAMPLE_SIZE;
      } else {
        if (victim.isEvicted()) {
          getProtectedItems(victim).remove(victim);
        }
        evictedBytes += itemBytes;
        pinnedCount = 0;
      }
    }
    return evictedBytes;
  }

  /** Moves the next protected items to the tail, and returns the least valuable unpinned one. */
  @GuardedBy("this")
  private @Nullable CacheItem sampleVictim(Predicate<CacheItem> filter) {
    CacheItem victim = null;
    double victimValue = 0;
    for (SequencedSet<CacheItem> items : List.of(bulkItems, smallItems)) {
      for (int count = Math.min(SAMPLE_SIZE, items.size()); count > 0; count--) {
        CacheItem item = items.getFirst();
        items.addLast(item);
        double value = item.estimateValue();
        if ((victim == null || value < victimValue) && item.isEvictable() && filter.test(item)) {
          victim = item;
          victimValue = value;
        }
      }
    }
    if (victim != null && victim.isBulkData()) {
      admissionValue += SAMPLE_WEIGHT * (victimValue - admissionValue);
    }
    return victim;
  }

  @GuardedBy("this")
  private SequencedSet<CacheItem> getProtectedItems(CacheItem item) {
    return item.isBulkData() ? bulkItems : smallItems;
  }

  private synchronized long evictIdleItems() {
    long nanos = clock.getNanos();
    if (nanos - lastSweepNanos < IDLE_SWEEP_INTERVAL_NANOS) {
      return 0;
    }
    lastSweepNanos = nanos;
    return evictIdleItems(probationaryItems, nanos)
        + evictIdleItems(bulkItems, nanos)
        + evictIdleItems(smallItems, nanos);
  }

  private static long evictIdleItems(Set<CacheItem> items, long nanos) {
    long evictedBytes = 0;
    for (Iterator<CacheItem> remaining = items.iterator(); remaining.hasNext(); ) {
      CacheItem item = remaining.next();
      boolean isIdle =
          nanos - item.lastUseNanos
              > (item.isProtected ? PROTECTED_IDLE_NANOS : PROBATIONARY_IDLE_NANOS);
      long itemBytes = isIdle ? item.tryEvict() : -1;
      if (itemBytes >= 0) {
        remaining.remove();
        evictedBytes += itemBytes;
      }
    }
    return evictedBytes;
  }
}
