package io.sluice.storage.store;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;
import java.time.Duration;

/** The memory of one task, which displaces cache entries. Thread-safe. */
public final class TaskBudget implements MemoryBudget, AutoCloseable {
  /** The pool's lock is taken once for this many bytes. */
  private static final long STEP_BYTES = 1 << 20;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);

  private final PinnedMemory memory;
  private final Duration timeout;
  private long grantedBytes;
  private long usedBytes;

  public TaskBudget(MemoryPool pool) {
    this(pool, Duration.ZERO);
  }

  /**
   * Creates a budget that waits up to {@code timeout} for queries to release memory. It keeps each
   * step that they release, so they cannot starve it.
   */
  public TaskBudget(MemoryPool pool, Duration timeout) {
    this.memory = new PinnedMemory(pool);
    this.timeout = timeout;
  }

  @Override
  public synchronized void reserve(long bytes) {
    if (usedBytes + bytes > grantedBytes
        && !tryResize(usedBytes + bytes + STEP_BYTES)
        && !awaitBytes(bytes)) {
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

  private synchronized boolean awaitBytes(long bytes) {
    long remainingCount = timeout.dividedBy(RETRY_INTERVAL);
    try {
      while (usedBytes + bytes > grantedBytes) {
        if (remainingCount == 0 || usedBytes + bytes > memory.getLimitBytes()) {
          return false;
        } else if (!tryResize(grantedBytes + STEP_BYTES)) {
          remainingCount--;
          wait(RETRY_INTERVAL.toMillis());
        }
      }
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private boolean tryResize(long bytes) {
    boolean isResized = memory.tryResize(bytes);
    grantedBytes = isResized ? bytes : grantedBytes;
    return isResized;
  }
}
