package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;

/**
 * What a worker must grant before it starts its part of an attempt.
 *
 * @param minimumBytes the memory with which the attempt starts
 * @param isBacklogged whether the attempt is short, and one of very many of its tenant
 * @param isWide whether the attempt has many workers
 * @param lightMillis the time for which the attempt may still count as light
 * @param arrivalOrder lower for older queries; a preempted query keeps it
 */
public record ResourceDemand(
    long minimumBytes,
    CostClass costClass,
    boolean isBacklogged,
    boolean isWide,
    short lightMillis,
    long arrivalOrder) {
  /** The {@code lightMillis} of an attempt that counts as light at any age. */
  public static final short UNLIMITED_MILLIS = Short.MAX_VALUE;

  private static final int MINIMUM_UNIT_BYTES = 1 << 10;
  private static final int COST_CLASS_MASK = 0b11;
  private static final int BACKLOGGED_FLAG = 1 << 2;
  private static final int WIDE_FLAG = 1 << 3;

  public boolean isLightAfter(long elapsedNanos) {
    return lightMillis == UNLIMITED_MILLIS
        || TimeUnit.NANOSECONDS.toMillis(elapsedNanos) < lightMillis;
  }

  static ResourceDemand decode(ByteBuf input) {
    long minimumBytes = input.readUnsignedInt() * MINIMUM_UNIT_BYTES;
    int flags = input.readByte();
    return new ResourceDemand(
        minimumBytes,
        CostClass.values()[flags & COST_CLASS_MASK],
        (flags & BACKLOGGED_FLAG) != 0,
        (flags & WIDE_FLAG) != 0,
        input.readShort(),
        input.readLong());
  }

  /** Rounds {@code minimumBytes} down to a kilobyte. */
  void encode(ByteBuf output) {
    output
        .writeInt(Math.toIntExact(minimumBytes / MINIMUM_UNIT_BYTES))
        .writeByte(
            costClass.ordinal() | (isBacklogged ? BACKLOGGED_FLAG : 0) | (isWide ? WIDE_FLAG : 0))
        .writeShort(lightMillis)
        .writeLong(arrivalOrder);
  }
}
