package io.sluice.cluster.protocol;

import io.sluice.runtime.memory.MemoryOwner;
import io.netty.buffer.ByteBuf;

/**
 * What a worker must grant before it starts its part of an attempt.
 *
 * @param minimumBytes the memory with which the attempt starts
 * @param partitionCount the partitions of each parallel stage on this worker
 * @param lightNanos the time for which the attempt may still count as light
 * @param arrival that of the query, which a preempted attempt keeps
 */
public record ResourceDemand(
    long minimumBytes, CostClass costClass, int partitionCount, long lightNanos, MemoryOwner.Arrival arrival) {
  static ResourceDemand decode(ByteBuf input) {
    return new ResourceDemand(
        input.readLong(),
        CostClass.values()[input.readByte()],
        input.readInt(),
        input.readLong(), new MemoryOwner.Arrival(input.readLong(), input.readLong()));
  }

  void encode(ByteBuf output) {
    output
        .writeLong(minimumBytes)
        .writeByte(costClass.ordinal())
        .writeInt(partitionCount)
        .writeLong(lightNanos).writeLong(arrival.epochMicros()).writeLong(arrival.queryId());
  }
}
