package io.sluice.storage.cache.resource;

import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.Timer;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.source.FooterCache;
import org.jspecify.annotations.Nullable;

/**
 * What all parts of a worker's cache share.
 *
 * @param diskTier null if there is none
 * @param timer runs its actions on the I/O executor, so they may block
 */
public record CacheResources(
    EvictionQueue queue,
    @Nullable DiskTier diskTier,
    StoredGroups storedGroups,
    FooterCache footers,
    Clock clock,
    Timer timer) {
  /** Returns the bytes of stored segments and states. */
  public long getDiskBytes() {
    return diskTier == null ? 0 : diskTier.getUsedBytes() + getStoredStateBytes();
  }

  public long getStoredStateBytes() {
    return storedGroups.findStateStore() instanceof StateStore store ? store.getUsedBytes() : 0;
  }

  public boolean hasDiskTier() {
    return diskTier != null;
  }

  public boolean hasFreeDiskSpace() {
    return diskTier != null && diskTier.hasFreeSpace();
  }
}
