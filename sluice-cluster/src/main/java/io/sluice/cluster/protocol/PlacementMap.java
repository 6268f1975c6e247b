package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.ShardKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How the tenants are divided, and which workers cache each unit. Immutable.
 *
 * <p>The units of a bucket hold each of its rows once. A query takes all its splits from one map,
 * so nodes that have different versions only lose cache hits. Every node keeps the highest version
 * that it has seen, and passes it on with probes and their answers.
 */
public final class PlacementMap {
  public static final PlacementMap EMPTY =
      new PlacementMap(0, true, List.of(), List.of(), ShardKeys.NONE);

  /**
   * A unit and the placement hashes of its owners.
   *
   * @param bucketShare the share of its bucket's rows that the unit holds
   */
  public record Entry(PlacementUnit unit, float bucketShare, long firstOwner, long secondOwner) {
    public boolean hasSameAssignment(@Nullable Entry other) {
      return other != null
          && unit.equals(other.unit)
          && firstOwner == other.firstOwner
          && secondOwner == other.secondOwner;
    }
  }

  private final long version;
  private final boolean isInitial;
  private final List<Long> workerHashes;
  private final List<Entry> entries;
  private final ShardKeys shardKeys;
  private final Map<Long, Entry> entriesByKey = new HashMap<>();
  private final Map<Integer, List<Entry>> shardsByBucket = new HashMap<>();

  /**
   * Creates a map.
   *
   * @param isInitial whether no worker has cached anything yet, so that the map applies at once
   */
  public PlacementMap(
      long version,
      boolean isInitial,
      List<Long> workerHashes,
      List<Entry> entries,
      ShardKeys shardKeys) {
    this.version = version;
    this.isInitial = isInitial;
    this.workerHashes = workerHashes;
    this.entries = entries;
    this.shardKeys = shardKeys;
    for (Entry entry : entries) {
      entriesByKey.put(entry.unit.getKey(), entry);
      if (entry.unit.shard() != null) {
        shardsByBucket.computeIfAbsent(entry.unit.bucket(), _ -> new ArrayList<>()).add(entry);
      }
    }
  }

  public long getVersion() {
    return version;
  }

  public boolean isInitial() {
    return isInitial;
  }

  /** Returns the ascending placement hashes of the workers for which the map was planned. */
  public List<Long> getWorkerHashes() {
    return workerHashes;
  }

  public List<Entry> getEntries() {
    return entries;
  }

  public ShardKeys getShardKeys() {
    return shardKeys;
  }

  public @Nullable Entry findEntry(long placementKey) {
    return entriesByKey.get(placementKey);
  }

  /** Replaces those of a table's {@code splits} whose buckets are divided by their shards. */
  public List<Split> divideSplits(List<Split> splits, int shardKeyIndex) {
    if (shardKeyIndex < 0 || shardsByBucket.isEmpty()) {
      return splits;
    }
    List<Split> divided = new ArrayList<>(splits.size());
    for (Split split : splits) {
      List<Entry> shards = shardsByBucket.get(split.bucket());
      if (shards == null) {
        divided.add(split);
        continue;
      }
      Value tenant = split.tenant();
      for (Entry entry : shards) {
        Shard shard = Objects.requireNonNull(entry.unit.shard());
        if (tenant == null || shard.containsTenant(tenant)) {
          double share =
              tenant == null
                  ? entry.bucketShare
                  : shard instanceof Shard.KeyRange range ? 1.0 / range.count() : 1;
          divided.add(
              split.selectShard(
                  new ShardFilter(shard, shardKeyIndex),
                  (long) Math.ceil(share * (double) split.estimatedRowCount())));
        }
      }
    }
    return divided;
  }

  public static @Nullable PlacementMap decode(ByteBuf input) {
    return decode(input, ShardKeys::decode);
  }

  /** Decodes a map whose last part, its shard keys, {@code keyDecoder} reads. */
  public static @Nullable PlacementMap decode(
      ByteBuf input, Function<ByteBuf, ShardKeys> keyDecoder) {
    return input.readBoolean()
        ? new PlacementMap(
            input.readLong(),
            input.readBoolean(),
            WirePrimitives.readList(input, input::readLong),
            WirePrimitives.readList(
                input,
                () ->
                    new Entry(
                        PlacementUnit.decode(input),
                        input.readFloat(),
                        input.readLong(),
                        input.readLong())),
            keyDecoder.apply(input))
        : null;
  }

  public static void encode(ByteBuf output, @Nullable PlacementMap map) {
    output.writeBoolean(map != null);
    if (map == null) {
      return;
    }
    output.writeLong(map.version).writeBoolean(map.isInitial);
    WirePrimitives.writeList(output, map.workerHashes, output::writeLong);
    WirePrimitives.writeList(
        output,
        map.entries,
        entry -> {
          entry.unit.encode(output);
          output
              .writeFloat(entry.bucketShare)
              .writeLong(entry.firstOwner)
              .writeLong(entry.secondOwner);
        });
    map.shardKeys.encode(output);
  }
}
