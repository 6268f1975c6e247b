package io.sluice.runtime.memory;

import java.util.concurrent.atomic.AtomicLong;

/** The reservation of one cache. Thread-safe. */
public final class CacheMemory {
  private final MemoryPool pool;
  private final AtomicLong reservedBytes = new AtomicLong();

  CacheMemory(MemoryPool pool) {
    this.pool = pool;
  }

  /** Reserves {@code bytes} of free memory. After a refusal the cache may evict and try again. */
  public boolean tryReserve(long bytes) {
    if (!pool.tryReserveCache(bytes)) {
      return false;
    }
    reservedBytes.addAndGet(bytes);
    return true;
  }

  /**
   * Evicts about {@code bytes}, first from the caches registered first. Returns whether any were.
   */
  public boolean evictCaches(long bytes) {
    return pool.evictCaches(bytes, true);
  }

  public void release(long bytes) {
    reservedBytes.addAndGet(-bytes);
    pool.releaseCache(bytes);
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Takes over {@code bytes} that the pool already counts as cache. */
  void addReservedBytes(long bytes) {
    reservedBytes.addAndGet(bytes);
  }
}
