package io.sluice.columnar;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned little-endian access to byte arrays. */
public final class LittleEndian {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private LittleEndian() {}

  public static int readInt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  public static long readLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  /**
   * Returns up to eight of {@code length} bytes, padded with zeros. A negative length counts as 0.
   */
  public static long readPrefix(byte[] bytes, int offset, int length) {
    if (offset <= bytes.length - Long.BYTES) {
      return readLong(bytes, offset) & getPrefixMask(length);
    }
    long word = 0;
    for (int index = 0; index < Math.min(length, Long.BYTES); index++) {
      word |= (bytes[offset + index] & 0xFFL) << (Byte.SIZE * index);
    }
    return word;
  }

  /** Returns the mask of the first {@code length} bytes of a word, for any {@code length}. */
  private static long getPrefixMask(int length) {
    // A single shift could not move all 64 bits.
    int halfBitCount = Math.min(Math.max(length, 0), Long.BYTES) * (Byte.SIZE / 2);
    return ~(-1L << halfBitCount << halfBitCount);
  }

  public static void writeInt(byte[] bytes, int offset, int value) {
    INTS.set(bytes, offset, value);
  }

  public static void writeLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }
}
