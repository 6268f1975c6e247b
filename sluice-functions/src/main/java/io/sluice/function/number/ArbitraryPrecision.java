package io.sluice.function.number;

import static io.sluice.columnar.decimal.NumericRounding.GROUP_DIGITS;
import static io.sluice.columnar.decimal.NumericRounding.getWeight;

import io.sluice.columnar.decimal.NumericRounding;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Exponentials, logarithms and powers with PostgreSQL's series and working scales. Its result near
 * a tie depends on how the intermediate values are rounded, so a more precise one would differ in
 * the last digit.
 */
final class ArbitraryPrecision {
  /** The digits that intermediate values have beyond those of the result. */
  static final int GUARD_DIGITS = 8;

  private static final double LOG10_2 = 0.301029995663981;
  private static final double MAX_SERIES_ARGUMENT = 0.01;
  private static final BigDecimal MIN_SERIES_VALUE = new BigDecimal("0.9");
  private static final BigDecimal MAX_SERIES_VALUE = new BigDecimal("1.1");

  private ArbitraryPrecision() {}

  /** Returns e to the power of {@code value}, which is below 10^5 in magnitude. */
  static BigDecimal computeExponential(BigDecimal value, int scale) {
    double estimate = value.doubleValue();
    int halvingCount = 0;
    while (Math.scalb(Math.abs(estimate), -halvingCount) > MAX_SERIES_ARGUMENT) {
      halvingCount++;
    }
    int exponent = (int) (estimate * ResultScales.LOG10_E);
    int digitCount =
        Math.max(1 + exponent + scale + (int) (halvingCount * LOG10_2), 0) + GUARD_DIGITS;
    int workingScale = digitCount - 1;
    BigDecimal reduced =
        divideByInteger(value, 1 << halvingCount, Math.max(value.scale(), 0) + halvingCount);
    // Further digits of a long argument would only slow each product.
    reduced = roundTo(reduced, Math.min(reduced.scale(), 2 * workingScale));
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = reduced;
    for (int index = 2; term.signum() != 0; index++) {
      sum = sum.add(term);
      term = divideByInteger(roundTo(term.multiply(reduced), workingScale), index, workingScale);
    }
    for (int count = 0; count < halvingCount; count++) {
      sum = multiplyToDigits(sum, sum, digitCount);
    }
    return roundTo(sum, scale);
  }

  /** Returns the natural logarithm of a positive {@code value}. */
  static BigDecimal computeLogarithm(BigDecimal value, int scale) {
    BigDecimal reduced = value;
    int rootCount = 0;
    while (reduced.compareTo(MIN_SERIES_VALUE) <= 0 || reduced.compareTo(MAX_SERIES_VALUE) >= 0) {
      reduced =
          NumericRounding.computeSquareRoot(
              reduced, scale - getWeight(reduced) * GROUP_DIGITS / 2 + GUARD_DIGITS);
      rootCount++;
    }
    int workingScale = scale + (int) ((rootCount + 1) * LOG10_2) + GUARD_DIGITS;
    // Half the logarithm is z + z^3 / 3 + z^5 / 5 + ..., with z = (x - 1) / (x + 1).
    BigDecimal power =
        reduced
            .subtract(BigDecimal.ONE)
            .divide(reduced.add(BigDecimal.ONE), workingScale, RoundingMode.HALF_UP);
    BigDecimal square = roundTo(power.multiply(power), workingScale);
    BigDecimal sum = BigDecimal.ZERO;
    BigDecimal term = power;
    for (int index = 3; term.signum() != 0; index += 2) {
      sum = sum.add(term);
      power = roundTo(power.multiply(square), workingScale);
      term = divideByInteger(power, index, workingScale);
    }
    return roundTo(sum.multiply(BigDecimal.valueOf(2L << rootCount)), scale);
  }

  /** Returns a power of about ten to the {@code resultExponent}, by repeated squaring. */
  static BigDecimal computeIntegerPower(
      BigDecimal base, int exponent, double resultExponent, int scale) {
    if (exponent == 0 || exponent == 2) {
      return roundTo(base.pow(exponent), scale);
    }
    long magnitude = Math.abs((long) exponent);
    int digitCount =
        1 + scale + (int) resultExponent + (int) StrictMath.log((double) magnitude) + GUARD_DIGITS;
    BigDecimal square = base;
    BigDecimal product = magnitude % 2 == 1 ? base : BigDecimal.ONE;
    for (long bits = magnitude >> 1; bits > 0; bits >>= 1) {
      square = multiplyToDigits(square, square, digitCount);
      if (bits % 2 == 1) {
        product = multiplyToDigits(square, product, digitCount);
      }
    }
    return exponent < 0
        ? BigDecimal.ONE.divide(product, scale, RoundingMode.HALF_UP)
        : roundTo(product, scale);
  }

  static BigDecimal roundTo(BigDecimal value, int scale) {
    return value.setScale(scale, RoundingMode.HALF_UP);
  }

  /** Keeps about {@code digitCount} significant digits, and all before the point. */
  private static BigDecimal multiplyToDigits(BigDecimal left, BigDecimal right, int digitCount) {
    BigDecimal product = left.multiply(right);
    int scale = Math.max(digitCount - (getWeight(left) + getWeight(right)) * GROUP_DIGITS, 0);
    return roundTo(product, Math.min(scale, product.scale()));
  }

  private static BigDecimal divideByInteger(BigDecimal value, int divisor, int scale) {
    return value.divide(BigDecimal.valueOf(divisor), scale, RoundingMode.HALF_UP);
  }
}
