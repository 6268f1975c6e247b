package io.sluice.storage.segment;

import static jdk.incubator.vector.VectorOperators.ULE;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The scan loops that C2 does not vectorize by itself. Below 256 bits the hardware lacks the
 * required shapes or a compress operation, so only the scalar tail of each loop runs.
 */
final class VectorKernels {
  static final boolean IS_ENABLED = IntVector.SPECIES_PREFERRED.vectorBitSize() >= 256;
  private static final int BITS = IntVector.SPECIES_PREFERRED.vectorBitSize() >= 512 ? 512 : 256;
  static final int LANES = BITS / Integer.SIZE;
  static final long LANE_MASK = (1L << LANES) - 1;
  static final VectorSpecies<Integer> INTS = createSpecies(int.class, BITS);
  private static final VectorSpecies<Integer> HALF_INTS = createSpecies(int.class, BITS / 2);
  private static final VectorSpecies<Long> LONGS = createSpecies(long.class, BITS);
  static final int[] LANE_INDEXES = IntStream.range(0, LANES).toArray();

  private VectorKernels() {}

  /**
   * Appends the {@code values} of the selected rows in {@code [start, end)}, which are multiples of
   * {@link #LANES}, at {@code target[index]}, and returns the next index. Stores whole vectors.
   *
   * @param wordShift the index in {@code bitmap} of the word that has row 0
   */
  static int compressValues(
      int[] values, long[] bitmap, int wordShift, int start, int end, int[] target, int index) {
    int next = index;
    for (int row = start; row < end; row += LANES) {
      long bits = (bitmap[wordShift + (row >>> 6)] >>> row) & LANE_MASK;
      IntVector.fromArray(INTS, values, row)
          .compress(VectorMask.fromLong(INTS, bits))
          .intoArray(target, next);
      next += Long.bitCount(bits);
    }
    return next;
  }

  /**
   * Writes {@code start + index} for each code in {@code [low, high]} and returns their count. Also
   * writes a bit for each code to {@code matchBits}, which is padded.
   */
  static int selectRange(
      int[] codes, int count, int low, int high, int start, int[] rows, byte[] matchBits) {
    int selectedCount = 0;
    int index = 0;
    for (; IS_ENABLED && index <= count - LANES; index += LANES) {
      VectorMask<Integer> matches =
          IntVector.fromArray(INTS, codes, index).sub(low).compare(ULE, high - low);
      IntVector candidates = IntVector.fromArray(INTS, LANE_INDEXES, 0).add(start + index);
      candidates.compress(matches).intoArray(rows, selectedCount);
      int bits = (int) matches.toLong();
      BitPacking.writeInt(matchBits, index >>> 3, bits);
      selectedCount += Integer.bitCount(bits);
    }
    for (; index < count; index++) {
      rows[selectedCount] = start + index;
      selectedCount += matchCode(codes, index, low, high, matchBits);
    }
    return selectedCount;
  }

  /** Like {@link #selectRange}, but keeps the elements of {@code rows}. */
  static int retainRange(int[] codes, int count, int low, int high, int[] rows, byte[] matchBits) {
    int selectedCount = 0;
    int index = 0;
    for (; IS_ENABLED && index <= count - LANES; index += LANES) {
      VectorMask<Integer> matches =
          IntVector.fromArray(INTS, codes, index).sub(low).compare(ULE, high - low);
      IntVector.fromArray(INTS, rows, index).compress(matches).intoArray(rows, selectedCount);
      int bits = (int) matches.toLong();
      BitPacking.writeInt(matchBits, index >>> 3, bits);
      selectedCount += Integer.bitCount(bits);
    }
    for (; index < count; index++) {
      rows[selectedCount] = rows[index];
      selectedCount += matchCode(codes, index, low, high, matchBits);
    }
    return selectedCount;
  }

  /** Writes and returns the bit of one code. Only vector kernels use the written bits. */
  private static int matchCode(int[] codes, int index, int low, int high, byte[] matchBits) {
    int bit = ~((codes[index] - low) | (high - codes[index])) >>> 31;
    if (IS_ENABLED) {
      int precedingBits = matchBits[index >>> 3] & ((1 << (index & 7)) - 1);
      matchBits[index >>> 3] = (byte) (precedingBits | (bit << (index & 7)));
    }
    return bit;
  }

  /** Does {@link LongBlock#joinWords} for whole vectors, and returns the first remaining index. */
  static int joinWords(
      int[] highs,
      int[] lows,
      int start,
      int end,
      long base,
      long step,
      int shift,
      long[] target,
      int offset) {
    int index = start;
    for (; IS_ENABLED && index <= end - LANES / 2; index += LANES / 2) {
      IntVector high = IntVector.fromArray(HALF_INTS, highs, index);
      IntVector low = IntVector.fromArray(HALF_INTS, lows, index);
      ((LongVector) high.convertShape(VectorOperators.ZERO_EXTEND_I2L, LONGS, 0))
          .lanewise(VectorOperators.LSHL, shift)
          .add(low.convertShape(VectorOperators.ZERO_EXTEND_I2L, LONGS, 0))
          .mul(step)
          .add(base)
          .intoArray(target, offset + index);
    }
    return index;
  }

  /** Replaces each code, which is below 32, with that bit of {@code bits}. */
  static void lookUpBits(int[] codes, int count, int bits) {
    int index = 0;
    for (; IS_ENABLED && index <= count - LANES; index += LANES) {
      IntVector shifts = IntVector.fromArray(INTS, codes, index);
      IntVector.broadcast(INTS, bits)
          .lanewise(VectorOperators.LSHR, shifts)
          .and(1)
          .intoArray(codes, index);
    }
    for (; index < count; index++) {
      codes[index] = (bits >>> codes[index]) & 1;
    }
  }

  private static <E> VectorSpecies<E> createSpecies(Class<E> elementType, int bits) {
    return VectorSpecies.of(elementType, VectorShape.forBitSize(bits));
  }
}
