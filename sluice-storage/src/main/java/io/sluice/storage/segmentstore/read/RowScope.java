package io.sluice.storage.segmentstore.read;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Value;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.source.Shard;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table that a split takes from one partition of the store. A split's shard is
 * usually the partition itself.
 *
 * @param partition null if the rows are only in files
 * @param shard that of the split, or its whole bucket. Null for all buckets
 * @param tenant the only tenant, or null for all
 */
record RowScope(@Nullable PartitionId partition, @Nullable Shard shard, @Nullable Value tenant) {
  /** Returns the rows of {@code split} in all partitions. */
  static RowScope describeSplit(Split split) {
    Shard shard = split.findShard();
    if (shard == null && split.bucket() != Split.ALL_BUCKETS) {
      shard = new Shard.OtherTenants(split.bucket(), List.of());
    }
    return new RowScope(null, shard, split.tenant());
  }

  /** Returns the partitions of {@code map} that may have rows of the scope's shard. */
  List<PartitionId.Tenants> listPartitions(PartitionMap map, boolean hasKey) {
    Shard target = requireNonNull(shard);
    Value only = tenant == null && target instanceof Shard.KeyRange range ? range.tenant() : tenant;
    List<PartitionId.Tenants> partitions = new ArrayList<>(1);
    if (only == null || map.getRangeCount(only) == 0) {
      partitions.add(map.getBucketPartition(target.getBucket()));
    }
    for (Value separate :
        only != null
            ? List.of(only)
            : ((Shard.OtherTenants) map.getBucketPartition(target.getBucket()).shard())
                .excludedTenants()) {
      int count = target.containsTenant(separate) ? map.getRangeCount(separate) : 0;
      int start = 0;
      int end = hasKey ? count : Math.min(1, count);
      if (hasKey && target instanceof Shard.KeyRange range) {
        start = range.index() * count / range.count();
        end = Math.ceilDiv((range.index() + 1) * count, range.count());
      }
      for (int index = start; index < end; index++) {
        partitions.add(new PartitionId.Tenants(new Shard.KeyRange(separate, index, count)));
      }
    }
    return partitions;
  }

  RowScope selectPartition(PartitionId selected) {
    return new RowScope(selected, shard, tenant);
  }

  boolean containsTenant(Value candidate) {
    return (tenant == null || tenant.equals(candidate))
        && (shard == null || shard.containsTenant(candidate))
        && (!(partition instanceof PartitionId.Tenants(Shard stored))
            || stored.containsTenant(candidate));
  }

  /** Returns the key ranges that all rows of the scope are in, and not all of {@code source}. */
  List<Shard.KeyRange> listKeyFilters(@Nullable PartitionId source) {
    List<Shard.KeyRange> filters = new ArrayList<>(0);
    addKeyFilter(shard, source, filters);
    if (partition instanceof PartitionId.Tenants(Shard stored) && !stored.equals(shard)) {
      addKeyFilter(stored, source, filters);
    }
    return filters;
  }

  /** Returns whether the scope has all tenants of {@code source}. */
  boolean containsAllTenants(PartitionId source) {
    return shard == null
        || (tenant == null
            && new PartitionId.Tenants(shard).containsPartition(source)
            && requireNonNull(partition).containsPartition(source));
  }

  private static void addKeyFilter(
      @Nullable Shard filter, @Nullable PartitionId source, List<Shard.KeyRange> filters) {
    if (filter instanceof Shard.KeyRange range
        && range.count() > 1
        && !(source instanceof PartitionId.Tenants(Shard.KeyRange inner)
            && (long) inner.index() * range.count() >= (long) range.index() * inner.count()
            && (inner.index() + 1L) * range.count() <= (range.index() + 1L) * inner.count())) {
      filters.add(range);
    }
  }
}
