package io.sluice.cluster.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.memory.MemoryPool;

/**
 * Bounds the results that a coordinator holds back beyond their windows. It only counts their
 * bytes, which each result reserves itself. Thread-safe.
 *
 * <p>A result may hold as much as remains free, so small ones still fit beside large ones whose
 * clients do not read.
 */
final class HoldBackBudget {
  private static final int POOL_DIVISOR = 16;
  private static final long MAX_RESULT_BYTES = 16 << 20;

  /** On a node with both roles, the pool above this share is for what attempts require. */
  private static final double MAX_POOL_SHARE = 0.92;

  private final MemoryPool pool;

  @GuardedBy("this")
  private long freeBytes;

  HoldBackBudget(MemoryPool pool) {
    this.pool = pool;
    this.freeBytes = pool.getCapacityBytes() / POOL_DIVISOR;
  }

  /** Returns whether a result's charge was raised from {@code chargedBytes} to {@code bytes}. */
  boolean tryRaiseCharge(long chargedBytes, long bytes) {
    if (bytes > MAX_RESULT_BYTES
        || pool.getQueryBytes() > MAX_POOL_SHARE * (double) pool.getCapacityBytes()) {
      return false;
    }
    synchronized (this) {
      long remainingBytes = freeBytes + chargedBytes - bytes;
      if (bytes > remainingBytes) {
        return false;
      }
      freeBytes = remainingBytes;
      return true;
    }
  }

  synchronized void releaseBytes(long bytes) {
    freeBytes += bytes;
  }
}
