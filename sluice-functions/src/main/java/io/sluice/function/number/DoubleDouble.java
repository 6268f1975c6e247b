package io.sluice.function.number;

import io.sluice.columnar.DataType;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.MutableInt128;

/** The exact sum of two doubles, which has about 31 significant digits. */
record DoubleDouble(double high, double low) {
  private static final DoubleDouble ONE = new DoubleDouble(1, 0);
  private static final DoubleDouble STEP =
      new DoubleDouble(
          0x1.62e42fefa39efp-1 / Power.STEP_COUNT, 0x1.abc9e3b39803fp-56 / Power.STEP_COUNT);
  private static final DoubleDouble INVERSE_120 = ONE.divide(fromLong(120));

  static DoubleDouble fromLong(long value) {
    return addExactly((double) (value & -(1L << 32)), (double) (value & 0xFFFF_FFFFL));
  }

  /** Converts the non-negative {@code unscaled} divided by ten to the power of {@code scale}. */
  static DoubleDouble fromDecimal(MutableInt128 unscaled, int scale) {
    long lowWord = unscaled.getLow();
    DoubleDouble value =
        unscaled.fitsInLong()
            ? fromLong(lowWord)
            : fromLong(unscaled.getHigh() + (lowWord >>> 63))
                .multiply(0x1p64)
                .add(fromLong(lowWord));
    for (int remaining = scale; remaining > 0; remaining -= DataType.MAX_INT64_DECIMAL_PRECISION) {
      value =
          value.divide(
              fromLong(
                  Decimals.getPowerOfTen(
                      Math.min(remaining, DataType.MAX_INT64_DECIMAL_PRECISION))));
    }
    return value;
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
   * Sets {@code target} to the digits of this number, rounded to {@code scale}, which is at most
   * 18. Returns false if an error of {@code maxError} could change them.
   */
  boolean roundToDecimal(int scale, double maxError, MutableInt128 target) {
    long unit = Decimals.getPowerOfTen(scale);
    double whole = Math.rint(high);
    DoubleDouble fraction = add(-whole).multiply(fromLong(unit));
    double leading = Math.rint(fraction.high);
    double remainder = fraction.add(-leading).high;
    long digits = (long) leading + Math.round(remainder);
    target.set((long) whole);
    target.multiply(unit);
    target.add(digits >> 63, digits);
    return Math.abs(high) < 0x1p53
        && Math.abs(remainder - Math.rint(remainder)) + maxError * unit < 0.499_999;
  }

  /** Knuth's two-sum. */
  private static DoubleDouble addExactly(double left, double right) {
    double sum = left + right;
    double rightPart = sum - left;
    return new DoubleDouble(sum, (left - (sum - rightPart)) + (right - rightPart));
  }
}
