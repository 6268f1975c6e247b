package io.sluice.storage.segmentstore.format;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.Shard;

/** The rows that have one manifest, and that are compacted and cached together. */
public sealed interface PartitionId {
  /**
   * The rows of {@code shard} in all tables with tenants. The count of a key range is a power of
   * two. Each table hashes its own shard key; the rows of a table without one are in range 0.
   */
  record Tenants(Shard shard) implements PartitionId {}

  /** An arbitrary share of the rows of a table without tenants. */
  record Table(long tableId, int index) implements PartitionId {}

  /** Returns a hash of the whole identity, which is the same in every process. */
  default long computeHash() {
    return switch (this) {
      case Table(long tableId, int index) -> VectorHasher.hashWords(tableId, index);
      case Tenants(Shard.OtherTenants others) -> {
        long hash = others.getPlacementKey();
        for (Value tenant : others.excludedTenants()) {
          hash = VectorHasher.hashWords(hash, VectorHasher.hashValue(tenant));
        }
        yield hash;
      }
      case Tenants(Shard shard) -> shard.getPlacementKey();
    };
  }

  /** Returns whether a row can belong to both partitions, which may be of different maps. */
  default boolean overlapsPartition(PartitionId other) {
    if (!(this instanceof Tenants(Shard shard) && other instanceof Tenants(Shard otherShard))) {
      return equals(other);
    } else if (shard instanceof Shard.KeyRange range) {
      return otherShard instanceof Shard.KeyRange otherRange
          ? containsRange(range, otherRange) || containsRange(otherRange, range)
          : otherShard.containsTenant(range.tenant());
    }
    return otherShard instanceof Shard.KeyRange otherRange
        ? shard.containsTenant(otherRange.tenant())
        : shard.getBucket() == otherShard.getBucket();
  }

  /** Returns whether every row of {@code other} belongs to this partition. */
  default boolean containsPartition(PartitionId other) {
    if (!(this instanceof Tenants(Shard shard) && other instanceof Tenants(Shard otherShard))) {
      return equals(other);
    } else if (otherShard instanceof Shard.KeyRange otherRange) {
      return shard instanceof Shard.KeyRange range
          ? containsRange(range, otherRange)
          : shard.containsTenant(otherRange.tenant());
    }
    return shard instanceof Shard.OtherTenants others
        && others.bucket() == otherShard.getBucket()
        && others.excludedTenants().stream().noneMatch(otherShard::containsTenant);
  }

  default void encode(ByteBuf output) {
    switch (this) {
      case Tenants(Shard shard) -> shard.encode(output.writeBoolean(true));
      case Table(long tableId, int index) ->
          output.writeBoolean(false).writeLong(tableId).writeInt(index);
    }
  }

  static PartitionId decode(ByteBuf input) {
    return input.readBoolean()
        ? new Tenants(Shard.decode(input))
        : new Table(input.readLong(), input.readInt());
  }

  private static boolean containsRange(Shard.KeyRange outer, Shard.KeyRange inner) {
    return outer.tenant().equals(inner.tenant())
        && outer.count() <= inner.count()
        && inner.index() / (inner.count() / outer.count()) == outer.index();
  }
}
