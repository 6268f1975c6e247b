package io.sluice.storage.cache.fill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.cache.group.Ownership;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.OwnedRows;
import java.time.Duration;
import java.util.BitSet;
import java.util.Set;

/**
 * Deletes the stored segments of the units that a worker no longer owns. The fill displaces no
 * records, so those would keep it from storing the new units. Thread-safe.
 */
final class ReleasedUnits {
  /** Their new owners copy them meanwhile, and a unit may also return. */
  private static final Duration RETENTION_TIME = Duration.ofMinutes(10);

  private final CacheResources resources;
  private final Ownership ownership;
  private final Preloader preloader;

  /** All units that the worker has owned since the pending deletion was scheduled. */
  @GuardedBy("this")
  private OwnedRows.Units keptUnits = OwnedRows.Units.createEmpty();

  @GuardedBy("this")
  private boolean isPending;

  ReleasedUnits(CacheResources resources, Ownership ownership, Preloader preloader) {
    this.resources = resources;
    this.ownership = ownership;
    this.preloader = preloader;
  }

  /** Follows a change of the owned units, also the first, which an earlier process has preceded. */
  synchronized void scheduleDeletion() {
    keptUnits = keptUnits.uniteUnits(ownership.getRows().listAllUnits());
    if (!isPending && resources.diskTier() instanceof DiskTier diskTier) {
      isPending = true;
      resources.timer().scheduleAction(RETENTION_TIME.toNanos(), () -> deleteUnits(diskTier));
    }
  }

  private void deleteUnits(DiskTier diskTier) {
    OwnedRows.Units kept = takeKeptUnits();
    // A worker without units is starting, draining or cut off, and will want the same ones again.
    if (kept.countUnits() == 0) {
      return;
    }
    BitSet buckets = kept.listAllBuckets();
    Set<Long> placementKeys = kept.listPlacementKeys();
    if (diskTier.tryRemoveRecords(key -> isReleased(key, buckets, placementKeys))) {
      preloader.repeatPasses(ownership.getRows().listAllUnits().listAllBuckets());
    }
  }

  private synchronized OwnedRows.Units takeKeptUnits() {
    OwnedRows.Units kept = keptUnits;
    keptUnits = OwnedRows.Units.createEmpty();
    isPending = false;
    if (!ownership.getRows().listAllUnits().containsUnits(kept)) {
      scheduleDeletion();
    }
    return kept;
  }

  private boolean isReleased(RecordKey key, BitSet buckets, Set<Long> placementKeys) {
    SegmentKey segment = key.findSegmentKey();
    if (segment == null || segment instanceof SegmentKey.Whole) {
      return false;
    }
    return resources.storedGroups().findShardKey(key.groupId()) instanceof Long shardKey
        ? !placementKeys.contains(shardKey)
        : !buckets.get(segment.getBucket());
  }
}
