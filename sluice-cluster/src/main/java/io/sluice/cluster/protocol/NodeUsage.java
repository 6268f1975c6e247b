package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.cluster.config.ProcessUsage;

/**
 * The resources that a node uses, for all coordinators together.
 *
 * @param queryBytes the part of {@code usedBytes} that is not cache
 */
public record NodeUsage(
    long usedBytes, long peakBytes, long queryBytes, long liveInstanceCount, ProcessUsage process) {
  public static final NodeUsage NONE = new NodeUsage(0, 0, 0, 0, ProcessUsage.NONE);

  static NodeUsage decode(ByteBuf input) {
    return new NodeUsage(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        ProcessUsage.decode(input));
  }

  void encode(ByteBuf output) {
    output
        .writeLong(usedBytes)
        .writeLong(peakBytes)
        .writeLong(queryBytes)
        .writeLong(liveInstanceCount);
    process.encode(output);
  }
}
