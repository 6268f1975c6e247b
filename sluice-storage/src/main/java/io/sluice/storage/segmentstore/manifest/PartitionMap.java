package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.TenantBuckets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The partitions of a store: one for each tenant bucket, the key ranges of the large tenants, and
 * those of each table without tenants. A later map only refines an earlier one. Immutable.
 */
public final class PartitionMap {
  public static final PartitionMap UNDIVIDED = new PartitionMap(Map.of(), Map.of());
  public static final int MAX_RANGE_COUNT = 1 << 14;

  private final Map<Value, Integer> rangeCountsByTenant;
  private final Map<Long, Integer> partitionCountsByTable;
  private final List<PartitionId.Tenants> buckets = new ArrayList<>();

  /**
   * Creates a map.
   *
   * @param rangeCountsByTenant a power of two for each non-NULL tenant that leaves its bucket
   * @param partitionCountsByTable for tables without tenants, by id. The default is 1
   */
  public PartitionMap(
      Map<Value, Integer> rangeCountsByTenant, Map<Long, Integer> partitionCountsByTable) {
    this.rangeCountsByTenant = Map.copyOf(rangeCountsByTenant);
    this.partitionCountsByTable = new TreeMap<>(partitionCountsByTable);
    Map<Integer, List<Value>> tenantsByBucket = new HashMap<>();
    for (Value tenant : listSeparateTenants()) {
      int count = getRangeCount(tenant);
      if (Integer.bitCount(count) != 1 || count > MAX_RANGE_COUNT) {
        throw new IllegalArgumentException(
            "range count %d is not a power of two up to %d".formatted(count, MAX_RANGE_COUNT));
      }
      tenantsByBucket
          .computeIfAbsent(TenantBuckets.getBucket(tenant), _ -> new ArrayList<>())
          .add(tenant);
    }
    for (int bucket = 0; bucket < TenantBuckets.COUNT; bucket++) {
      List<Value> excluded = List.copyOf(tenantsByBucket.getOrDefault(bucket, List.of()));
      buckets.add(new PartitionId.Tenants(new Shard.OtherTenants(bucket, excluded)));
    }
  }

  /** Returns the tenants that have partitions of their own, in the order of their hashes. */
  public List<Value> listSeparateTenants() {
    return rangeCountsByTenant.keySet().stream()
        .sorted(Comparator.comparingLong(VectorHasher::hashValue))
        .toList();
  }

  /** Returns the number of key ranges of {@code tenant}, or 0 if it is in its bucket. */
  public int getRangeCount(Value tenant) {
    return rangeCountsByTenant.getOrDefault(tenant, 0);
  }

  /** Returns the partition of the tenants in {@code bucket} that have none of their own. */
  public PartitionId.Tenants getBucketPartition(int bucket) {
    return buckets.get(bucket);
  }

  /** Returns the partitions that hold the rows of {@code tenant}, by the index of their range. */
  public List<PartitionId.Tenants> listTenantPartitions(Value tenant) {
    int count = getRangeCount(tenant);
    return count == 0
        ? List.of(buckets.get(TenantBuckets.getBucket(tenant)))
        : IntStream.range(0, count)
            .mapToObj(index -> new PartitionId.Tenants(new Shard.KeyRange(tenant, index, count)))
            .toList();
  }

  /** Returns the partitions of all tables with tenants. */
  public List<PartitionId.Tenants> listTenantPartitions() {
    List<PartitionId.Tenants> partitions = new ArrayList<>(buckets);
    listSeparateTenants().forEach(tenant -> partitions.addAll(listTenantPartitions(tenant)));
    return partitions;
  }

  /** Returns the partitions of a table without tenants. */
  public List<PartitionId.Table> listTablePartitions(long tableId) {
    return IntStream.range(0, partitionCountsByTable.getOrDefault(tableId, 1))
        .mapToObj(index -> new PartitionId.Table(tableId, index))
        .toList();
  }

  /** Returns this map with {@code count} partitions of a table without tenants. */
  public PartitionMap withTablePartitions(long tableId, int count) {
    Map<Long, Integer> counts = new HashMap<>(partitionCountsByTable);
    counts.merge(tableId, count, Math::max);
    return new PartitionMap(rangeCountsByTenant, counts);
  }

  public void encode(ByteBuf output) {
    WirePrimitives.writeList(
        output,
        listSeparateTenants(),
        tenant -> {
          WirePrimitives.writeValue(output, tenant);
          output.writeInt(getRangeCount(tenant));
        });
    output.writeInt(partitionCountsByTable.size());
    partitionCountsByTable.forEach((tableId, count) -> output.writeLong(tableId).writeInt(count));
  }

  public static PartitionMap decode(ByteBuf input) {
    Map<Value, Integer> rangeCounts = new HashMap<>();
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      rangeCounts.put(WirePrimitives.readValue(input), input.readInt());
    }
    Map<Long, Integer> partitionCounts = new HashMap<>();
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      partitionCounts.put(input.readLong(), input.readInt());
    }
    return new PartitionMap(rangeCounts, partitionCounts);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PartitionMap map
        && rangeCountsByTenant.equals(map.rangeCountsByTenant)
        && partitionCountsByTable.equals(map.partitionCountsByTable);
  }

  @Override
  public int hashCode() {
    return rangeCountsByTenant.hashCode() ^ partitionCountsByTable.hashCode();
  }
}
