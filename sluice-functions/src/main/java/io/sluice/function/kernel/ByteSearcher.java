package io.sluice.function.kernel;

import io.sluice.columnar.LittleEndian;
import java.util.Arrays;

/** Finds a byte string by testing its first and last byte at eight positions at a time. */
public final class ByteSearcher {
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  /** Comparing this many bytes takes about one step of {@link Invocation#chargeWork}. */
  private static final int BYTES_PER_STEP = 256;

  private final byte[] needle;

  /** The first eight bytes of the needle, and a mask of those that exist. */
  private final long prefix;

  private final long prefixMask;

  public ByteSearcher(byte[] needle) {
    this.needle = needle;
    this.prefix = LittleEndian.readLong(Arrays.copyOf(needle, Long.BYTES), 0);
    this.prefixMask = needle.length >= Long.BYTES ? -1 : (1L << (Byte.SIZE * needle.length)) - 1;
  }

  /** Returns the searcher for an argument, and charges the worst case of searching the first. */
  public static ByteSearcher getSearcher(Row row, int index) {
    if (row.getLength(index) > Long.BYTES) {
      row.getCall().chargeWork((long) row.getLength(0) * row.getLength(index) / BYTES_PER_STEP);
    }
    return row.getPrepared(
        index,
        index,
        ByteSearcher.class,
        current -> new ByteSearcher(current.getValue(index).toBytes()));
  }

  public int getLength() {
    return needle.length;
  }

  /** Returns the offset of the first occurrence within {@code data[start, end)}, or -1. */
  public int findFirst(byte[] data, int start, int end) {
    int length = needle.length;
    if (length == 0) {
      return start;
    }
    int lastStart = end - length;
    long firstBytes = (needle[0] & 0xFFL) * LOW_BITS;
    long lastBytes = (needle[length - 1] & 0xFFL) * LOW_BITS;
    int wordLimit = Math.min(lastStart, data.length - length - Long.BYTES);
    int index = start;
    for (; index <= wordLimit; index += Long.BYTES) {
      long mismatches =
          (LittleEndian.readLong(data, index) ^ firstBytes)
              | (LittleEndian.readLong(data, index + length - 1) ^ lastBytes);
      for (long zeros = (mismatches - LOW_BITS) & ~mismatches & HIGH_BITS;
          zeros != 0;
          zeros &= zeros - 1) {
        int candidate = index + (Long.numberOfTrailingZeros(zeros) >>> 3);
        if (candidate <= lastStart && occursAt(data, candidate)) {
          return candidate;
        }
      }
    }
    for (; index <= lastStart; index++) {
      if (data[index] == needle[0] && occursAt(data, index)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns 1 if {@code data[start, end)} is the needle, else 0; a short one needs no branch. */
  public long testEquality(byte[] data, int start, int end) {
    long difference = (long) end - start - needle.length;
    if (start <= data.length - Long.BYTES) {
      difference |= (LittleEndian.readLong(data, start) & prefixMask) ^ prefix;
      if (needle.length <= Long.BYTES) {
        return ~(difference | -difference) >>> 63;
      }
    }
    return difference == 0 && occursAt(data, start) ? 1 : 0;
  }

  public boolean occursAt(byte[] data, int offset) {
    if (needle.length <= Long.BYTES && offset <= data.length - Long.BYTES) {
      return (LittleEndian.readLong(data, offset) & prefixMask) == prefix;
    }
    return Arrays.equals(data, offset, offset + needle.length, needle, 0, needle.length);
  }
}
