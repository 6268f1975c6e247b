package io.sluice.function.number;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.function.kernel.NumericErrors;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Supplier;

/**
 * Roots, logarithms and powers of decimals, correctly rounded. Each is estimated as a {@link
 * DoubleDouble}, and computed again in arbitrary precision if the estimate's error bound leaves the
 * last digit open.
 */
public final class DecimalMath {
  /**
   * Bounds the error of one {@link DoubleDouble} function, relative to the larger of 1 and its
   * magnitudes.
   */
  private static final double RELATIVE_ERROR = 1e-30;

  private static final MathContext PRECISION = new MathContext(90);

  /** Rounding to fewer digits first restores a result that is exactly a half. */
  private static final MathContext RELIABLE_DIGITS = new MathContext(50);

  /** The natural logarithm of every nonzero result is smaller in magnitude. */
  private static final double MAX_LOGARITHM = 60;

  private static final int ARBITRARY_PRECISION_STEPS = 30_000;
  private static final int MAX_MULTIPLIED_EXPONENT = 8;
  private static final DoubleDouble LN_10 = DoubleDouble.fromLong(10).computeLogarithm();

  private DecimalMath() {}

  public static void registerFunctions(Registry registry) {
    registry.addRowFunction("sqrt(numeric) numeric", DecimalMath::computeSquareRoot);
    registry.addRowFunction(
        "exp(numeric) numeric",
        row ->
            returnExponential(
                row,
                readArgument(row, 0),
                1,
                false,
                () -> BigDecimalMath.exp(row.getDecimal(0), PRECISION)));
    registry.addRowFunction(
        "ln(numeric) numeric",
        row ->
            returnRounded(
                row, readLogarithm(row, 0), 100, () -> computeLogarithm(row.getDecimal(0))));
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
    DoubleDouble value = readArgument(row, 0);
    double magnitude = MathFunctions.computeSquareRoot(value.high());
    returnRounded(
        row, value.computeSquareRoot(), magnitude, () -> row.getDecimal(0).sqrt(PRECISION));
  }

  private static void divideLogarithms(Row row) {
    int valueIndex = row.getArgumentCount() - 1;
    DoubleDouble divisor = valueIndex == 0 ? LN_10 : readLogarithm(row, 0);
    DoubleDouble quotient = readLogarithm(row, valueIndex).divide(divisor);
    if (divisor.high() == 0 && row.getDecimal(0).compareTo(BigDecimal.ONE) == 0) {
      throw NumericErrors.createDivisionByZeroError();
    }
    returnRounded(
        row,
        quotient,
        100 * (1 + Math.abs(quotient.high())) / Math.abs(divisor.high()),
        () ->
            computeLogarithm(row.getDecimal(valueIndex))
                .divide(
                    computeLogarithm(valueIndex == 0 ? BigDecimal.TEN : row.getDecimal(0)),
                    PRECISION));
  }

  private static void computePower(Row row) {
    BigDecimal base = row.getDecimal(0);
    BigDecimal exponent = row.getDecimal(1).stripTrailingZeros();
    boolean whole = exponent.scale() <= 0;
    if ((base.signum() == 0 && exponent.signum() < 0) || (base.signum() < 0 && !whole)) {
      throw MathFunctions.createPowerError(base, exponent);
    }
    DoubleDouble factor = readArgument(row, 1);
    if (whole && factor.high() >= 0 && factor.high() <= MAX_MULTIPLIED_EXPONENT) {
      returnProduct(row, (int) factor.high());
    } else if (base.signum() == 0) {
      row.returnDecimal(base);
    } else {
      boolean negative = base.signum() < 0 && exponent.toBigInteger().testBit(0);
      returnExponential(
          row,
          readMagnitude(row, 0).computeLogarithm().multiply(factor),
          Math.abs(factor.high()),
          negative,
          () -> BigDecimalMath.exp(computeLogarithm(base.abs()).multiply(exponent), PRECISION));
    }
  }

  /**
   * Returns e to the power of {@code exponent}, whose error is {@code errorFactor} times the usual.
   */
  private static void returnExponential(
      Row row,
      DoubleDouble exponent,
      double errorFactor,
      boolean negative,
      Supplier<BigDecimal> exactMagnitude) {
    if (exponent.high() < -MAX_LOGARITHM) {
      row.returnUnscaled(row.startNumber(0));
      return;
    }
    if (exponent.high() > MAX_LOGARITHM) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "a result of about 1e%d does not fit type %s; cast the argument to double precision"
              .formatted(
                  Math.round(exponent.high() / LN_10.high()), row.getCall().getResultType()));
    }
    DoubleDouble magnitude = exponent.computeExponential();
    returnRounded(
        row,
        negative ? magnitude.multiply(-1) : magnitude,
        magnitude.high() * (errorFactor + MAX_LOGARITHM),
        () -> negative ? exactMagnitude.get().negate() : exactMagnitude.get());
  }

  private static void returnProduct(Row row, int factorCount) {
    MutableInt128 product = row.getUnscaled(0);
    long high = product.getHigh();
    long low = product.getLow();
    product.set(1);
    boolean fits = true;
    for (int count = 0; fits && count < factorCount; count++) {
      fits = product.multiply(high, low);
    }
    if (fits
        && DecimalArithmetic.rescale(
            product, DecimalTypes.QUOTIENT_SCALE - factorCount * row.getType(0).scale())) {
      row.returnUnscaled(product);
    } else {
      row.returnDecimal(row.getDecimal(0).pow(factorCount));
    }
  }

  private static void returnRounded(
      Row row, DoubleDouble estimate, double errorFactor, Supplier<BigDecimal> exact) {
    MutableInt128 digits = row.startNumber(0);
    if (estimate.roundToDecimal(
        DecimalTypes.QUOTIENT_SCALE, errorFactor * RELATIVE_ERROR, digits)) {
      row.returnUnscaled(digits);
    } else {
      row.getCall().chargeWork(ARBITRARY_PRECISION_STEPS);
      row.returnDecimal(exact.get().round(RELIABLE_DIGITS));
    }
  }

  private static BigDecimal computeLogarithm(BigDecimal value) {
    return BigDecimalMath.log(value, PRECISION);
  }

  private static DoubleDouble readLogarithm(Row row, int index) {
    DoubleDouble value = readArgument(row, index);
    MathFunctions.checkLogarithm(value.high());
    return value.computeLogarithm();
  }

  private static DoubleDouble readArgument(Row row, int index) {
    DoubleDouble magnitude = readMagnitude(row, index);
    return row.getUnscaled(index).isNegative() ? magnitude.multiply(-1) : magnitude;
  }

  private static DoubleDouble readMagnitude(Row row, int index) {
    MutableInt128 unscaled = row.getUnscaled(index);
    if (unscaled.isNegative()) {
      unscaled.negate();
    }
    return DoubleDouble.fromDecimal(unscaled, row.getType(index).scale());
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
    return row.getUnscaled(index).toDouble(row.getType(index).scale());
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
