package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Restricts a table to the rows of {@code shard}. {@code keyColumnIndex} is its shard key. */
public record ShardFilter(Shard shard, int keyColumnIndex) {
  /** Returns the range in which a row's key must lie, or null if its tenant alone decides. */
  public Shard.@Nullable KeyRange findKeyRange() {
    return shard instanceof Shard.KeyRange range && range.count() > 1 ? range : null;
  }

  public static void encode(ByteBuf output, @Nullable ShardFilter filter) {
    output.writeBoolean(filter != null);
    if (filter != null) {
      filter.shard.encode(output);
      output.writeInt(filter.keyColumnIndex);
    }
  }

  public static @Nullable ShardFilter decode(ByteBuf input) {
    return input.readBoolean() ? new ShardFilter(Shard.decode(input), input.readInt()) : null;
  }
}
