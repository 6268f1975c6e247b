package io.sluice.storage.segmentstore.page;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * A decoded page in memory. Thread-safe and lock-free.
 *
 * <p>A page is evicted only while nobody has it pinned, and cannot be pinned afterwards. A reader
 * may keep an unpinned page, to save the next lookup: an evicted one retains nothing.
 */
public final class Page<T> {
  private static final int EVICTED = -1;

  /** The loader holds the first pin. */
  private final AtomicInteger pinCount = new AtomicInteger(1);

  private final T value;

  Page(T value) {
    this.value = value;
  }

  /** Prevents eviction until {@link #releasePin}. Returns false if the page has been evicted. */
  public boolean tryPin(PageAccess access) {
    return pinCount.getAndUpdate(count -> count == EVICTED ? count : count + 1) != EVICTED;
  }

  /** Adds a pin to a page that the caller has pinned already. */
  public void addPin() {
    pinCount.incrementAndGet();
  }

  public void releasePin() {
    pinCount.decrementAndGet();
  }

  /** Returns the decoded page. It may be used only while the caller has a pin. */
  public T getValue() {
    return value;
  }
}
