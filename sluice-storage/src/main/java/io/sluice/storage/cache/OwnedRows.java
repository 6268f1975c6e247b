package io.sluice.storage.cache;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardKeys;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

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

    private static Units decode(ByteBuf input) {
      return new Units(
          BitSet.valueOf(WirePrimitives.readBytes(input)),
          new LinkedHashSet<>(WirePrimitives.readList(input, () -> Shard.decode(input))));
    }

    private void encode(ByteBuf output) {
      WirePrimitives.writeBytes(output, buckets.toByteArray());
      WirePrimitives.writeList(output, List.copyOf(shards), shard -> shard.encode(output));
    }
  }

  public OwnedRows(BitSet firstBuckets, BitSet secondBuckets) {
    this(new Units(firstBuckets), new Units(secondBuckets), ShardKeys.NONE);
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
