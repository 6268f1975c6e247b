package io.sluice.storage.segment;

import static jdk.incubator.vector.VectorOperators.ULE;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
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
  static final VectorSpecies<Integer> INTS = createSpecies(int.class, BITS);
  static final int[] LANE_INDEXES = IntStream.range(0, LANES).toArray();

  private VectorKernels() {}

  /** Sets {@code target[index]} to {@code source[shift + rows[index]]} in {@code [start, end)}. */
  static void gatherInts(int[] source, int shift, int[] rows, int start, int end, int[] target) {
    int index = start;
    for (; IS_ENABLED && index <= end - LANES; index += LANES) {
      IntVector.fromArray(INTS, source, shift, rows, index).intoArray(target, index);
    }
    for (; index < end; index++) {
      target[index] = source[shift + rows[index]];
    }
  }

  /** Writes {@code start + index} for each code in {@code [low, high]} and returns their count. */
  static int selectRange(int[] codes, int count, int low, int high, int start, int[] rows) {
    int selectedCount = 0;
    int index = 0;
    for (; IS_ENABLED && index <= count - LANES; index += LANES) {
      VectorMask<Integer> matches =
          IntVector.fromArray(INTS, codes, index).sub(low).compare(ULE, high - low);
      IntVector candidates = IntVector.fromArray(INTS, LANE_INDEXES, 0).add(start + index);
      candidates.compress(matches).intoArray(rows, selectedCount);
      selectedCount += matches.trueCount();
    }
    for (; index < count; index++) {
      rows[selectedCount] = start + index;
      selectedCount += ~((codes[index] - low) | (high - codes[index])) >>> 31;
    }
    return selectedCount;
  }

  /** Keeps each row whose code is in {@code [low, high]} and returns their count. */
  static int retainRange(int[] codes, int count, int low, int high, int[] rows) {
    int selectedCount = 0;
    int index = 0;
    for (; IS_ENABLED && index <= count - LANES; index += LANES) {
      VectorMask<Integer> matches =
          IntVector.fromArray(INTS, codes, index).sub(low).compare(ULE, high - low);
      IntVector.fromArray(INTS, rows, index).compress(matches).intoArray(rows, selectedCount);
      selectedCount += matches.trueCount();
    }
    for (; index < count; index++) {
      rows[selectedCount] = rows[index];
      selectedCount += ~((codes[index] - low) | (high - codes[index])) >>> 31;
    }
    return selectedCount;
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
