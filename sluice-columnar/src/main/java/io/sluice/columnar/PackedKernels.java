package io.sluice.columnar;

import static jdk.incubator.vector.VectorOperators.I2D;
import static jdk.incubator.vector.VectorOperators.I2L;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Vector loops over the codes of {@link PackedRows}. Below 256 bits, only their scalar tails run.
 */
public final class PackedKernels {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> HALF_INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(Math.max(64, LONGS.vectorBitSize() / 2)));
  private static final boolean IS_ENABLED = LONGS.vectorBitSize() >= 256;
  private static final int LANES = LONGS.length();

  private PackedKernels() {}

  /** Writes the wrapping {@code base + code * step} for each code. */
  public static void decodeIntegers(int[] codes, int count, long base, long step, long[] target) {
    int row = 0;
    for (; IS_ENABLED && row <= count - LANES; row += LANES) {
      ((LongVector) IntVector.fromArray(HALF_INTS, codes, row).convertShape(I2L, LONGS, 0))
          .mul(step)
          .add(base)
          .intoArray(target, row);
    }
    for (; row < count; row++) {
      target[row] = base + codes[row] * step;
    }
  }

  /** Writes the bits of {@code (base + code) / divisor} for each code. */
  static void decodeDoubles(int[] codes, int count, double base, double divisor, long[] target) {
    int row = 0;
    for (; IS_ENABLED && row <= count - LANES; row += LANES) {
      ((DoubleVector) IntVector.fromArray(HALF_INTS, codes, row).convertShape(I2D, DOUBLES, 0))
          .add(base)
          .div(divisor)
          .reinterpretAsLongs()
          .intoArray(target, row);
    }
    for (; row < count; row++) {
      target[row] = Double.doubleToRawLongBits((base + codes[row]) / divisor);
    }
  }

  /** Returns the sum of {@code codes[startRow, endRow)}. */
  public static long sumCodes(int[] codes, int startRow, int endRow) {
    LongVector sums = LongVector.zero(LONGS);
    int row = startRow;
    for (; IS_ENABLED && row <= endRow - LANES; row += LANES) {
      sums = sums.add(IntVector.fromArray(HALF_INTS, codes, row).convertShape(I2L, LONGS, 0));
    }
    long sum = sums.reduceLanes(VectorOperators.ADD);
    for (; row < endRow; row++) {
      sum += codes[row];
    }
    return sum;
  }
}
