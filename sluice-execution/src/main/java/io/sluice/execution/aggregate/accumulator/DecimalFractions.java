package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.PackedKernels;
import io.sluice.columnar.PackedRows;
import io.sluice.columnar.decimal.MutableInt128;
import org.jspecify.annotations.Nullable;

/**
 * Sums the doubles of {@link PackedRows} exactly, as integers.
 *
 * <p>Let r be the double nearest to {@code 1 / divisor}. The double nearest to {@code digits /
 * divisor} is {@code digits * r + residual * ulp(r)}, for an integer residual whose magnitude is at
 * most twice that of the digits. The sums of the digits and of the residuals thus give the exact
 * sum.
 */
public final class DecimalFractions {
  /** The greatest magnitude of a sum of digits or of residuals. */
  public static final long MAX_SUM = 1L << 58;

  private DecimalFractions() {}

  /** Returns the packed form of a vector of doubles, or null if it has none that qualifies. */
  public static @Nullable PackedRows findRows(ColumnVector vector) {
    return vector instanceof Int64Vector doubles
            && doubles.findDeferredRows() instanceof PackedRows rows
            && rows.isFloatingPoint()
            && PackedKernels.hasResiduals(rows.getBase())
        ? rows
        : null;
  }

  /** Appends the sum in the format of the second state column of {@link FloatSumAccumulator}. */
  public static void appendState(
      long digitSum, long residualSum, long divisor, BytesVector target) {
    MutableInt128 sum = new MutableInt128();
    int exponent = combineSums(digitSum, residualSum, divisor, sum);
    FloatSums.appendEncodedSum(sum, exponent, target);
  }

  /** Returns the exponent of the unit, a power of two, in which it sets {@code sum}. */
  static int combineSums(long digitSum, long residualSum, long divisor, MutableInt128 sum) {
    double reciprocal = 1.0 / divisor;
    double unit = Math.ulp(reciprocal);
    sum.set(digitSum);
    sum.multiply((long) (reciprocal / unit));
    sum.add(residualSum >> 63, residualSum);
    return Math.getExponent(unit);
  }
}
