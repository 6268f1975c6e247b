package io.sluice.storage.segment;

import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.TenantBuckets;
import java.util.List;

/** Asks an owner of one placement unit for something that it has cached. */
public sealed interface UnitRequest extends PeerRequest
    permits CopyRequest, RecordRequest, DictionaryRequest {
  int bucket();

  @Override
  default List<FilePart> parts() {
    return List.of();
  }

  /** Returns the placement key of the unit. */
  @Override
  default long computeReadId() {
    return table().getLayout().findShard() instanceof Shard shard
        ? shard.getPlacementKey()
        : TenantBuckets.getPlacementKey(bucket());
  }
}
