package io.sluice.storage.parquet;

import io.sluice.columnar.LittleEndian;
import java.util.Arrays;

/** Decodes the RLE/bit-packing hybrid that holds levels, dictionary codes and booleans. */
final class HybridDecoder {
  /** Four values of this width lie in one word, at any offset within its first byte. */
  private static final int MAX_QUADRUPLE_WIDTH = 14;

  private final ByteInput input;
  private int bitWidth;
  private long runLength;
  private boolean isPackedRun;
  private int repeatedValue;

  /** The bits of the input's next byte that the current packed run has consumed. */
  private int bitOffset;

  HybridDecoder(ByteInput input) {
    this.input = input;
  }

  /** Starts decoding values of {@code bitWidth} bits at the position of the input. */
  void reset(int bitWidth) {
    if (bitWidth > Integer.SIZE) {
      throw new MalformedParquetException("bit_width=" + bitWidth + " exceeds 32");
    }
    this.bitWidth = bitWidth;
    runLength = 0;
  }

  /** Starts decoding bit-packed values that have no run headers, as PLAIN booleans are stored. */
  void resetToPacked(int bitWidth) {
    reset(bitWidth);
    runLength = Long.MAX_VALUE;
    isPackedRun = true;
    bitOffset = 0;
  }

  /** Skips the next {@code count} values if one run repeats {@code value} for all of them. */
  boolean skipRepeated(int value, int count) {
    startRun();
    if (isPackedRun || repeatedValue != value || runLength < count) {
      return false;
    }
    runLength -= count;
    return true;
  }

  void readValues(int[] target, int count) {
    for (int index = 0; index < count; ) {
      startRun();
      int length = (int) Math.min(runLength, count - index);
      if (isPackedRun) {
        unpackValues(target, index, length);
      } else {
        Arrays.fill(target, index, index + length, repeatedValue);
      }
      runLength -= length;
      index += length;
    }
  }

  void skipValues(int count) {
    for (int remaining = count; remaining > 0; ) {
      startRun();
      int length = (int) Math.min(runLength, remaining);
      if (isPackedRun) {
        advanceBits(length * bitWidth);
      }
      runLength -= length;
      remaining -= length;
    }
  }

  private void advanceBits(int bitCount) {
    input.consumeBytes((bitOffset + bitCount) / 8);
    bitOffset = (bitOffset + bitCount) & 7;
  }

  private void startRun() {
    while (runLength == 0) {
      int header = input.readVarint();
      isPackedRun = (header & 1) != 0;
      runLength = isPackedRun ? 8L * (header >>> 1) : header >>> 1;
      bitOffset = 0;
      if (!isPackedRun) {
        int offset = input.consumeBytes((bitWidth + 7) / 8);
        repeatedValue = (int) (LittleEndian.readLong(input.getBuffer(), offset) & getMask());
      }
    }
  }

  private void unpackValues(int[] target, int targetOffset, int count) {
    int width = bitWidth;
    long mask = getMask();
    int endBit = bitOffset + count * width;
    int offset = input.requireBytes((endBit + 7) / 8);
    byte[] bytes = input.getBuffer();
    int index = 0;
    int bit = bitOffset;
    for (; width <= MAX_QUADRUPLE_WIDTH && index < count - 3; index += 4, bit += 4 * width) {
      long word = LittleEndian.readLong(bytes, offset + (bit >>> 3)) >>> (bit & 7);
      target[targetOffset + index] = (int) (word & mask);
      target[targetOffset + index + 1] = (int) ((word >>> width) & mask);
      target[targetOffset + index + 2] = (int) ((word >>> (2 * width)) & mask);
      target[targetOffset + index + 3] = (int) ((word >>> (3 * width)) & mask);
    }
    for (; index < count; index++, bit += width) {
      long word = LittleEndian.readLong(bytes, offset + (bit >>> 3));
      target[targetOffset + index] = (int) ((word >>> (bit & 7)) & mask);
    }
    advanceBits(count * width);
  }

  private long getMask() {
    return (1L << bitWidth) - 1;
  }
}
