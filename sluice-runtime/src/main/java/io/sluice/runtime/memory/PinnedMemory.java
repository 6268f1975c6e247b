package io.sluice.runtime.memory;

/**
 * A reservation for data that a node can neither evict nor spill, such as its catalog. It displaces
 * cache entries. Not thread-safe.
 */
public final class PinnedMemory {
  private final MemoryPool pool;
  private long reservedBytes;

  public PinnedMemory(MemoryPool pool) {
    this.pool = pool;
  }

  /** Changes the reservation to {@code bytes}, or returns false. Shrinking always succeeds. */
  public boolean tryResize(long bytes) {
    return tryResize(bytes, 0);
  }

  /** Also refuses growth that leaves less than {@code headroomBytes} for other pinned data. */
  public boolean tryResize(long bytes, long headroomBytes) {
    if (!pool.tryResizePinned(bytes - reservedBytes, headroomBytes)) {
      return false;
    }
    reservedBytes = bytes;
    return true;
  }

  /** Returns the most that all pinned reservations of the pool may hold. */
  public long getLimitBytes() {
    return pool.getPinnedLimitBytes();
  }
}
