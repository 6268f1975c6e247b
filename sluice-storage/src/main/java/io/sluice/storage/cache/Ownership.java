package io.sluice.storage.cache;

import io.sluice.storage.source.TenantBuckets;
import java.util.BitSet;

/** The tenant buckets that a worker loads ahead of their queries. Thread-safe. */
final class Ownership {
  /** Tenants of which the worker is the second owner only fill this share of the pool. */
  private static final double STANDBY_MEMORY_LIMIT = 0.6;

  private final EvictionQueue queue;
  private volatile BitSet ownedBuckets = TenantBuckets.selectAllBuckets();
  private volatile BitSet standbyBuckets = new BitSet();

  Ownership(EvictionQueue queue) {
    this.queue = queue;
  }

  /**
   * Takes over both sets, which nobody may modify afterwards. Returns whether they have changed.
   */
  boolean setBuckets(BitSet owned, BitSet standby) {
    boolean hasChanged = !owned.equals(ownedBuckets) || !standby.equals(standbyBuckets);
    ownedBuckets = owned;
    standbyBuckets = standby;
    return hasChanged;
  }

  BitSet getOwnedBuckets() {
    return ownedBuckets;
  }

  BitSet getStandbyBuckets() {
    return standbyBuckets;
  }

  boolean hasStandbyRoom(long bytes) {
    return queue.getUsedShare(bytes) <= STANDBY_MEMORY_LIMIT;
  }

  /**
   * Returns a new set of the buckets whose new rows of {@code table} this worker keeps. Standby
   * buckets are among them even when memory is short, since many small files are slow to load
   * later.
   *
   * @param includesWideScans whether to add the buckets that scans of all tenants have read here.
   *     Those change with the workers, and are soon a large share of all
   */
  BitSet listActiveBuckets(CachedTable table, boolean includesWideScans) {
    BitSet buckets = table.listUsedBuckets(includesWideScans);
    if (table.getDefinition().getLayout().tenantColumnIndex() >= 0) {
      buckets.or(ownedBuckets);
      buckets.or(standbyBuckets);
    }
    return buckets;
  }
}
