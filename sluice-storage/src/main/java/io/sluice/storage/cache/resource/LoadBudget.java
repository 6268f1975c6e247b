package io.sluice.storage.cache.resource;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.storage.store.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The cache memory of one load. What the load does not hand to cache items returns on close.
 * Thread-safe.
 */
public final class LoadBudget implements MemoryBudget, AutoCloseable {
  /** Memory is taken from the pool in steps of this size, so that small buffers take no lock. */
  private static final long STEP_BYTES = 256 * 1024;

  private final EvictionQueue queue;
  private final boolean mayEvict;
  private final long limitBytes;
  private @Nullable MemoryGrant queryGrant;
  private long grantedBytes;
  private long usedBytes;

  /** Creates a budget of at most one part in {@code capacityDivisor} of the pool. */
  public LoadBudget(EvictionQueue queue, boolean mayEvict, int capacityDivisor) {
    this.limitBytes = queue.getCapacityBytes() / capacityDivisor;
    this.queue = queue;
    this.mayEvict = mayEvict;
  }

  /**
   * Creates a budget that moves from {@code queryGrant} to the cache what eviction does not free.
   */
  public LoadBudget(EvictionQueue queue, MemoryGrant queryGrant) {
    this(queue, true, 1);
    this.queryGrant = queryGrant;
  }

  /** Returns whether {@code failure} is a budget's refusal, after which a scan streams instead. */
  public static boolean isRefusal(QueryException failure) {
    return failure.getSqlState() == SqlState.OUT_OF_MEMORY
        || failure.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED;
  }

  @Override
  public synchronized void reserve(long bytes) {
    if (usedBytes + bytes > grantedBytes) {
      long missingBytes = Math.max(STEP_BYTES, usedBytes + bytes - grantedBytes);
      if (queryGrant != null) {
        queue.reserveOrTransfer(missingBytes, queryGrant);
      } else if (usedBytes + bytes > limitBytes) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED, "a load exceeds limit_bytes=" + limitBytes);
      } else if (!queue.tryReserve(missingBytes, mayEvict)) {
        throw new QueryException(
            SqlState.OUT_OF_MEMORY, "segment cache cannot reserve byte_count=" + missingBytes);
      }
      grantedBytes += missingBytes;
    }
    usedBytes += bytes;
  }

  @Override
  public synchronized void release(long bytes) {
    usedBytes -= bytes;
  }

  /** Reserves {@code bytes} for the pinned {@code item}, which keeps them until it is evicted. */
  public void reserveForItem(long bytes, CacheItem item) {
    reserve(bytes);
    detachBytes(bytes);
    item.addReservedBytes(bytes);
  }

  /** Leaves it to the caller to release {@code bytes} of this budget's reservation. */
  public synchronized void detachBytes(long bytes) {
    usedBytes -= bytes;
    grantedBytes -= bytes;
  }

  @Override
  public synchronized void close() {
    if (grantedBytes != 0) {
      queue.release(grantedBytes);
    }
  }
}
