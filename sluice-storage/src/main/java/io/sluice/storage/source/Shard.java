package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.List;

/**
 * Some rows of one tenant bucket, which are placed on a worker together and cached there as a table
 * of their own. A shard describes its rows completely, so any worker can scan any shard.
 */
public sealed interface Shard {
  /** The rows of the non-NULL {@code tenant} whose shard key hashes to range {@code index}. */
  record KeyRange(Value tenant, int index, int count) implements Shard {
    /** The hash is mixed again, so that the range is independent of partitions and hash tables. */
    public boolean containsKey(long keyHash) {
      return computeIndex(keyHash) == index;
    }

    /** Returns the index of the tenant's range that has {@code keyHash}. */
    public int computeIndex(long keyHash) {
      return (int) Math.unsignedMultiplyHigh(VectorHasher.hashLong(keyHash), count);
    }
  }

  /** The rows of {@code bucket}, apart from the tenants that have {@link KeyRange}s. */
  record OtherTenants(int bucket, List<Value> excludedTenants) implements Shard {}

  default int getBucket() {
    return switch (this) {
      case KeyRange range -> TenantBuckets.getBucket(range.tenant());
      case OtherTenants others -> others.bucket();
    };
  }

  /** Returns whether the shard has any rows of {@code tenant}, which may be NULL. */
  default boolean containsTenant(Value tenant) {
    return switch (this) {
      case KeyRange range -> range.tenant().equals(tenant);
      case OtherTenants others ->
          TenantBuckets.getBucket(tenant) == others.bucket()
              && !others.excludedTenants().contains(tenant);
    };
  }

  /**
   * Returns a hash that is the same in all tables and processes. A bucket's other tenants keep its
   * key.
   */
  default long getPlacementKey() {
    return this instanceof KeyRange(Value tenant, int index, int count)
        ? VectorHasher.hashWords(
            VectorHasher.hashValue(tenant), ((long) count << Integer.SIZE) | index)
        : TenantBuckets.getPlacementKey(getBucket());
  }

  default void encode(ByteBuf output) {
    switch (this) {
      case KeyRange(Value tenant, int index, int count) -> {
        WirePrimitives.writeValue(output.writeBoolean(true), tenant);
        output.writeShort(index).writeShort(count);
      }
      case OtherTenants(int bucket, List<Value> excludedTenants) ->
          WirePrimitives.writeList(
              output.writeBoolean(false).writeShort(bucket),
              excludedTenants,
              tenant -> WirePrimitives.writeValue(output, tenant));
    }
  }

  static Shard decode(ByteBuf input) {
    return input.readBoolean()
        ? new KeyRange(WirePrimitives.readValue(input), input.readShort(), input.readShort())
        : new OtherTenants(
            input.readShort(),
            WirePrimitives.readList(input, () -> WirePrimitives.readValue(input)));
  }
}
