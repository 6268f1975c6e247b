package io.sluice.function.number;

import io.sluice.columnar.DataType;
import io.sluice.columnar.decimal.Decimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** The exact sum of two doubles, which has about 31 significant digits. */
record DoubleDouble(double high, double low) {
  /** In units of the last digit: how near a tie PostgreSQL's own error can decide the rounding. */
  private static final double TIE_MARGIN = 1e-4;

  private static final DoubleDouble ONE = new DoubleDouble(1, 0);
  private static final DoubleDouble STEP =
      new DoubleDouble(
          0x1.62e42fefa39efp-1 / Power.STEP_COUNT, 0x1.abc9e3b39803fp-56 / Power.STEP_COUNT);
  private static final DoubleDouble INVERSE_120 = ONE.divide(fromLong(120));

  static DoubleDouble fromLong(long value) {
    return addExactly((double) (value & -(1L << 32)), (double) (value & 0xFFFF_FFFFL));
  }

  /** Returns whether {@link #fromDecimal} accepts {@code number}. */
  static boolean canConvert(BigDecimal number) {
    return Math.max(number.precision(), number.scale()) <= DataType.MAX_DECIMAL_PRECISION;
  }

  /** Converts a {@code number} whose scale is not negative. */
  static DoubleDouble fromDecimal(BigDecimal number) {
    BigInteger unscaled = number.unscaledValue();
    long lowWord = unscaled.longValue();
    DoubleDouble value =
        unscaled.bitLength() < Long.SIZE
            ? fromLong(lowWord)
            : fromLong(unscaled.shiftRight(Long.SIZE).longValue() + (lowWord >>> 63))
                .multiply(0x1p64)
                .add(fromLong(lowWord));
    return value.divide(computePowerOfTen(number.scale()));
  }

  private static DoubleDouble computePowerOfTen(int exponent) {
    int step = DataType.MAX_INT64_DECIMAL_PRECISION;
    DoubleDouble power = fromLong(Decimals.getPowerOfTen(Math.min(exponent, step)));
    return exponent > step ? power.multiply(computePowerOfTen(exponent - step)) : power;
  }

  DoubleDouble add(DoubleDouble other) {
    DoubleDouble sum = addExactly(high, other.high);
    return addExactly(sum.high, sum.low + (low + other.low));
  }

  DoubleDouble add(double other) {
    return add(new DoubleDouble(other, 0));
  }

  DoubleDouble multiply(DoubleDouble other) {
    double product = high * other.high;
    return addExactly(
        product,
        Math.fma(high, other.high, -product) + Math.fma(high, other.low, low * other.high));
  }

  DoubleDouble multiply(double other) {
    return multiply(new DoubleDouble(other, 0));
  }

  DoubleDouble divide(DoubleDouble other) {
    double quotient = high / other.high;
    return addExactly(quotient, add(other.multiply(-quotient)).high / other.high);
  }

  DoubleDouble computeSquareRoot() {
    double root = Math.sqrt(high);
    return root == 0 ? this : addExactly(root, (Math.fma(-root, root, high) + low) / (2 * root));
  }

  DoubleDouble computeExponential() {
    double stepCount = Math.rint(high / STEP.high);
    DoubleDouble rest = add(STEP.multiply(-stepCount));
    // 120 times the series, whose leading coefficients are then exact. As |rest| < 0.003, its terms
    // from the sixth power on need only a double.
    double tail =
        rest.high
            * (1.0 / 6
                + rest.high
                    * (1.0 / 42
                        + rest.high
                            * (1.0 / 336 + rest.high * (1.0 / 3_024 + rest.high / 30_240))));
    DoubleDouble square = rest.multiply(rest);
    DoubleDouble series =
        rest.multiply(addExactly(1, tail))
            .add(5)
            .multiply(square)
            .add(rest.multiply(20).add(60))
            .multiply(square)
            .multiply(INVERSE_120)
            .add(rest)
            .add(1);
    return series.multiply(Power.getStepPower((int) stepCount));
  }

  /** Corrects the logarithm of the high part by two terms of the series around it. */
  DoubleDouble computeLogarithm() {
    double estimate = Math.log(high);
    DoubleDouble residual = multiply(new DoubleDouble(-estimate, 0).computeExponential()).add(-1);
    return residual.add(-0.5 * residual.high * residual.high).add(estimate);
  }

  /**
   * Returns this number rounded to {@code scale}, or null if an error of {@code maxError} could
   * change the digits.
   */
  @Nullable BigDecimal roundToDecimal(int scale, double maxError) {
    DoubleDouble unit = computePowerOfTen(scale);
    DoubleDouble scaled = multiply(unit);
    double leading = Math.rint(scaled.high);
    DoubleDouble rest = scaled.add(-leading);
    double trailing = Math.rint(rest.high);
    double scaledError = maxError * unit.high + Math.abs(scaled.high) * 1e-30;
    return Math.abs(rest.add(-trailing).high) + scaledError < 0.5 - TIE_MARGIN
        ? new BigDecimal(leading).add(BigDecimal.valueOf((long) trailing)).scaleByPowerOfTen(-scale)
        : null;
  }

  /** Knuth's two-sum. */
  private static DoubleDouble addExactly(double left, double right) {
    double sum = left + right;
    double rightPart = sum - left;
    return new DoubleDouble(sum, (left - (sum - rightPart)) + (right - rightPart));
  }
}
