package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rows that a worker loads ahead of their queries. Nobody may modify the collections once they
 * are sent.
 *
 * @param first those whose queries the worker gets
 * @param second those whose queries it gets if their first owner fails or is busy
 */
public record OwnedRows(Units first, Units second, ShardKeys shardKeys) {
  /** Whole tenant buckets, and shards of other buckets. */
  public record Units(BitSet buckets, Set<Shard> shards) {
    public Units(BitSet buckets) {
      this(buckets, new LinkedHashSet<>());
    }

    public static Units createEmpty() {
      return new Units(new BitSet());
    }

    public int countUnits() {
      return buckets.cardinality() + shards.size();
    }

    public boolean containsUnits(Units other) {
      return intersectUnits(other).equals(other);
    }

    public Set<Long> listPlacementKeys() {
      return Stream.concat(
              buckets.stream().mapToObj(TenantBuckets::getPlacementKey),
              shards.stream().map(Shard::getPlacementKey))
          .collect(Collectors.toUnmodifiableSet());
    }

    public Units uniteUnits(Units other) {
      Units union = copyUnits();
      union.buckets.or(other.buckets);
      union.shards.addAll(other.shards);
      return union;
    }

    public Units intersectUnits(Units other) {
      Units intersection = copyUnits();
      intersection.buckets.and(other.buckets);
      intersection.shards.retainAll(other.shards);
      return intersection;
    }

    public Units subtractUnits(Units other) {
      Units difference = copyUnits();
      difference.buckets.andNot(other.buckets);
      difference.shards.removeAll(other.shards);
      return difference;
    }

    /** Returns a new set of the buckets, and those of the shards. */
    public BitSet listAllBuckets() {
      BitSet all = (BitSet) buckets.clone();
      shards.forEach(shard -> all.set(shard.getBucket()));
      return all;
    }

    /** Returns the units without {@code excluded} and their shards. */
    public Units excludeBuckets(BitSet excluded) {
      Units remaining = copyUnits();
      remaining.buckets.andNot(excluded);
      remaining.shards.removeIf(shard -> excluded.get(shard.getBucket()));
      return remaining;
    }

    /** Returns each unit by itself. */
    public List<Units> separateUnits() {
      List<Units> separate = new ArrayList<>();
      buckets.stream()
          .forEach(bucket -> {
            separate.add(createEmpty());
            separate.getLast().buckets.set(bucket);
          });
      shards.forEach(shard -> separate.add(new Units(new BitSet(), Set.of(shard))));
      return separate;
    }

    private Units copyUnits() {
      return new Units((BitSet) buckets.clone(), new LinkedHashSet<>(shards));
    }

    public static Units decode(ByteBuf input) {
      return new Units(
          BitSet.valueOf(WirePrimitives.readBytes(input)),
          new LinkedHashSet<>(WirePrimitives.readList(input, () -> Shard.decode(input))));
    }

    public void encode(ByteBuf output) {
      WirePrimitives.writeBytes(output, buckets.toByteArray());
      WirePrimitives.writeList(output, List.copyOf(shards), shard -> shard.encode(output));
    }
  }

  public OwnedRows(BitSet firstBuckets, BitSet secondBuckets) {
    this(new Units(firstBuckets), new Units(secondBuckets), ShardKeys.NONE);
  }

  public Units listAllUnits() {
    return first.uniteUnits(second);
  }

  public static OwnedRows decode(ByteBuf input) {
    return new OwnedRows(Units.decode(input), Units.decode(input), ShardKeys.decode(input));
  }

  public void encode(ByteBuf output) {
    first.encode(output);
    second.encode(output);
    shardKeys.encode(output);
  }
}
