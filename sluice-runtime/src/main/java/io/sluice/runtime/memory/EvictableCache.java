package io.sluice.runtime.memory;

/** A cache that gives memory back to the pool on request. */
@FunctionalInterface
public interface EvictableCache {
  /**
   * Evicts about {@code bytes} and releases them through the cache's {@link CacheMemory}. Called on
   * any thread, concurrently, without the pool's lock; must not block on I/O.
   *
   * @param includeProtected whether the working set of light queries may be evicted too
   * @return the number of bytes released, 0 if nothing could be evicted
   */
  long evictBytes(long bytes, boolean includeProtected);
}
