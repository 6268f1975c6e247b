package io.sluice.storage.cache;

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
record CacheResources(
    EvictionQueue queue,
    @Nullable DiskTier diskTier,
    StoredGroups storedGroups,
    FooterCache footers,
    Clock clock,
    Timer timer) {
  /** Returns the bytes of stored segments and states. */
  long getDiskBytes() {
    return diskTier == null ? 0 : diskTier.getUsedBytes() + getStoredStateBytes();
  }

  long getStoredStateBytes() {
    return storedGroups.findStateStore() instanceof StateStore store ? store.getUsedBytes() : 0;
  }

  boolean hasDiskTier() {
    return diskTier != null;
  }

  boolean hasFreeDiskSpace() {
    return diskTier != null && diskTier.hasFreeSpace();
  }
}
