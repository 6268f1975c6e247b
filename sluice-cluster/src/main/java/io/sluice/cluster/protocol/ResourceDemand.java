package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;

/**
 * What a worker must grant before it starts its part of an attempt.
 *
 * @param minimumBytes the memory with which the attempt starts
 * @param isBacklogged whether the attempt is short, and one of very many of its tenant
 * @param lightMillis the time for which the attempt may still count as light
 * @param arrivalOrder lower for older queries; a preempted query keeps it
 */
public record ResourceDemand(
    long minimumBytes,
    CostClass costClass,
    boolean isBacklogged,
    short lightMillis,
    long arrivalOrder) {
  /** The {@code lightMillis} of an attempt that counts as light at any age. */
  public static final short UNLIMITED_MILLIS = Short.MAX_VALUE;

  public boolean isLightAfter(long elapsedNanos) {
    return lightMillis == UNLIMITED_MILLIS
        || TimeUnit.NANOSECONDS.toMillis(elapsedNanos) < lightMillis;
  }

  static ResourceDemand decode(ByteBuf input) {
    return new ResourceDemand(
        input.readLong(),
        CostClass.values()[input.readByte()],
        input.readBoolean(),
        input.readShort(),
        input.readLong());
  }

  void encode(ByteBuf output) {
    output
        .writeLong(minimumBytes)
        .writeByte(costClass.ordinal())
        .writeBoolean(isBacklogged)
        .writeShort(lightMillis)
        .writeLong(arrivalOrder);
  }
}
