package io.sluice.storage.scan;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.MemoryBudget;

/**
 * One stream's part of its scan's budget. It measures what a chunk needs, so that a stream that has
 * freed its buffers can reserve all of them before it continues. Used by one thread at a time.
 */
final class StreamBudget implements MemoryBudget {
  private final SharedBudget parent;
  private long usedBytes;

  /** Reserved in {@link #parent} and not used. Zero after {@link #releaseSpareBytes}. */
  private long spareBytes;

  /** The most that the last chunk has used or requested. */
  private long peakBytes;

  private boolean hasStarted;
  private boolean isRefused;

  StreamBudget(SharedBudget parent) {
    this.parent = parent;
  }

  @Override
  public void reserve(long bytes) {
    peakBytes = Math.max(peakBytes, usedBytes + bytes);
    if (hasStarted) {
      reserveSpareBytes(bytes);
      spareBytes -= bytes;
    } else {
      // Only a chunk is repeated after a refusal.
      parent.reserve(bytes);
    }
    usedBytes += bytes;
  }

  @Override
  public void release(long bytes) {
    usedBytes -= bytes;
    spareBytes += bytes;
  }

  /** Makes sure that reservations of {@code bytes} in all succeed, or throws SQLSTATE 53200. */
  void reserveSpareBytes(long bytes) {
    if (bytes > spareBytes) {
      try {
        parent.reserveOutsideSpillMargin(bytes - spareBytes);
      } catch (QueryException failure) {
        isRefused = failure.getSqlState() == SqlState.OUT_OF_MEMORY;
        throw failure;
      }
      spareBytes = bytes;
    }
  }

  void releaseSpareBytes() {
    parent.release(spareBytes);
    spareBytes = 0;
  }

  /** Reserves {@code bytes} that outlive the stream, and returns the action that releases them. */
  Runnable reserveOutput(long bytes) {
    reserve(bytes);
    usedBytes -= bytes;
    MemoryBudget owner = parent;
    return () -> owner.release(bytes);
  }

  void startChunk() {
    peakBytes = usedBytes;
    hasStarted = true;
    isRefused = false;
  }

  /** Returns whether a reservation has been refused since {@link #startChunk}. */
  boolean isRefused() {
    return isRefused;
  }

  boolean hasStarted() {
    return hasStarted;
  }

  long getPeakBytes() {
    return peakBytes;
  }

  /** Returns what the last chunk needed beyond the present reservation. */
  long computeMissingBytes() {
    return Math.max(0, peakBytes - usedBytes);
  }
}
