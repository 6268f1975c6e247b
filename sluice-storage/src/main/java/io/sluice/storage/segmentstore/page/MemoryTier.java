package io.sluice.storage.segmentstore.page;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.CacheMemory;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.store.ArrayPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pages in memory, their reservations, and the order of their eviction. Thread-safe; a hit
 * takes no lock.
 *
 * <p>Pages that only scans have used go first, oldest first. Of the others, the least valuable of a
 * random sample goes. A page's value is the frequency of its uses, times the cost of a miss for
 * each of its bytes. A table of recent victims gives a returning page its frequency back.
 *
 * <p>The arrays of evicted pages serve the next loads, so a cache that is smaller than its data
 * allocates almost nothing.
 */
final class MemoryTier {
  /** The page, its key and their entries in the map and a queue. */
  static final int PAGE_OVERHEAD_BYTES = 192;

  private static final int SAMPLE_SIZE = 16;

  /** Apart from its bytes, a miss costs as much as reading this many. */
  private static final double FIXED_MISS_BYTES = 32 << 10;

  private static final double MEAN_LIFETIME_NANOS = (double) TimeUnit.MINUTES.toNanos(5);

  /** Loads evict above this share of the pool, so that queries rarely have to. */
  private static final double MEMORY_LIMIT = 0.9;

  /** A smaller array costs the collector less than the rounding of its length would cost here. */
  private static final int MIN_POOLED_BYTES = 16 << 10;

  private static final int SIZES_PER_DOUBLING = 8;
  private static final int MAX_EXTRA_SIZE_COUNT = 2;
  private static final int POOL_BYTES_PER_VICTIM = 64 << 10;

  private final MemoryPool pool;
  private final CacheMemory memory;
  private final Clock clock;
  private final Map<Object, Page<?>> pages = new ConcurrentHashMap<>();
  private final ArrayPool<byte[]> arrays = new ArrayPool<>(byte[]::new);

  @GuardedBy("this")
  private final ArrayDeque<Page<?>> scannedPages = new ArrayDeque<>();

  @GuardedBy("this")
  private final List<Page<?>> recurringPages = new ArrayList<>();

  @GuardedBy("this")
  private final SplittableRandom random = new SplittableRandom(0);

  @GuardedBy("this")
  private final VictimHistory victims;

  /** The mean value of the recent victims among {@link #recurringPages}. */
  @GuardedBy("this")
  private double victimValue;

  @GuardedBy("this")
  private long victimNanos;

  MemoryTier(MemoryPool pool, Clock clock) {
    this.pool = pool;
    this.clock = clock;
    this.victims = new VictimHistory(pool.getCapacityBytes() / POOL_BYTES_PER_VICTIM);
    this.memory = pool.registerCache(this::evictBytes);
  }

  @SuppressWarnings("unchecked")
  <T> @Nullable Page<T> tryPinPage(Object key, PageAccess access) {
    Page<T> page = (Page<T>) pages.get(key);
    return page != null && page.tryPin(access) ? page : null;
  }

  /** Reserves and returns an array for a page of {@code length}, with any content. */
  byte[] acquireArray(int length) {
    int arrayLength = length + PageDecoder.PADDING_BYTES;
    if (arrayLength < MIN_POOLED_BYTES) {
      reserve(arrayLength);
      return new byte[arrayLength];
    }
    int step = Integer.highestOneBit(length) / SIZES_PER_DOUBLING;
    arrayLength = Math.ceilDiv(length, step) * step + PageDecoder.PADDING_BYTES;
    // The reservation comes first, since the pages that it evicts supply the array.
    int maxLength = arrayLength + MAX_EXTRA_SIZE_COUNT * step;
    reserve(maxLength);
    byte[] array = arrays.takeArray(arrayLength, maxLength);
    memory.release(maxLength - array.length);
    return array;
  }

  void releaseArray(byte[] array) {
    recycleArray(array);
    memory.release(array.length);
  }

  /**
   * Returns a new page with one pin.
   *
   * @param bytes from {@link #acquireArray}; the page takes it over, unless this throws
   */
  <T> Page<T> addPage(
      Object key,
      T value,
      long valueBytes,
      @Nullable PageDecoder<T> decoder,
      byte @Nullable [] bytes,
      PageAccess access) {
    long addedBytes = PAGE_OVERHEAD_BYTES + valueBytes;
    reserve(addedBytes);
    Page<T> page =
        new Page<>(
            this, key, value, decoder, bytes, addedBytes + (bytes == null ? 0 : bytes.length));
    page.newUseCount = access == PageAccess.RECURRING ? 1 : 0;
    pages.put(key, page);
    synchronized (this) {
      long keyHash = hashKey(key);
      page.frequencyNanos = clock.getNanos();
      page.frequency =
          (float)
              (victims.findFrequency(keyHash)
                  * computeDecay(page.frequencyNanos - victims.getFrequencyNanos(keyHash)));
      (access == PageAccess.RECURRING ? recurringPages : scannedPages).add(page);
    }
    return page;
  }

  boolean tryReserve(long bytes) {
    long excessBytes =
        pool.computeDemandedBytes()
            + bytes
            - (long) (MEMORY_LIMIT * (double) pool.getCapacityBytes());
    if (excessBytes > 0) {
      // Queries may need the excess only later, and then evict it themselves.
      memory.evictCaches(Math.min(excessBytes, 2 * bytes));
    }
    while (!memory.tryReserve(bytes)) {
      if (!memory.evictCaches(bytes)) {
        return memory.tryReserve(bytes);
      }
    }
    return true;
  }

