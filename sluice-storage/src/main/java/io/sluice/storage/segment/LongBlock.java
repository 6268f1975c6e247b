package io.sluice.storage.segment;

import io.sluice.storage.source.Int64Range;

/**
 * The 64-bit words of a block's rows, each as {@code base + ((high << shift) + low) * step}. The
 * high parts have the leading bits, so they keep the trend of sorted words.
 *
 * <pre>
 * base: long, step: long, shift: byte
 * an {@link IntBlock} of the high parts
 * an {@link IntBlock} of the low parts
 * </pre>
 */
final class LongBlock {
  private static final int SHIFT_OFFSET = 2 * Long.BYTES;
  private static final int HEADER_BYTES = SHIFT_OFFSET + 1;

  private LongBlock() {}

  /** Appends {@code count} of {@code words} from {@code start}, which lie in {@code bounds}. */
  static void writeWords(
      long[] words,
      int start,
      int count,
      Int64Range bounds,
      int[] highs,
      int[] lows,
      BodyWriter writer) {
    long base = bounds.low();
    long range = bounds.high() - base;
    long step = range > 0 && range < NumberPacker.MAX_EXACT_INTEGER ? range : 1;
    for (int index = start; index < start + count && step > 1; index++) {
      step = NumberPacker.computeCommonDivisor(words[index] - base, step);
    }
    int shift =
        Math.clamp(BitPacking.computeWidth(range / step) - (Integer.SIZE - 1L), 0, Integer.SIZE);
    for (int index = 0; index < count; index++) {
      long offset = words[start + index] - base;
      long code = step == 1 ? offset : offset / step;
      highs[index] = (int) (code >>> shift);
      lows[index] = (int) (code & ((1L << shift) - 1));
    }
    writer.reserveBytes(HEADER_BYTES).putLong(base).putLong(step).put((byte) shift);
    writer.appendInts(highs, count);
    writer.appendInts(lows, count);
  }

  static int locateHighs(int block) {
    return block + HEADER_BYTES;
  }

  static int locateLows(byte[] bytes, int block) {
    return IntBlock.locateEnd(bytes, locateHighs(block));
  }

  static int locateEnd(byte[] bytes, int block) {
    return IntBlock.locateEnd(bytes, locateLows(bytes, block));
  }

  /** Returns the high part that {@code word} has if the block contains it. */
  static int computeHigh(byte[] bytes, int block, long word) {
    return (int)
        (((word - getBase(bytes, block)) / getStep(bytes, block)) >>> bytes[block + SHIFT_OFFSET]);
  }

  /** Returns false if all low parts are 0, and the high parts are not negative. */
  static boolean hasLows(byte[] bytes, int block) {
    return bytes[block + SHIFT_OFFSET] > 0;
  }

  static long getWord(byte[] bytes, int block, int row) {
    int high = IntBlock.getValue(bytes, locateHighs(block), row);
    int low = IntBlock.getValue(bytes, locateLows(bytes, block), row);
    return getBase(bytes, block)
        + joinParts(high, low, bytes[block + SHIFT_OFFSET]) * getStep(bytes, block);
  }

  /**
   * Writes the word of the parts at each index in {@code [start, end)} to {@code target[offset +
   * index]}.
   */
  static void joinWords(
      byte[] bytes,
      int block,
      int[] highs,
      int[] lows,
      int start,
      int end,
      long[] target,
      int offset,
      boolean isVectorized) {
    long base = getBase(bytes, block);
    long step = getStep(bytes, block);
    int shift = bytes[block + SHIFT_OFFSET];
    int index =
        isVectorized
            ? VectorKernels.joinWords(highs, lows, start, end, base, step, shift, target, offset)
            : start;
    for (; index < end; index++) {
      target[offset + index] = base + joinParts(highs[index], lows[index], shift) * step;
    }
  }

  private static long joinParts(int high, int low, int shift) {
    return (Integer.toUnsignedLong(high) << shift) + Integer.toUnsignedLong(low);
  }

  static long getBase(byte[] bytes, int block) {
    return BitPacking.readLong(bytes, block);
  }

  static long getStep(byte[] bytes, int block) {
    return BitPacking.readLong(bytes, block + Long.BYTES);
  }
}
