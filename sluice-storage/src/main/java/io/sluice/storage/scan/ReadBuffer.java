package io.sluice.storage.scan;

import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.runtime.memory.PagePool;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The memory into which one run of a task reads stored rows. It is freed with the last of its runs.
 */
final class ReadBuffer {
  /**
   * Reading this many bytes takes far longer than scheduling a task, and they fit in a core's
   * cache.
   */
  static final int TARGET_BYTES = 1 << 20;

  private final MemoryGrant grant;
  private final int capacityBytes;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private long pinnedBytes;

  /**
   * Takes over {@code grant}. The caller fills the buffer, and then calls {@link #finishFilling}.
   */
  ReadBuffer(MemoryGrant grant, int capacityBytes) {
    this.grant = grant;
    this.capacityBytes = capacityBytes;
  }

  static int chooseSize(long maxBytes) {
    return Integer.highestOneBit(Math.clamp(maxBytes, PagePool.PAGE_BYTES, TARGET_BYTES));
  }

  MemoryGrant getGrant() {
    return grant;
  }

  long getUsedBytes() {
    return grant.getUsedBytes() + pinnedBytes;
  }

  /** Counts cached columns that its runs pin toward the size, so that reading ahead pins few. */
  void addPinnedBytes(long bytes) {
    pinnedBytes += bytes;
  }

  long countFreeBytes() {
    return capacityBytes - getUsedBytes();
  }

  /** A window in less than half of the buffer would take small reads. */
  boolean hasRoom() {
    return countFreeBytes() > capacityBytes / 2;
  }

  void addReference() {
    referenceCount.incrementAndGet();
  }

  void finishFilling() {
    releaseReference();
  }

  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      grant.close();
    }
  }
}
