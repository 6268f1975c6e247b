package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.TenantBuckets;
import org.jspecify.annotations.Nullable;

/**
 * Rows that are placed on a worker together.
 *
 * @param shard null for all rows of {@code bucket}
 * @param isReplicable whether the rows are few enough for further workers to cache them under load
 * @param replicaCount how many workers besides the two owners load them ahead
 */
public record PlacementUnit(
    int bucket, @Nullable Shard shard, boolean isReplicable, int replicaCount) {
  public long getKey() {
    return shard == null ? TenantBuckets.getPlacementKey(bucket) : shard.getPlacementKey();
  }

  static PlacementUnit decode(ByteBuf input) {
    return new PlacementUnit(
        input.readShort(),
        input.readBoolean() ? Shard.decode(input) : null,
        input.readBoolean(),
        input.readShort());
  }

  void encode(ByteBuf output) {
    output.writeShort(bucket).writeBoolean(shard != null);
    if (shard != null) {
      shard.encode(output);
    }
    output.writeBoolean(isReplicable).writeShort(replicaCount);
  }
}
