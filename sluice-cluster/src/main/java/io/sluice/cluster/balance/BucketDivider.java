package io.sluice.cluster.balance;

import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.cluster.protocol.PlacementUnit;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.TenantBuckets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which tenants leave their buckets, and into how many shards each is divided.
 *
 * <p>Every query of a tenant runs on all of its shards, whereas a replica costs only memory. So
 * load divides a tenant only until its shards are small enough to be replicated. Changing a
 * division reloads its rows, so the previous one stays until it is far off.
 */
final class BucketDivider {
  /** Bounds the workers of one tenant's query. */
  private static final int MAX_SHARD_COUNT = 128;

  /** The weight up to which units can be packed evenly. */
  private static final Weight MAX_UNIT_WEIGHT = new Weight(0.5, 0.25);

  private static final double REPLICABLE_POOL_SHARE = 0.25;

  /** A hot unit gets this many times the workers that its load would fill on a busy cluster. */
  private static final double REPLICA_SLACK = 2.5;

  private static final int MAX_REPLICA_COUNT = 64;

  // A count of shards or replicas stays while the required count is within these multiples of it.
  private static final double MIN_COUNT_FACTOR = 0.3;
  private static final double MAX_COUNT_FACTOR = 1.5;

  /**
   * A tenant below this share of the largest unit does not leave its bucket to make that smaller.
   */
  private static final double MIN_TENANT_SHARE = 1.0 / 16;

  /** The assumed share of a worker for a partition of the store whose size is not known yet. */
  private static final double PARTITION_SHARE = 0.125;

  /** A unit with its weight, and the share of its bucket's rows that it holds. */
  record WeightedUnit(PlacementUnit unit, Weight weight, float bucketShare) {}

  private final Demand demand;
  private final int workerCount;
  private final PlacementMap previous;

  /** The key ranges of the segment store, which are then the units. Null without a store. */
  private final @Nullable Map<Value, Integer> storedCounts;

  private final Map<Value, Integer> previousCounts = new HashMap<>();

  // In multiples of a worker's mean bytes.
  private final double minShardBytes;
  private final double maxUnitBytes;
  private final double maxReplicableBytes;

  BucketDivider(
      Demand demand,
      int workerCount,
      long poolBytes,
      long minShardRowCount,
      PlacementMap previous,
      @Nullable Map<Value, Integer> storedCounts) {
    this.storedCounts = storedCounts;
    this.demand = demand;
    this.workerCount = workerCount;
    this.previous = previous;
    this.minShardBytes = (double) minShardRowCount / demand.rowsPerWorker();
    this.maxUnitBytes =
        workerCount == 1
            ? Double.POSITIVE_INFINITY
            : Math.max(MAX_UNIT_WEIGHT.bytes(), 2 * minShardBytes);
    this.maxReplicableBytes = REPLICABLE_POOL_SHARE * (double) poolBytes / demand.bytesPerWorker();
    for (PlacementMap.Entry entry : previous.getEntries()) {
      if (entry.unit().shard() instanceof Shard.KeyRange range) {
        previousCounts.put(range.tenant(), range.count());
      }
    }
  }

  /** Returns units that together hold each row once. */
  List<WeightedUnit> divideBuckets() {
    Map<Value, Weight> tenants = new LinkedHashMap<>(demand.tenants());
    if (storedCounts != null) {
      storedCounts.forEach((tenant, count) ->
          tenants.putIfAbsent(
              tenant, new Weight(count * PARTITION_SHARE, count * PARTITION_SHARE)));
    }
    Map<Integer, List<Map.Entry<Value, Weight>>> tenantsByBucket =
        tenants.entrySet().stream()
            .sorted(Comparator.comparingDouble(tenant -> -tenant.getValue().bytes()))
            .collect(Collectors.groupingBy(tenant -> TenantBuckets.getBucket(tenant.getKey())));
    return IntStream.range(0, TenantBuckets.COUNT)
        .mapToObj(bucket -> divideBucket(bucket, tenantsByBucket.getOrDefault(bucket, List.of())))
        .flatMap(List::stream)
        .toList();
  }

