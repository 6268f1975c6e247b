package io.sluice.storage.store;

/**
 * A part of a budget that is released as a whole when the buffers of one step are dropped.
 * Thread-safe if its parent is.
 */
public final class ScopedBudget implements MemoryBudget, AutoCloseable {
  private final MemoryBudget parent;
  private long reservedBytes;

  public ScopedBudget(MemoryBudget parent) {
    this.parent = parent;
  }

  @Override
  public synchronized void reserve(long bytes) {
    parent.reserve(bytes);
    reservedBytes += bytes;
  }

  @Override
  public synchronized void release(long bytes) {
    parent.release(bytes);
    reservedBytes -= bytes;
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Grows the reservation to at least {@code bytes}. */
  public synchronized void reserveAtLeast(long bytes) {
    if (bytes > reservedBytes) {
      reserve(bytes - reservedBytes);
    }
  }

  /**
   * Reserves a vector that has grown to {@code byteCount} from {@code initialBytes}, which another
   * budget has allocated and may keep for reuse. Half as much again covers the previous array.
   */
  public void reserveGrownVector(long byteCount, long initialBytes) {
    if (byteCount > initialBytes) {
      reserveAtLeast(Math.max(byteCount, byteCount * 3 / 2 - initialBytes));
    }
  }

  /** Releases every byte. The budget remains usable. */
  @Override
  public synchronized void close() {
    release(reservedBytes);
  }
}
