package io.sluice.columnar.decimal;

import io.sluice.columnar.BytesVector;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** The scales to which PostgreSQL rounds results that have no exact decimal form. */
public final class NumericRounding {
  /** The greatest scale of a rounded result. */
  public static final int MAX_ROUNDED_SCALE = 1_000;

  /** PostgreSQL stores a number in groups of this many digits, and estimates from the first. */
  public static final int GROUP_DIGITS = 4;

  private static final int SIGNIFICANT_DIGITS = 16;

  private NumericRounding() {}

  /**
   * Returns the scale that keeps about 16 significant digits, and at least {@code operandScale}.
   *
   * @param exponent the estimated decimal exponent of the result
   */
  public static int chooseScale(int exponent, int operandScale) {
    return Math.clamp(Math.max(SIGNIFICANT_DIGITS - exponent, operandScale), 0, MAX_ROUNDED_SCALE);
  }

  /** Returns the exponent of the first nonzero group of {@code number}, in groups; 0 for zero. */
  public static int getWeight(BigDecimal number) {
    return number.signum() == 0
        ? 0
        : Math.floorDiv(number.precision() - number.scale() - 1, GROUP_DIGITS);
  }

  /** Divides by a {@code divisor} that is not zero. */
  public static BigDecimal divideNumbers(BigDecimal dividend, BigDecimal divisor) {
    int scale =
        chooseQuotientScale(
            getWeight(dividend) - getWeight(divisor),
            getLeadingGroup(dividend) <= getLeadingGroup(divisor),
            Math.max(dividend.scale(), divisor.scale()));
    return dividend.divide(divisor, scale, RoundingMode.HALF_UP);
  }

  /**
   * Like {@link #divideNumbers}, for unscaled values and without an allocation. Sets the unscaled
   * {@code quotient} and returns its scale, or returns -1 if 128 bits do not suffice.
   */
  public static int tryDivide(
      long dividend, int dividendScale, long divisor, int divisorScale, MutableInt128 quotient) {
    if (dividend == Long.MIN_VALUE || divisor == Long.MIN_VALUE) {
      return -1;
    }
    int dividendWeight = getUnscaledWeight(dividend, dividendScale);
    int divisorWeight = getUnscaledWeight(divisor, divisorScale);
    long divisorGroup = dropDigits(Math.abs(divisor), divisorScale + GROUP_DIGITS * divisorWeight);
    int scale =
        chooseQuotientScale(
            dividendWeight - divisorWeight,
            hasGroupAtMost(
                Math.abs(dividend), dividendScale + GROUP_DIGITS * dividendWeight, divisorGroup),
            Math.max(dividendScale, divisorScale));
    int addedDigitCount = scale - dividendScale + divisorScale;
    quotient.set(dividend);
    if (addedDigitCount < 0 || !quotient.scaleUp(addedDigitCount)) {
      return -1;
    }
    quotient.divideRounded(divisor);
    return scale;
  }

  /**
   * Appends the quotient of an unscaled {@code sum} and a positive {@code count}. Overwrites the
   * sum.
   */
  public static void appendAverage(MutableInt128 sum, int scale, long count, BytesVector target) {
    long high = sum.getHigh();
    long low = sum.getLow();
    int quotientScale = sum.fitsInLong() ? tryDivide(low, scale, count, 0, sum) : -1;
    if (quotientScale >= 0) {
      Numerics.appendUnscaled(sum, quotientScale, target);
    } else {
      sum.set(high, low);
      Numerics.appendNumber(
          divideNumbers(sum.toBigDecimal(scale), BigDecimal.valueOf(count)), target);
    }
  }

  private static int chooseQuotientScale(
      int weightDifference, boolean dividendGroupIsAtMost, int operandScale) {
    return chooseScale(
        GROUP_DIGITS * (weightDifference - (dividendGroupIsAtMost ? 1 : 0)), operandScale);
  }

  private static int getUnscaledWeight(long unscaled, int scale) {
    long magnitude = Math.abs(unscaled);
    // 1233 / 4096 approximates log10(2), so the estimate is the digit count or one less.
    int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233) >> 12;
    int exponent = estimate + (int) ((magnitude - Decimals.getPowerOfTen(estimate)) >> 63);
    return unscaled == 0 ? 0 : (exponent - scale) >> Integer.numberOfTrailingZeros(GROUP_DIGITS);
  }

  /** Returns whether {@link #dropDigits} gives at most {@code group}, without a division. */
  private static boolean hasGroupAtMost(long magnitude, int digitCount, long group) {
    if (digitCount <= 0 || magnitude == 0) {
      return magnitude == 0 || dropDigits(magnitude, digitCount) <= group;
    }
    long power = Decimals.getPowerOfTen(digitCount);
    return Math.multiplyHigh(group + 1, power) != 0
        || Long.compareUnsigned(magnitude, (group + 1) * power) < 0;
  }

  /** Removes the last {@code digitCount} digits, or appends zeros if that is negative. */
  private static long dropDigits(long magnitude, int digitCount) {
    long power = magnitude == 0 ? 1 : Decimals.getPowerOfTen(Math.abs(digitCount));
    return digitCount <= 0 ? magnitude * power : magnitude / power;
  }

  /** Returns the root of a {@code number} that is not negative, rounded to {@code scale}. */
  public static BigDecimal computeSquareRoot(BigDecimal number, int scale) {
    // Truncation to one more digit does not change how the root rounds.
    int rootScale = scale + 1;
    return new BigDecimal(
            number.setScale(2 * rootScale, RoundingMode.DOWN).unscaledValue().sqrt(), rootScale)
        .setScale(scale, RoundingMode.HALF_UP);
  }

  private static int getLeadingGroup(BigDecimal number) {
    return Math.abs(number.scaleByPowerOfTen(-GROUP_DIGITS * getWeight(number)).intValue());
  }
}
