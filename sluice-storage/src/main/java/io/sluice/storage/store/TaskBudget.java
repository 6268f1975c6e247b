package io.sluice.storage.store;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;

/** The memory of one task, which displaces cache entries. Thread-safe. */
public final class TaskBudget implements MemoryBudget, AutoCloseable {
  /** The pool's lock is taken once for this many bytes. */
  private static final long STEP_BYTES = 1 << 20;

  private final PinnedMemory memory;
  private long grantedBytes;
  private long usedBytes;

  public TaskBudget(MemoryPool pool) {
    this.memory = new PinnedMemory(pool);
  }

  @Override
  public synchronized void reserve(long bytes) {
    if (usedBytes + bytes > grantedBytes && !tryResize(usedBytes + bytes + STEP_BYTES)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "no memory to encode columns: requested_bytes=%d, reserved_bytes=%d, limit_bytes=%d"
              .formatted(bytes, usedBytes, memory.getLimitBytes()));
    }
    usedBytes += bytes;
  }

  /** Keeps the grant, since the next piece needs as much, and the cache would only refill it. */
  @Override
  public synchronized void release(long bytes) {
    usedBytes -= bytes;
  }

  @Override
  public synchronized void close() {
    tryResize(0);
  }

  private boolean tryResize(long bytes) {
    boolean isResized = memory.tryResize(bytes);
    grantedBytes = isResized ? bytes : grantedBytes;
    return isResized;
  }
}
