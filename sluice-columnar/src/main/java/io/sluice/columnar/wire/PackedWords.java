package io.sluice.columnar.wire;

import io.sluice.columnar.LittleEndian;

/**
 * 64-bit values as their differences from {@code base}, in {@code bitCount} bits each. The encoding
 * is the bit count, the base and the differences. Every access takes a whole word, so an array
 * needs {@link WireColumn#PADDING_BYTES} after it, which a write may overwrite.
 */
record PackedWords(long base, int bitCount) {
  private static final int HEADER_BYTES = 1 + Long.BYTES;

  /** A wider difference could span nine bytes, so it takes a whole word. */
  private static final int MAX_PACKED_BIT_COUNT = Long.SIZE - Byte.SIZE;

  /** So many values end at a byte boundary, whatever their bit count. */
  private static final int CHUNK_LENGTH = 256;

  static PackedWords choosePacking(long[] values, int count) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    return coverRange(min, max);
  }

  static PackedWords coverRange(long min, long max) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    return new PackedWords(min, bitCount > MAX_PACKED_BIT_COUNT ? Long.SIZE : bitCount);
  }

  static PackedWords readHeader(byte[] data, int offset) {
    return new PackedWords(LittleEndian.readLong(data, offset + 1), data[offset]);
  }

  int getEncodedBytes(int count) {
    return HEADER_BYTES + Math.toIntExact(Math.ceilDiv((long) bitCount * count, Byte.SIZE));
  }

  /** Writes the header and the values, and returns the offset after them. */
  int writeValues(long[] values, int count, byte[] data, int offset) {
    packValues(values, count, data, writeHeader(data, offset));
    return offset + getEncodedBytes(count);
  }

  /** The same for the elements of {@code table} that {@code indexes[0, count)} selects. */
  int writeElements(int[] table, int[] indexes, int count, byte[] data, int offset) {
    long[] values = new long[Math.min(count, CHUNK_LENGTH)];
    int position = writeHeader(data, offset);
    for (int start = 0; start < count; start += CHUNK_LENGTH) {
      int length = Math.min(CHUNK_LENGTH, count - start);
      for (int index = 0; index < length; index++) {
        values[index] = table[indexes[start + index]];
      }
      packValues(values, length, data, position);
      position += CHUNK_LENGTH / Byte.SIZE * bitCount;
    }
    return offset + getEncodedBytes(count);
  }

  private int writeHeader(byte[] data, int offset) {
    data[offset] = (byte) bitCount;
    LittleEndian.writeLong(data, offset + 1, base);
    return offset + HEADER_BYTES;
  }

  private void packValues(long[] values, int count, byte[] data, int offset) {
    if (bitCount == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        LittleEndian.writeLong(data, offset + Long.BYTES * index, values[index] - base);
      }
    } else if (bitCount > 0) {
      int position = offset;
      long pendingBits = 0;
      int pendingCount = 0;
      for (int index = 0; index < count; index++) {
        pendingBits |= (values[index] - base) << pendingCount;
        pendingCount += bitCount;
        LittleEndian.writeLong(data, position, pendingBits);
        position += pendingCount >>> 3;
        pendingBits >>>= pendingCount & ~7;
        pendingCount &= 7;
      }
    }
  }

  /** Fills {@code target[0, count)} with the values from {@code startIndex} on. */
  void readValues(byte[] data, int offset, int startIndex, int count, long[] target) {
    long bit = locateValue(offset, startIndex);
    for (int index = 0; index < count; index++, bit += bitCount) {
      target[index] = readValue(data, bit);
    }
  }

  /** The same, with the element of {@code table} that each value indexes. */
  void lookUpValues(byte[] data, int offset, int startIndex, int count, int[] table, int[] target) {
    long bit = locateValue(offset, startIndex);
    for (int index = 0; index < count; index++, bit += bitCount) {
      target[index] = table[(int) readValue(data, bit)];
    }
  }

  private long locateValue(int offset, int index) {
    return (long) Byte.SIZE * (offset + HEADER_BYTES) + (long) index * bitCount;
  }

  private long readValue(byte[] data, long bit) {
    long mask = bitCount == Long.SIZE ? -1 : (1L << bitCount) - 1;
    return base + ((LittleEndian.readLong(data, (int) (bit >>> 3)) >>> (bit & 7)) & mask);
  }
}
