package io.sluice.storage.segmentstore.page;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * A decoded page in memory. Thread-safe; pins take no lock.
 *
 * <p>A page is evicted only while nobody has it pinned, and cannot be pinned afterwards. A reader
 * may keep an unpinned page, to save the next lookup: an evicted one retains only its key.
 */
public final class Page<T> {
  private static final int EVICTED = -1;

  @SuppressWarnings("rawtypes")
  private static final AtomicIntegerFieldUpdater<Page> PIN_COUNT =
      AtomicIntegerFieldUpdater.newUpdater(Page.class, "pinCount");

  @SuppressWarnings("rawtypes")
  private static final AtomicLongFieldUpdater<Page> RESERVED_BYTES =
      AtomicLongFieldUpdater.newUpdater(Page.class, "reservedBytes");

  final Object key;
  private final MemoryTier tier;

  /** The loader holds the first pin. */
  private volatile int pinCount = 1;

  private volatile long reservedBytes;
  private @Nullable T value;
  private @Nullable PageDecoder<T> decoder;

  /** The pooled array that {@link #value} reads in place. */
  private byte @Nullable [] bytes;

  /** The recurring uses that {@link MemoryTier} has yet to count. A race only loses one. */
  int newUseCount;

  /**
   * The uses, which lose weight with their age, at {@link #frequencyNanos}. Guarded by the tier.
   */
  float frequency;

  long frequencyNanos;

  Page(
      MemoryTier tier,
      Object key,
      T value,
      @Nullable PageDecoder<T> decoder,
      byte @Nullable [] bytes,
      long reservedBytes) {
    this.tier = tier;
    this.key = key;
    this.value = value;
    this.decoder = decoder;
    this.bytes = bytes;
    this.reservedBytes = reservedBytes;
  }

  /** Prevents eviction until {@link #releasePin}. Returns false if the page has been evicted. */
  public boolean tryPin(PageAccess access) {
    int count;
    do {
      count = pinCount;
      if (count == EVICTED) {
        return false;
      }
    } while (!PIN_COUNT.compareAndSet(this, count, count + 1));
    if (access == PageAccess.RECURRING) {
      newUseCount++;
    }
    return true;
  }

  /** Adds a pin to a page that the caller has pinned already. */
  public void addPin() {
    PIN_COUNT.incrementAndGet(this);
  }

  public void releasePin() {
    if (PIN_COUNT.getAndUpdate(this, count -> count > 0 ? count - 1 : count) <= 0) {
      throw new IllegalStateException("page has no pin to release: key=" + key);
    }
  }

  /** Returns the decoded page. It may be used only while the caller has a pin. */
  public T getValue() {
    return requireNonNull(value, "the page has been evicted");
  }

  /**
   * Reserves {@code addedBytes} for a value that grows while the caller has it pinned. Returns
   * false if no eviction frees them.
   */
  public boolean tryGrow(long addedBytes) {
    if (!tier.tryReserve(addedBytes)) {
      return false;
    }
    RESERVED_BYTES.addAndGet(this, addedBytes);
    return true;
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  boolean isPinned() {
    return pinCount > 0;
  }

  boolean isEvicted() {
    return pinCount == EVICTED;
  }

  /** Makes later pins fail, unless the page has one. {@link #detachContent} must follow. */
  boolean tryEvict() {
    return PIN_COUNT.compareAndSet(this, 0, EVICTED);
  }

  /** Drops the value of an evicted page, and returns the array that it has read, if any. */
  byte @Nullable [] detachContent() {
    byte[] detachedBytes = bytes;
    if (decoder != null) {
      decoder.detachValue(getValue());
    }
    value = null;
    decoder = null;
    bytes = null;
    return detachedBytes;
  }
}
