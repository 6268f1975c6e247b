package io.sluice.function.number;

import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.function.kernel.NumericErrors;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/**
 * Roots, logarithms and powers of decimals, rounded to the scales of {@link ResultScales}. Each is
 * estimated as a {@link DoubleDouble}, and computed again in {@link ArbitraryPrecision} if the
 * estimate's error bound leaves the last digit open.
 */
public final class DecimalMath {
  /**
   * Bounds the error of one {@link DoubleDouble} function, relative to the larger of 1 and its
   * magnitudes.
   */
  private static final double RELATIVE_ERROR = 1e-30;

  /** The natural logarithm of every estimated result is smaller in magnitude. */
  private static final double MAX_ESTIMATED_LOGARITHM = 100;

  /** As in PostgreSQL, the exponential function overflows from this argument on. */
  private static final int MAX_LOGARITHM = 6_000;

  /** The work of a series. */
  private static final int STEPS_PER_SQUARED_DIGIT = 4;

  /** The work of the few products of a whole power. */
  private static final int SQUARED_DIGITS_PER_STEP = 16;

  /** A whole power of at most this many digits is multiplied without an estimate. */
  private static final int MAX_MULTIPLIED_DIGITS = 64;

  private static final DoubleDouble LN_10 = DoubleDouble.fromLong(10).computeLogarithm();

  private DecimalMath() {}

  public static void registerFunctions(Registry registry) {
    registry.addRowFunction("sqrt(numeric) numeric", DecimalMath::computeSquareRoot);
    registry.addRowFunction("exp(numeric) numeric", DecimalMath::computeExponential);
    registry.addRowFunction("ln(numeric) numeric", DecimalMath::computeNaturalLogarithm);
    registry.addRowFunction("log; log10(numeric) numeric", DecimalMath::divideLogarithms);
    // PostgreSQL has no such function of doubles, which integers would otherwise prefer.
    for (String base : List.of("numeric", "int2", "int4", "int8")) {
      registry.addRowFunction("log(" + base + ", numeric) numeric", DecimalMath::divideLogarithms);
    }
    registry.addRowFunction("power; pow; ^(numeric, numeric) numeric", DecimalMath::computePower);
    registry.addRowFunction(
        "width_bucket(numeric, numeric, numeric, int4) int4", DecimalMath::findBucket);
  }

  private static void computeSquareRoot(Row row) {
    BigDecimal value = row.getDecimal(0);
    double magnitude = MathFunctions.computeSquareRoot(convertKeepingSign(value));
    int scale = ResultScales.chooseRootScale(value);
    BigDecimal root =
        DoubleDouble.canConvert(value)
            ? DoubleDouble.fromDecimal(value)
                .computeSquareRoot()
                .roundToDecimal(scale, magnitude * RELATIVE_ERROR)
            : null;
    row.returnDecimal(root != null ? root : NumericRounding.computeSquareRoot(value, scale));
  }

  private static void computeExponential(Row row) {
    BigDecimal value = row.getDecimal(0);
    double logarithm = value.doubleValue();
    if (logarithm >= MAX_LOGARITHM) {
      throw createOverflowError(logarithm / LN_10.high());
    }
    int scale = ResultScales.chooseExponentialScale(logarithm, value.scale());
    if (!DoubleDouble.canConvert(value)
        || !tryReturnExponential(row, DoubleDouble.fromDecimal(value), 1, false, scale)) {
      row.returnDecimal(computePreciseExponential(row, value, scale));
    }
  }

  private static void computeNaturalLogarithm(Row row) {
    BigDecimal value = readPositive(row, 0);
    int exponent = ResultScales.estimateLogarithmExponent(value);
    int scale = NumericRounding.chooseScale(exponent, value.scale());
    if (!DoubleDouble.canConvert(value)
        || !tryReturnEstimate(row, estimateLogarithm(value), MAX_ESTIMATED_LOGARITHM, scale)) {
      row.returnDecimal(computeLogarithm(row, value, scale));
    }
  }

