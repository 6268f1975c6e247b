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
    int row =
        Long.bitCount(step) == 1
            ? shiftIntegers(codes, count, base, Long.numberOfTrailingZeros(step), target)
            : 0;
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

  /** Spares the slow 64-bit multiplication. Returns the number of rows that it has written. */
  private static int shiftIntegers(int[] codes, int count, long base, int shift, long[] target) {
    int row = 0;
    for (; IS_ENABLED && row <= count - LANES; row += LANES) {
      ((LongVector) IntVector.fromArray(HALF_INTS, codes, row).convertShape(I2L, LONGS, 0))
          .lanewise(VectorOperators.LSHL, shift)
          .add(base)
          .intoArray(target, row);
    }
    return row;
  }

  /**
   * Writes the bits of {@code (base + code) / divisor} for each code.
   *
   * <p>Vectors multiply by the reciprocal in two parts, which is exact to 2^-104 before it is
   * rounded. The quotient is at least {@code ulp / (2 * divisor)} from any midpoint between two
   * doubles, so both round to the same double.
   */
  static void decodeDoubles(int[] codes, int count, double base, double divisor, long[] target) {
    int row = 0;
    if (IS_ENABLED) {
      DoubleVector reciprocal = DoubleVector.broadcast(DOUBLES, 1 / divisor);
      double reciprocalError = computeReciprocalError(divisor);
      for (; row <= count - LANES; row += LANES) {
        DoubleVector digits =
            ((DoubleVector)
                    IntVector.fromArray(HALF_INTS, codes, row).convertShape(I2D, DOUBLES, 0))
                .add(base);
        digits
            .fma(reciprocal, digits.mul(reciprocalError))
            .reinterpretAsLongs()
            .intoArray(target, row);
      }
    }
    for (; row < count; row++) {
      target[row] = Double.doubleToRawLongBits((base + codes[row]) / divisor);
    }
  }

  /**
   * Writes by how much each double exceeds {@code (base + code) * r}, in units of {@code ulp(r)},
   * where r is the double nearest to the reciprocal of the divisor. The base must satisfy {@link
   * #hasResiduals}.
   */
  public static void computeResiduals(PackedRows rows, int count, long[] target) {
    computeResiduals(
        rows.getCodes(), count, (double) rows.getBase(), (double) rows.getStep(), target);
  }

  /** The same for residuals that fit in an int. */
  public static void computeResiduals(PackedRows rows, int count, int[] target) {
    int[] codes = rows.getCodes();
    double base = (double) rows.getBase();
    double divisor = (double) rows.getStep();
    double reciprocal = 1 / divisor;
    double reciprocalError = computeReciprocalError(divisor);
    double converter = getConverter(reciprocal);
    int row = 0;
    for (; IS_ENABLED && row <= count - LANES; row += LANES) {
      DoubleVector digits =
          ((DoubleVector) IntVector.fromArray(HALF_INTS, codes, row).convertShape(I2D, DOUBLES, 0))
              .add(base);
      DoubleVector quotients =
          digits.fma(DoubleVector.broadcast(DOUBLES, reciprocal), digits.mul(reciprocalError));
      // The low half of the converter's bits is 0.
      ((IntVector)
              digits
                  .fma(DoubleVector.broadcast(DOUBLES, -reciprocal), quotients)
                  .add(converter)
                  .reinterpretAsLongs()
                  .convertShape(VectorOperators.L2I, HALF_INTS, 0))
          .intoArray(target, row);
    }
    for (; row < count; row++) {
      target[row] = (int) computeResidual(base + codes[row], divisor, reciprocal, converter);
    }
  }

  private static void computeResiduals(
      int[] codes, int count, double base, double divisor, long[] target) {
    double reciprocal = 1 / divisor;
    double reciprocalError = computeReciprocalError(divisor);
    double converter = getConverter(reciprocal);
    long converterBits = Double.doubleToRawLongBits(converter);
    int row = 0;
    for (; IS_ENABLED && row <= count - LANES; row += LANES) {
      DoubleVector digits =
          ((DoubleVector) IntVector.fromArray(HALF_INTS, codes, row).convertShape(I2D, DOUBLES, 0))
              .add(base);
      DoubleVector quotients =
          digits.fma(DoubleVector.broadcast(DOUBLES, reciprocal), digits.mul(reciprocalError));
      digits
          .fma(DoubleVector.broadcast(DOUBLES, -reciprocal), quotients)
          .add(converter)
          .reinterpretAsLongs()
          .sub(converterBits)
          .intoArray(target, row);
    }
    for (; row < count; row++) {
      target[row] = computeResidual(base + codes[row], divisor, reciprocal, converter);
    }
  }

  /**
   * Returns whether {@link #computeResiduals} is exact and fast, and a batch's digits sum to below
   * 2^57.
   */
  public static boolean hasResiduals(long base) {
    // Math.fma is an instruction wherever vectors have 256 bits.
    return IS_ENABLED && Math.abs(base) <= 1L << 45;
  }

  /**
   * Returns the sum of some residuals or {@link PackedRows#NO_SUM}. It needs no compiled vector
   * code.
   */
  public static long trySumResiduals(
      int[] codes, int startRow, int endRow, long base, long divisor) {
    if (!hasResiduals(base)) {
      return PackedRows.NO_SUM;
    }
    double reciprocal = 1.0 / divisor;
    double converter = getConverter(reciprocal);
    long sum = 0;
    for (int row = startRow; row < endRow; row++) {
      sum += computeResidual((double) (base + codes[row]), (double) divisor, reciprocal, converter);
    }
    return sum;
  }

  private static long computeResidual(
      double digits, double divisor, double reciprocal, double converter) {
    return Double.doubleToRawLongBits(Math.fma(digits, -reciprocal, digits / divisor) + converter)
        - Double.doubleToRawLongBits(converter);
  }

  /**
   * Returns a number whose last place is the unit, so that adding it converts a residual to an
   * integer.
   */
  private static double getConverter(double reciprocal) {
    return 0x1.8p52 * Math.ulp(reciprocal);
  }

  private static double computeReciprocalError(double divisor) {
    return Math.fma(-1 / divisor, divisor, 1) / divisor;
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
