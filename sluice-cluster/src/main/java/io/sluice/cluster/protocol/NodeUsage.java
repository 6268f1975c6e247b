package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.cluster.config.ProcessUsage;

/**
 * The resources that a node uses, for all coordinators together.
 *
 * @param queryBytes the part of {@code usedBytes} that is not cache
 * @param fillShare how far the worker has loaded its units, from 0 to 1
 */
public record NodeUsage(
    long usedBytes,
    long peakBytes,
    long queryBytes,
    long liveInstanceCount,
    double fillShare,
    long diskReadBytes,
    long sourceReadBytes,
    ProcessUsage process,
    ServiceTimes serviceTimes) {
  public static final NodeUsage NONE =
      new NodeUsage(0, 0, 0, 0, 0, 0, 0, ProcessUsage.NONE, ServiceTimes.NONE);

  public int getFillPercent() {
    return (int) (100 * fillShare);
  }

  static NodeUsage decode(ByteBuf input) {
    return new NodeUsage(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readDouble(),
        input.readLong(),
        input.readLong(),
        ProcessUsage.decode(input),
        ServiceTimes.decode(input));
  }

  void encode(ByteBuf output) {
    output
        .writeLong(usedBytes)
        .writeLong(peakBytes)
        .writeLong(queryBytes)
        .writeLong(liveInstanceCount)
        .writeDouble(fillShare)
        .writeLong(diskReadBytes)
        .writeLong(sourceReadBytes);
    process.encode(output);
    serviceTimes.encode(output);
  }
}