  private static void divideLogarithms(Row row) {
    int valueIndex = row.getArgumentCount() - 1;
    BigDecimal base = valueIndex == 0 ? BigDecimal.TEN : readPositive(row, 0);
    BigDecimal value = readPositive(row, valueIndex);
    if (base.compareTo(BigDecimal.ONE) == 0) {
      throw NumericErrors.createDivisionByZeroError();
    }
    int exponent =
        ResultScales.estimateLogarithmExponent(value)
            - ResultScales.estimateLogarithmExponent(base);
    int scale = NumericRounding.chooseScale(exponent, Math.max(base.scale(), value.scale()));
    if (DoubleDouble.canConvert(base) && DoubleDouble.canConvert(value)) {
      DoubleDouble divisor = valueIndex == 0 ? LN_10 : estimateLogarithm(base);
      DoubleDouble quotient = estimateLogarithm(value).divide(divisor);
      double errorFactor =
          MAX_ESTIMATED_LOGARITHM * (1 + Math.abs(quotient.high())) / Math.abs(divisor.high());
      if (tryReturnEstimate(row, quotient, errorFactor, scale)) {
        return;
      }
    }
    row.returnDecimal(
        computeLogarithmDigits(row, value, scale + exponent)
            .divide(
                computeLogarithmDigits(row, base, scale + exponent), scale, RoundingMode.HALF_UP));
  }

  private static void computePower(Row row) {
    BigDecimal base = row.getDecimal(0);
    BigDecimal exponent = row.getDecimal(1);
    BigDecimal trimmed = Numerics.trimScale(exponent);
    boolean whole = trimmed.scale() == 0;
    if ((base.signum() == 0 && exponent.signum() < 0) || (base.signum() < 0 && !whole)) {
      throw MathFunctions.createPowerError(base, exponent);
    }
    boolean isInteger = whole && trimmed.unscaledValue().bitLength() < Integer.SIZE;
    if (base.signum() == 0 && !isInteger) {
      row.returnDecimal(BigDecimal.valueOf(0, NumericRounding.chooseScale(0, 0)));
      return;
    }
    double resultExponent =
        isInteger
            ? ResultScales.estimateIntegerPowerExponent(base, trimmed.intValue())
            : ResultScales.estimatePowerExponent(base.abs(), exponent);
    if (resultExponent > (isInteger ? Numerics.MAX_DIGIT_COUNT : MAX_LOGARITHM / LN_10.high())) {
      throw createOverflowError(resultExponent);
    }
    int scale = ResultScales.chooseScale(resultExponent, Math.max(base.scale(), exponent.scale()));
    boolean negative = base.signum() < 0 && trimmed.unscaledValue().testBit(0);
    boolean isShort =
        isInteger && Math.abs(trimmed.longValue()) * base.precision() <= MAX_MULTIPLIED_DIGITS;
    if (resultExponent + scale < -1 || (base.signum() == 0 && exponent.signum() != 0)) {
      row.returnDecimal(BigDecimal.valueOf(0, scale));
    } else if (isShort || !tryReturnPower(row, base.abs(), trimmed, negative, scale)) {
      row.returnDecimal(
          isInteger
              ? computeIntegerPower(row, base, trimmed.intValue(), resultExponent, scale)
              : computeRealPower(row, base.abs(), exponent, resultExponent, scale)
                  .multiply(BigDecimal.valueOf(negative ? -1 : 1)));
    }
  }

  /** Returns a power of a positive {@code base}, if an estimate decides its digits. */
  private static boolean tryReturnPower(
      Row row, BigDecimal base, BigDecimal exponent, boolean negative, int scale) {
    if (!DoubleDouble.canConvert(base) || !DoubleDouble.canConvert(exponent)) {
      return false;
    }
    DoubleDouble factor = DoubleDouble.fromDecimal(exponent);
    DoubleDouble logarithm = estimateLogarithm(base).multiply(factor);
    return tryReturnExponential(row, logarithm, Math.abs(factor.high()), negative, scale);
  }

  private static BigDecimal computeIntegerPower(
      Row row, BigDecimal base, int exponent, double resultExponent, int scale) {
    long digitCount = (long) Math.abs(resultExponent) + scale;
    row.getCall().chargeWork(digitCount * digitCount / SQUARED_DIGITS_PER_STEP);
    return ArbitraryPrecision.computeIntegerPower(base, exponent, resultExponent, scale);
  }

  private static BigDecimal computeRealPower(
      Row row, BigDecimal base, BigDecimal exponent, double resultExponent, int scale) {
    BigDecimal logarithm =
        computeLogarithmDigits(row, base, Math.max(scale + (int) resultExponent, 0));
    return computePreciseExponential(
        row, ArbitraryPrecision.roundTo(logarithm.multiply(exponent), logarithm.scale()), scale);
  }

