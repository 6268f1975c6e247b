package io.sluice.cluster.config;

import io.netty.buffer.ByteBuf;

/**
 * What a node's process has used since it started.
 *
 * @param threadCount the Java threads, without the JVM's compiler and collector threads
 * @param peerCount the nodes to which a link is open
 * @param sentMessageCount the messages to other nodes, without the heartbeats of links
 */
public record ProcessUsage(
    long uptimeMillis, long cpuNanos, int threadCount, int peerCount, long sentMessageCount) {
  public static final ProcessUsage NONE = new ProcessUsage(0, 0, 0, 0, 0);

  public static ProcessUsage decode(ByteBuf input) {
    return new ProcessUsage(
        input.readLong(), input.readLong(), input.readInt(), input.readInt(), input.readLong());
  }

  public void encode(ByteBuf output) {
    output
        .writeLong(uptimeMillis)
        .writeLong(cpuNanos)
        .writeInt(threadCount)
        .writeInt(peerCount)
        .writeLong(sentMessageCount);
  }
}