  /** {@code tenants} are in the order of descending size. */
  private List<WeightedUnit> divideBucket(int bucket, List<Map.Entry<Value, Weight>> tenants) {
    Weight total =
        tenants.stream()
            .map(Map.Entry::getValue)
            .reduce(demand.otherTenants().get(bucket), Weight::addWeight);
    Weight remaining = total;
    List<WeightedUnit> units = new ArrayList<>();
    List<Value> excludedTenants = new ArrayList<>();
    for (Map.Entry<Value, Weight> entry : tenants) {
      Value tenant = entry.getKey();
      Weight weight = entry.getValue();
      int shardCount =
          storedCounts == null
              ? chooseShardCount(tenant, weight)
              : storedCounts.getOrDefault(tenant, 0);
      boolean isBucketTooLarge =
          previousCounts.containsKey(tenant)
              ? total.bytes() > MIN_COUNT_FACTOR * maxUnitBytes
              : remaining.bytes()
                      > maxUnitBytes * (previous.getEntries().isEmpty() ? 1 : MAX_COUNT_FACTOR)
                  && weight.bytes() > MIN_TENANT_SHARE * maxUnitBytes;
      if (storedCounts == null ? shardCount > 1 || isBucketTooLarge : shardCount > 0) {
        for (int index = 0; index < shardCount; index++) {
          units.add(
              createUnit(
                  bucket,
                  new Shard.KeyRange(tenant, index, shardCount),
                  weight.divideBy(shardCount),
                  total));
        }
        excludedTenants.add(tenant);
        remaining = remaining.subtractWeight(weight);
      }
    }
    excludedTenants.sort(Comparator.comparingLong(VectorHasher::hashValue));
    units.add(
        createUnit(
            bucket,
            units.isEmpty() ? null : new Shard.OtherTenants(bucket, excludedTenants),
            remaining,
            total));
    return units;
  }

  private int chooseShardCount(Value tenant, Weight weight) {
    double countForLoad =
        Math.min(weight.load() / MAX_UNIT_WEIGHT.load(), weight.bytes() / maxReplicableBytes);
    double maxCount =
        Math.min(
            Math.floor(weight.bytes() / minShardBytes), Math.min(workerCount, MAX_SHARD_COUNT));
    double requiredCount =
        Math.min(Math.max(weight.bytes() / maxUnitBytes, countForLoad), maxCount);
    int previousCount = previousCounts.getOrDefault(tenant, 1);
    // Without measurements, the load that justified the previous count is unknown.
    double lowerBound = demand.isLoadMeasured() ? requiredCount : maxCount;
    return !previous.getEntries().isEmpty()
            && requiredCount <= MAX_COUNT_FACTOR * previousCount
            && lowerBound >= MIN_COUNT_FACTOR * previousCount
        ? previousCount
        : Math.max(1, (int) Math.ceil(requiredCount));
  }

  /** Replicas take the load of a replicable unit that exceeds what can be packed. */
  private WeightedUnit createUnit(
      int bucket, @Nullable Shard shard, Weight weight, Weight bucketWeight) {
    boolean isReplicable =
        weight.bytes() <= Math.max(MAX_COUNT_FACTOR * maxReplicableBytes, minShardBytes);
    return new WeightedUnit(
        new PlacementUnit(
            bucket,
            shard,
            isReplicable,
            isReplicable ? chooseReplicaCount(bucket, shard, weight) : 0),
        isReplicable
            ? new Weight(weight.bytes(), Math.min(weight.load(), 2 * MAX_UNIT_WEIGHT.load()))
            : weight,
        shard == null ? 1 : (float) (weight.bytes() / bucketWeight.bytes()));
  }

  private int chooseReplicaCount(int bucket, @Nullable Shard shard, Weight weight) {
    PlacementMap.Entry entry =
        previous.findEntry(new PlacementUnit(bucket, shard, true, 0).getKey());
    int previousCount = entry == null ? 0 : entry.unit().replicaCount();
    // A query uses no two shards on one worker.
    int maxCount =
        shard instanceof Shard.KeyRange range && range.count() > 1
            ? Math.clamp(workerCount / range.count() - 1, 0, MAX_REPLICA_COUNT)
            : MAX_REPLICA_COUNT;
    int requiredCount = (int) Math.min(maxCount, REPLICA_SLACK * weight.load());
    return demand.isLoadMeasured()
            && (requiredCount > MAX_COUNT_FACTOR * previousCount
                || REPLICA_SLACK * weight.load() < MIN_COUNT_FACTOR * previousCount)
        ? requiredCount
        : previousCount;
  }
}
