package io.sluice.function.number;

import static io.sluice.columnar.decimal.NumericRounding.GROUP_DIGITS;

import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.columnar.decimal.Numerics;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * The scales of roots, logarithms and powers. PostgreSQL derives each from a rough estimate of the
 * result's decimal exponent, so the same digits need the same estimate, with its errors.
 */
final class ResultScales {
  /** PostgreSQL's approximation of the decimal logarithm of e. */
  static final double LOG10_E = 0.434294481903252;

  private static final double LN_10 = StrictMath.log(10);
  private static final BigDecimal TENTH = new BigDecimal("0.1");

  /** The significant digits of the logarithm from which a power is estimated. */
  private static final int ESTIMATED_DIGITS = 8;

  /** Below ten to this power, the logarithm of 1 + x is x in all estimated digits. */
  private static final int LINEAR_EXPONENT = -20;

  private ResultScales() {}

  /** Returns the scale of a result of about ten to the power of {@code exponent}. */
  static int chooseScale(double exponent, int operandScale) {
    return NumericRounding.chooseScale(
        (int) Math.clamp(exponent, -Numerics.MAX_DIGIT_COUNT, Numerics.MAX_DIGIT_COUNT),
        operandScale);
  }

  static int chooseRootScale(BigDecimal value) {
    return NumericRounding.chooseScale(
        NumericRounding.getWeight(value) * GROUP_DIGITS / 2 + 1, value.scale());
  }

  static int chooseExponentialScale(double argument, int operandScale) {
    return chooseScale(argument * LOG10_E, operandScale);
  }

  /** Estimates the decimal exponent of the natural logarithm of a positive {@code value}. */
  static int estimateLogarithmExponent(BigDecimal value) {
    BigDecimal distance = value.subtract(BigDecimal.ONE);
    if (distance.abs().compareTo(TENTH) <= 0) {
      return distance.signum() == 0 ? 0 : (int) Numerics.countIntegerDigits(distance) - 1;
    }
    return (int) StrictMath.log10(Math.abs(estimateLog10(value, 2) * LN_10));
  }

  /** Estimates the decimal logarithm of the magnitude of a power. */
  static double estimateIntegerPowerExponent(BigDecimal base, int exponent) {
    return base.signum() == 0 ? 0 : exponent * estimateLog10(base.abs(), 4);
  }

  /** Estimates the decimal logarithm of a power of a positive {@code base}. */
  static double estimatePowerExponent(BigDecimal base, BigDecimal exponent) {
    int logarithmExponent = estimateLogarithmExponent(base);
    int scale = Math.max(ESTIMATED_DIGITS - logarithmExponent, 0);
    BigDecimal logarithm;
    if (logarithmExponent < LINEAR_EXPONENT) {
      logarithm = base.subtract(BigDecimal.ONE);
    } else if (logarithmExponent < 0) {
      logarithm = BigDecimal.valueOf(StrictMath.log1p(base.subtract(BigDecimal.ONE).doubleValue()));
    } else {
      logarithm = BigDecimal.valueOf(estimateLogarithm(base));
    }
    return logarithm
            .setScale(scale, RoundingMode.HALF_UP)
            .multiply(exponent)
            .setScale(scale, RoundingMode.HALF_UP)
            .doubleValue()
        * LOG10_E;
  }

  /** Estimates the natural logarithm of a positive {@code value}, with an absolute error. */
  private static double estimateLogarithm(BigDecimal value) {
    return estimateLog10(value, 4) * LN_10;
  }

  /** Returns the decimal logarithm of the first {@code groupCount} groups of digits. */
  private static double estimateLog10(BigDecimal value, int groupCount) {
    int exponent = GROUP_DIGITS * (NumericRounding.getWeight(value) + 1 - groupCount);
    return StrictMath.log10((double) value.scaleByPowerOfTen(-exponent).longValue()) + exponent;
  }
}
