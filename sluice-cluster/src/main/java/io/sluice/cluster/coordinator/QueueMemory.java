package io.sluice.cluster.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;

/**
 * Reserves the size of a coordinator's unfinished queries from the pool, in steps, so that most
 * queries take no lock. The first step is never returned. Thread-safe.
 */
final class QueueMemory {
  private static final int STEPS_PER_BUDGET = 16;

  private final long stepBytes;

  @GuardedBy("this")
  private final PinnedMemory memory;

  private volatile long reservedBytes;

  QueueMemory(MemoryPool pool, long budgetBytes) {
    this.stepBytes = Math.ceilDiv(budgetBytes, STEPS_PER_BUDGET);
    this.memory = new PinnedMemory(pool);
  }

  /** Makes the reservation cover {@code totalBytes}, or returns false if the pool is full. */
  boolean tryCoverBytes(long totalBytes) {
    long heldBytes = reservedBytes;
    return (totalBytes <= heldBytes && totalBytes >= heldBytes - 2 * stepBytes)
        || tryResize((totalBytes / stepBytes + 1) * stepBytes);
  }

  private synchronized boolean tryResize(long bytes) {
    boolean isResized = memory.tryResize(bytes);
    if (isResized) {
      reservedBytes = bytes;
    }
    return isResized;
  }
}
