package io.sluice.storage.cache.group;

import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TenantBuckets;
import java.util.BitSet;
import java.util.stream.Stream;

/** The tenant buckets and shards that a worker loads ahead of their queries. Thread-safe. */
public final class Ownership {
  /** Tenants of which the worker is the second owner only fill this share of the pool. */
  private static final double STANDBY_MEMORY_LIMIT = 0.6;

  private final EvictionQueue queue;
  private volatile OwnedRows rows = new OwnedRows(TenantBuckets.selectAllBuckets(), new BitSet());

  public Ownership(EvictionQueue queue) {
    this.queue = queue;
  }

  /** Returns whether {@code ownedRows} differ from the previous ones. */
  public boolean setRows(OwnedRows ownedRows) {
    boolean hasChanged = !ownedRows.equals(rows);
    rows = ownedRows;
    return hasChanged;
  }

  public OwnedRows getRows() {
    return rows;
  }

  public boolean hasRows() {
    OwnedRows.Units units = rows.first();
    return !units.buckets().isEmpty() || !units.shards().isEmpty();
  }

  /** Returns a new set of the buckets of {@code table} that this worker owns, first or second. */
  public BitSet listBuckets(TableDefinition table, boolean isStandby) {
    OwnedRows current = rows;
    OwnedRows.Units units = isStandby ? current.second() : current.first();
    BitSet buckets = new BitSet();
    if (table.getLayout().findShard() instanceof Shard shard) {
      buckets.set(shard.getBucket(), units.shards().contains(shard));
    } else if (table.getLayout().tenantColumnIndex() >= 0) {
      buckets.or(units.buckets());
      if (current.shardKeys().findKeyIndex(table) < 0) {
        units.shards().forEach(shard -> buckets.set(shard.getBucket()));
      }
    }
    return buckets;
  }

  /** Like {@link #listBuckets} for the undivided {@code table}, with the buckets of its shards. */
  public BitSet listUnitBuckets(TableDefinition table, boolean isStandby) {
    OwnedRows.Units units = isStandby ? rows.second() : rows.first();
    return table.getLayout().tenantColumnIndex() >= 0 ? units.listAllBuckets() : new BitSet();
  }

  /** Returns the shards of the undivided {@code table} that this worker owns, first or second. */
  Stream<ShardFilter> listShards(TableDefinition table) {
    OwnedRows current = rows;
    int keyIndex = current.shardKeys().findKeyIndex(table);
    return keyIndex < 0
        ? Stream.empty()
        : Stream.concat(current.first().shards().stream(), current.second().shards().stream())
            .map(shard -> new ShardFilter(shard, keyIndex));
  }

  public boolean hasStandbyRoom(long bytes) {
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
  public BitSet listActiveBuckets(CachedTable table, boolean includesWideScans) {
    BitSet buckets = table.listUsedBuckets(includesWideScans);
    buckets.or(listBuckets(table.getDefinition(), false));
    buckets.or(listBuckets(table.getDefinition(), true));
    return buckets;
  }
}
