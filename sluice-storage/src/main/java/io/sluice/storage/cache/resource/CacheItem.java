package io.sluice.storage.cache.resource;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Something that holds cache memory. An item is evicted only while nobody has it pinned, and cannot
 * be pinned afterwards, so memory that a scan references is always accounted for.
 */
public abstract class CacheItem {
  private static final int EVICTED = -1;
  private static final int SHRINKING = -2;

  /** Apart from its bytes, a miss costs as much as reading this many. */
  public static final double FIXED_MISS_BYTES = 32 * 1024;

  /** The creator holds the first pin. */
  private final AtomicInteger pinCount = new AtomicInteger(1);

  /** Changed only while the item is pinned. */
  private final AtomicLong reservedBytes = new AtomicLong();

  // Hints for eviction. A stale read only changes which item is evicted.
  public boolean isProtected;
  public long lastUseNanos;

  /** Returns the cost of a miss of {@code byteCount} bytes, for each of them. */
  public static double estimateMissCost(long byteCount) {
    return 1 + FIXED_MISS_BYTES / byteCount;
  }

  /** Prevents eviction until {@link #releasePin}. Returns false if the item has been evicted. */
  public final boolean tryPin() {
    int count;
    while ((count = pinCount.getAndUpdate(known -> known < 0 ? known : known + 1)) == SHRINKING) {
      Thread.onSpinWait();
    }
    return count != EVICTED;
  }

  /** Adds a pin to an item that the caller has pinned already. */
  public final void addPin() {
    pinCount.incrementAndGet();
  }

  public final void releasePin() {
    pinCount.decrementAndGet();
  }

  final boolean isPinned() {
    return pinCount.get() > 0;
  }

  /** Returns whether memory pressure may choose the item now. */
  public boolean isEvictable() {
    return !isPinned();
  }

  public final long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Takes over {@code bytes} that are already reserved. */
  public final void addReservedBytes(long bytes) {
    reservedBytes.addAndGet(bytes);
  }

  /** Evicts the item and returns the bytes to release, or -1 if it is pinned or already evicted. */
  public final long tryEvict() {
    return pinCount.compareAndSet(0, EVICTED) ? detachItem() + reservedBytes.get() : -1;
  }

  /** Returns whether the item is a segment of a large group. Those have most of the bytes. */
  public boolean isBulkData() {
    return false;
  }

  /** Returns whether the item is evicted only when no other is left. */
  public boolean isEvictedLast() {
    return false;
  }

  public final boolean isEvicted() {
    return pinCount.get() == EVICTED;
  }

  /**
   * Like {@link #tryEvict}, but keeps the parts of the item whose value exceeds {@code maxValue}.
   */
  final long tryShrink(double maxValue) {
    if (!pinCount.compareAndSet(0, SHRINKING)) {
      return -1;
    }
    long droppedBytes;
    try {
      droppedBytes = dropParts(maxValue);
    } finally {
      pinCount.set(0);
    }
    return droppedBytes >= 0 ? droppedBytes : tryEvict();
  }

  /** Returns the cost of the misses that one byte of the item's least valuable part saves. */
  public double estimateValue() {
    return Double.MAX_VALUE;
  }

  /**
   * Drops the parts whose value is at most {@code maxValue}, and returns the bytes to release.
   * Returns -1 instead if no part would remain. Nobody has a pin.
   */
  public long dropParts(double maxValue) {
    return -1;
  }

  /** Removes the evicted item from its owner, and returns the bytes of items evicted with it. */
  public abstract long detachItem();
}
