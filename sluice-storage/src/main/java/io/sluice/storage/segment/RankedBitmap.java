package io.sluice.storage.segment;

import static io.sluice.storage.segment.VectorKernels.INTS;
import static io.sluice.storage.segment.VectorKernels.IS_ENABLED;
import static io.sluice.storage.segment.VectorKernels.LANES;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * One bit for each row of a block, at {@code bytes[position]}. The <em>rank</em> of a row is the
 * number of set bits before it. Each word of 64 bits follows the 16-bit rank of its first row.
 */
final class RankedBitmap {
  private static final int ENTRY_BYTES = Short.BYTES + Long.BYTES;
  private static final int[] LANE_BITS = IntStream.range(0, LANES).map(lane -> 1 << lane).toArray();

  private RankedBitmap() {}

  static int countBytes(int rowCount) {
    return ENTRY_BYTES * Math.ceilDiv(rowCount, Long.SIZE);
  }

  /** Writes the bits of the 64 rows from {@code firstRow}, which has {@code rank}. */
  static void writeWord(byte[] bytes, int position, int firstRow, int rank, long word) {
    BitPacking.writeInt(bytes, locateEntry(position, firstRow), rank);
    BitPacking.writeLong(bytes, locateEntry(position, firstRow) + Short.BYTES, word);
  }

  /** Returns 0 or 1. */
  static int getBit(byte[] bytes, int position, int row) {
    return (int) (readWord(bytes, position, row) >>> row) & 1;
  }

  static int getRank(byte[] bytes, int position, int row) {
    return (BitPacking.readInt(bytes, locateEntry(position, row)) & 0xFFFF)
        + Long.bitCount(readWord(bytes, position, row) & ((1L << row) - 1));
  }

  /** Returns the first row from {@code start} on with a set bit, which must exist. */
  static int findSetBit(byte[] bytes, int position, int start) {
    int row = start;
    while (readWord(bytes, position, row) >>> row == 0) {
      row = (row | (Long.SIZE - 1)) + 1;
    }
    return row + Long.numberOfTrailingZeros(readWord(bytes, position, row) >>> row);
  }

  /**
   * Expands values in place, from the last row to the first. Initially {@code target} has one value
   * for each rank of the rows {@code [start, end)}, from {@code shift + start} on. Afterwards
   * {@code target[shift + row]} has the value of the row's rank.
   *
   * @param hasDefault whether rows with a clear bit get {@code defaultValue} instead
   * @param isVectorized whether to use the Vector API
   */
  static void expandValues(
      byte[] bytes,
      int position,
      int start,
      int end,
      boolean hasDefault,
      int defaultValue,
      int[] target,
      int shift,
      boolean isVectorized) {
    int rankShift = shift + start - getRank(bytes, position, start);
    int keptBits = hasDefault ? 0 : -1;
    int vectorStart =
        IS_ENABLED && isVectorized ? Math.min(end, (start + LANES - 1) & -LANES) : end;
    int vectorEnd = Math.max(vectorStart, end & -LANES);
    expandScalars(
        bytes, position, vectorEnd, end, keptBits, defaultValue, target, shift, rankShift);
    if (vectorStart < vectorEnd) {
      expandVectors(
          bytes,
          position,
          vectorStart,
          vectorEnd,
          keptBits,
          defaultValue,
          target,
          shift,
          rankShift);
    }
    expandScalars(
        bytes, position, start, vectorStart, keptBits, defaultValue, target, shift, rankShift);
  }

  private static void expandScalars(
      byte[] bytes,
      int position,
      int start,
      int end,
      int keptBits,
      int defaultValue,
      int[] target,
      int shift,
      int rankShift) {
    if (start == end) {
      return;
    }
    int source = rankShift + getRank(bytes, position, end - 1) + getBit(bytes, position, end - 1);
    for (int row = end - 1; row >= start; row--) {
      int bit = getBit(bytes, position, row);
      source -= bit;
      target[shift + row] = defaultValue ^ ((defaultValue ^ target[source]) & (-bit | keptBits));
    }
  }

  private static void expandVectors(
      byte[] bytes,
      int position,
      int start,
      int end,
      int keptBits,
      int defaultValue,
      int[] target,
      int shift,
      int rankShift) {
    IntVector laneBits = IntVector.fromArray(INTS, LANE_BITS, 0);
    IntVector precedingBits = laneBits.sub(1);
    IntVector defaults = IntVector.broadcast(INTS, defaultValue);
    for (int row = end - LANES; row >= start; row -= LANES) {
      IntVector bits = IntVector.broadcast(INTS, (int) (readWord(bytes, position, row) >>> row));
      bits.and(precedingBits)
          .lanewise(VectorOperators.BIT_COUNT)
          .selectFrom(IntVector.fromArray(INTS, target, rankShift + getRank(bytes, position, row)))
          .blend(defaults, bits.and(laneBits).compare(VectorOperators.EQ, keptBits))
          .intoArray(target, shift + row);
    }
  }

  private static long readWord(byte[] bytes, int position, int row) {
    return BitPacking.readLong(bytes, locateEntry(position, row) + Short.BYTES);
  }

  private static int locateEntry(int position, int row) {
    return position + ENTRY_BYTES * (row >>> 6);
  }
}
