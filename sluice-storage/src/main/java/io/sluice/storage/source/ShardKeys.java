package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.HashMap;
import java.util.Map;

/** The column index of the shard key of each table that has one. */
public record ShardKeys(Map<Long, Integer> indexesByTableId) {
  public static final ShardKeys NONE = new ShardKeys(Map.of());

  public static ShardKeys decode(ByteBuf input) {
    Map<Long, Integer> indexes = new HashMap<>();
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      indexes.put(input.readLong(), input.readInt());
    }
    return new ShardKeys(indexes);
  }

  public void encode(ByteBuf output) {
    output.writeInt(indexesByTableId.size());
    indexesByTableId.forEach((tableId, index) -> output.writeLong(tableId).writeInt(index));
  }
}