  /**
   * Returns e to the power of {@code exponent}, whose error is {@code errorFactor} times the usual,
   * if that decides its digits.
   */
  private static boolean tryReturnExponential(
      Row row, DoubleDouble exponent, double errorFactor, boolean negative, int scale) {
    if (Math.abs(exponent.high()) > MAX_ESTIMATED_LOGARITHM) {
      return false;
    }
    DoubleDouble magnitude = exponent.computeExponential();
    return tryReturnEstimate(
        row,
        negative ? magnitude.multiply(-1) : magnitude,
        magnitude.high() * (errorFactor + MAX_ESTIMATED_LOGARITHM),
        scale);
  }

  private static boolean tryReturnEstimate(
      Row row, DoubleDouble estimate, double errorFactor, int scale) {
    BigDecimal rounded = estimate.roundToDecimal(scale, errorFactor * RELATIVE_ERROR);
    if (rounded != null) {
      row.returnDecimal(rounded);
    }
    return rounded != null;
  }

  /** Returns a logarithm with {@code digitCount} significant digits, and guard digits. */
  private static BigDecimal computeLogarithmDigits(Row row, BigDecimal value, int digitCount) {
    int scale =
        digitCount
            - ResultScales.estimateLogarithmExponent(value)
            + ArbitraryPrecision.GUARD_DIGITS;
    return computeLogarithm(row, value, Math.max(scale, 0));
  }

  private static BigDecimal computeLogarithm(Row row, BigDecimal value, int scale) {
    chargeDigits(row, scale);
    return ArbitraryPrecision.computeLogarithm(value, scale);
  }

  private static BigDecimal computePreciseExponential(Row row, BigDecimal value, int scale) {
    double digitCount = value.doubleValue() / LN_10.high() + scale;
    if (digitCount < -1) {
      return BigDecimal.valueOf(0, scale);
    }
    chargeDigits(row, (long) digitCount + ArbitraryPrecision.GUARD_DIGITS);
    return ArbitraryPrecision.computeExponential(value, scale);
  }

  private static void chargeDigits(Row row, long digitCount) {
    row.getCall().chargeWork(STEPS_PER_SQUARED_DIGIT * digitCount * digitCount);
  }

  private static DoubleDouble estimateLogarithm(BigDecimal value) {
    return DoubleDouble.fromDecimal(value).computeLogarithm();
  }

  private static BigDecimal readPositive(Row row, int index) {
    BigDecimal value = row.getDecimal(index);
    if (value.signum() <= 0) {
      MathFunctions.checkLogarithm(convertKeepingSign(value));
    }
    return value;
  }

  private static double convertKeepingSign(BigDecimal value) {
    double converted = value.doubleValue();
    return converted == 0 ? value.signum() * Double.MIN_VALUE : converted;
  }

  private static QueryException createOverflowError(double exponent) {
    return new QueryException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value overflows numeric format: the result is about 1e%d".formatted(Math.round(exponent)));
  }

  private static void findBucket(Row row) {
    double value = getEstimate(row, 0);
    double first = getEstimate(row, 1);
    double last = getEstimate(row, 2);
    double density = row.getInt(3) / (last - first);
    double position = (value - first) * density;
    // The bound covers the rounding of the operands, which their differences magnify.
    double maxError =
        1e-14
            * (Math.abs(value) + Math.abs(first) + Math.abs(last))
            * Math.abs(density)
            * (1 + Math.abs(position));
    if (row.getInt(3) > 0 && Math.abs(position - Math.rint(position)) > maxError) {
      returnBucket(row, Math.floor(position));
    } else {
      findExactBucket(row);
    }
  }

  private static double getEstimate(Row row, int index) {
    // NaN selects the exact computation for a type whose range exceeds that of doubles.
    return row.getType(index).kind() == TypeKind.NUMERIC
        ? Double.NaN
        : row.getUnscaled(index).toDouble(row.getType(index).scale());
  }

  private static void returnBucket(Row row, double index) {
    row.returnUnscaled(row.startNumber((long) Math.clamp(index, -1, row.getInt(3)) + 1));
  }

  private static void findExactBucket(Row row) {
    BigDecimal first = row.getDecimal(1);
    BigDecimal width = row.getDecimal(2).subtract(first);
    if (row.getInt(3) <= 0 || width.signum() == 0) {
      throw MathFunctions.createBucketError(
          row.getDecimal(0), first, row.getDecimal(2), row.getInt(3));
    }
    BigDecimal bucket =
        row.getDecimal(0)
            .subtract(first)
            .multiply(row.getDecimal(3))
            .divide(width, 0, RoundingMode.FLOOR);
    returnBucket(row, bucket.doubleValue());
  }
}