  Iterable<Object> getKeys() {
    return pages.keySet();
  }

  long getReservedBytes() {
    return memory.getReservedBytes();
  }

  /** Returns the reads per second that a byte of the recent victims has saved. */
  synchronized double getMarginalReadRate() {
    return victimValue * computeDecay(clock.getNanos() - victimNanos) * 1e9 / MEAN_LIFETIME_NANOS;
  }

  /** Evicts the unpinned pages whose keys match, and returns whether no other did. */
  boolean evictPages(Predicate<Object> keyFilter) {
    List<Page<?>> matches =
        pages.values().stream().filter(page -> keyFilter.test(page.key)).toList();
    List<Page<?>> evicted = new ArrayList<>();
    synchronized (this) {
      matches.stream().filter(Page::tryEvict).forEach(evicted::add);
      if (!evicted.isEmpty()) {
        scannedPages.removeIf(Page::isEvicted);
        recurringPages.removeIf(Page::isEvicted);
      }
    }
    releasePages(evicted);
    return matches.stream().allMatch(Page::isEvicted);
  }

  private void reserve(long bytes) {
    if (!tryReserve(bytes)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "no memory for a page of byte_count=%d: pool_bytes=%d, query_bytes=%d, pinned_page_bytes=%d"
              .formatted(bytes, pool.getCapacityBytes(), pool.getQueryBytes(), getReservedBytes()));
    }
  }

  private long evictBytes(long bytes, boolean includeRecurring) {
    List<Page<?>> evicted = new ArrayList<>();
    synchronized (this) {
      long remainingBytes = evictScanned(bytes, evicted);
      if (includeRecurring) {
        evictRecurring(remainingBytes, evicted);
      }
    }
    return releasePages(evicted);
  }

  /** Returns the part of {@code bytes} that remains to be evicted. */
  @GuardedBy("this")
  private long evictScanned(long bytes, List<Page<?>> evicted) {
    long remainingBytes = bytes;
    for (int count = scannedPages.size(); count > 0 && remainingBytes > 0; count--) {
      Page<?> page = scannedPages.remove();
      if (page.newUseCount != 0) {
        recurringPages.add(page);
      } else if (page.tryEvict()) {
        evicted.add(page);
        remainingBytes -= page.getReservedBytes();
      } else {
        scannedPages.add(page);
      }
    }
    return remainingBytes;
  }

  @GuardedBy("this")
  private void evictRecurring(long bytes, List<Page<?>> evicted) {
    long nanos = clock.getNanos();
    long remainingBytes = bytes;
    while (remainingBytes > 0 && removeLeastValuable(nanos) instanceof Page<?> victim) {
      if (victim.tryEvict()) {
        victims.recordVictim(hashKey(victim.key), victim);
        victimValue *= computeDecay(nanos - victimNanos);
        victimValue += (estimateValue(victim, nanos) - victimValue) / SAMPLE_SIZE;
        victimNanos = nanos;
        evicted.add(victim);
        remainingBytes -= victim.getReservedBytes();
      } else {
        recurringPages.add(victim);
      }
    }
  }

  /** Removes the least valuable unpinned page of a sample, or any if the whole sample is pinned. */
  @GuardedBy("this")
  private @Nullable Page<?> removeLeastValuable(long nanos) {
    int pageCount = recurringPages.size();
    int victimIndex = -1;
    double minValue = Double.POSITIVE_INFINITY;
    int index = 0;
    for (int count = 0;
        pageCount > 0 && count < SAMPLE_SIZE + (victimIndex < 0 ? pageCount : 0);
        count++) {
      index = count < SAMPLE_SIZE ? random.nextInt(pageCount) : (index + 1) % pageCount;
      Page<?> page = recurringPages.get(index);
      double value = page.isPinned() ? Double.POSITIVE_INFINITY : estimateValue(page, nanos);
      if (value < minValue) {
        victimIndex = index;
        minValue = value;
      }
    }
    if (victimIndex < 0) {
      return null;
    }
    Collections.swap(recurringPages, victimIndex, pageCount - 1);
    return recurringPages.removeLast();
  }

  private static double estimateValue(Page<?> page, long nanos) {
    int useCount = page.newUseCount;
    page.newUseCount = 0;
    long elapsedNanos = nanos - page.frequencyNanos;
    // The new uses count as if they were spread evenly over the time since the last estimate.
    double useWeight = 1 / (1 + (double) elapsedNanos / MEAN_LIFETIME_NANOS);
    page.frequency =
        (float)
            (page.frequency * computeDecay(elapsedNanos)
                + (double) Integer.toUnsignedLong(useCount) * useWeight);
    page.frequencyNanos = nanos;
    return page.frequency * (1 + FIXED_MISS_BYTES / (double) page.getReservedBytes());
  }

  private static double computeDecay(long elapsedNanos) {
    return Math.exp((double) -Math.max(0, elapsedNanos) / MEAN_LIFETIME_NANOS);
  }

  private long releasePages(List<Page<?>> evicted) {
    long releasedBytes = 0;
    for (Page<?> page : evicted) {
      pages.remove(page.key, page);
      if (page.detachContent() instanceof byte[] array) {
        recycleArray(array);
      }
      releasedBytes += page.getReservedBytes();
    }
    if (releasedBytes > 0) {
      memory.release(releasedBytes);
    }
    return releasedBytes;
  }

  private void recycleArray(byte[] array) {
    if (array.length >= MIN_POOLED_BYTES) {
      arrays.releaseArray(array);
    }
  }

  private static long hashKey(Object key) {
    return VectorHasher.hashLong(key.hashCode());
  }
}
