package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.BitSet;

/**
 * The tenant buckets that a worker loads ahead of their queries. Nobody may modify the sets once
 * they are sent.
 *
 * @param first the buckets whose queries the worker gets
 * @param second the buckets whose queries it gets if their first owner fails
 */
public record OwnedBuckets(BitSet first, BitSet second) {
  static OwnedBuckets decode(ByteBuf input) {
    return new OwnedBuckets(
        BitSet.valueOf(WirePrimitives.readBytes(input)),
        BitSet.valueOf(WirePrimitives.readBytes(input)));
  }

  void encode(ByteBuf output) {
    WirePrimitives.writeBytes(output, first.toByteArray());
    WirePrimitives.writeBytes(output, second.toByteArray());
  }
}
