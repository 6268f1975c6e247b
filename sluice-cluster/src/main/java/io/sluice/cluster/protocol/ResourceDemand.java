package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;

/**
 * What a worker must grant before it starts its part of an attempt.
 *
 * @param minimumBytes the memory that no other query can take from the attempt
 * @param partitionCount the partitions of each parallel stage on this worker
 * @param streamsResult whether the attempt is short, but its result too large to be held back, so
 *     that its client decides when it ends
 */
public record ResourceDemand(
    long minimumBytes, CostClass costClass, int partitionCount, boolean streamsResult) {
  static ResourceDemand decode(ByteBuf input) {
    return new ResourceDemand(
        input.readLong(),
        CostClass.values()[input.readByte()],
        input.readInt(),
        input.readBoolean());
  }

  void encode(ByteBuf output) {
    output
        .writeLong(minimumBytes)
        .writeByte(costClass.ordinal())
        .writeInt(partitionCount)
        .writeBoolean(streamsResult);
  }
}
