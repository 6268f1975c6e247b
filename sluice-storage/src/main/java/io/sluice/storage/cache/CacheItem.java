package io.sluice.storage.cache;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/**
 * Something that holds cache memory. An item is evicted only while nobody has it pinned, and cannot
 * be pinned afterwards, so memory that a scan references is always accounted for.
 */
abstract sealed class CacheItem permits Segment, CachedSet, SharedDictionary, CachedPart {
  private static final int EVICTED = -1;

  /** The creator holds the first pin. */
  private final AtomicInteger pinCount = new AtomicInteger(1);

  /** Changed only while the item is pinned. */
  private final AtomicLong reservedBytes = new AtomicLong();

  // Hints for eviction. A stale read only changes which item is evicted.
  boolean isProtected;
  boolean isReferenced;
  long lastUseNanos;

  /** Prevents eviction until {@link #releasePin}. Returns false if the item has been evicted. */
  public final boolean tryPin() {
    return pinCount.getAndUpdate(count -> count == EVICTED ? count : count + 1) != EVICTED;
  }

  /** Adds a pin to an item that the caller has pinned already. */
  public final void addPin() {
    pinCount.incrementAndGet();
  }

  public final void releasePin() {
    pinCount.decrementAndGet();
  }

  /** Records a use at {@code nanos}. */
  public final void recordUse(long nanos, boolean isSelective) {
    lastUseNanos = nanos;
    isReferenced = true;
    isProtected |= isSelective;
  }

  /** Takes over {@code bytes} that are already reserved. */
  final void addReservedBytes(long bytes) {
    reservedBytes.addAndGet(bytes);
  }

  /** Evicts the item and returns its reserved bytes, or -1 if it is pinned. */
  final long tryEvict() {
    if (!pinCount.compareAndSet(0, EVICTED)) {
      return -1;
    }
    removeFromOwner();
    return reservedBytes.get();
  }

  /** Returns whether the item is of no use once the source sets in {@code setIds} are gone. */
  abstract boolean isObsolete(LongPredicate setIds);

  abstract void removeFromOwner();
}
