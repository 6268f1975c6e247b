package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.scheduler.RunTimes;

/**
 * The totals that show how fast a worker's machine serves it. They include no wait in the worker's
 * own queues, so a backlog does not change their ratios.
 */
public record ServiceTimes(RunTimes runs, long diskReadNanos, long diskReadCount) {
  public static final ServiceTimes NONE = new ServiceTimes(new RunTimes(0, 0), 0, 0);

  static ServiceTimes decode(ByteBuf input) {
    return new ServiceTimes(
        new RunTimes(input.readLong(), input.readLong()), input.readLong(), input.readLong());
  }

  void encode(ByteBuf output) {
    output.writeLong(runs.elapsedNanos()).writeLong(runs.cpuNanos());
    output.writeLong(diskReadNanos).writeLong(diskReadCount);
  }
}
