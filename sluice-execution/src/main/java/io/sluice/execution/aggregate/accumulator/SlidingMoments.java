package io.sluice.execution.aggregate.accumulator;

import static io.sluice.execution.aggregate.accumulator.FloatAccumulator.checkFinite;

import io.sluice.columnar.Int64Vector;
import io.sluice.function.aggregate.AggregateFunction;

/**
 * The sum, average, variance or standard deviation of doubles that can be removed again. Its sums
 * are exact, so each result has the bits of the aggregate's. Values within about nine decimal
 * digits of the first one are summed in fixed point, and the others as {@link Dyadic}s.
 */
public final class SlidingMoments {
  private static final int FRACTION_BITS = 52;

  /** A value's lowest bit lies at most this far above the unit, so its square has 226 bits. */
  private static final int MAX_SHIFT = 60;

  /** No product of values with a smaller unit exponent overflows or underflows. */
  private static final int MAX_UNIT_EXPONENT = 300;

  private final AggregateFunction function;
  private final boolean hasSquares;
  private final FixedPointNumber sum = new FixedPointNumber();
  private final FixedPointNumber squareSum = new FixedPointNumber();
  private final FixedPointNumber magnitude = new FixedPointNumber();
  private final FixedPointNumber comoment = new FixedPointNumber();
  private int unitExponent;
  private long rowCount;
  private long nonZeroCount;

  // The values outside the range of the fixed-point sums.
  private long outlierCount;
  private Dyadic outlierSum = Dyadic.ZERO;
  private Dyadic outlierSquareSum = Dyadic.ZERO;

  // NaN counts as both infinities.
  private long positiveInfinityCount;
  private long negativeInfinityCount;

  /** {@code function} is SUM, AVG or of the univariate family. */
  public SlidingMoments(AggregateFunction function) {
    this.function = function;
    this.hasSquares = function.getFamily() == AggregateFunction.Family.UNIVARIATE;
  }

  public void clear() {
    sum.clear();
    squareSum.clear();
    outlierSum = Dyadic.ZERO;
    outlierSquareSum = Dyadic.ZERO;
    rowCount = 0;
    nonZeroCount = 0;
    outlierCount = 0;
    positiveInfinityCount = 0;
    negativeInfinityCount = 0;
  }

  /** Adds {@code value} for {@code sign} 1, and removes an added one for -1. */
  public void changeValue(double value, int sign) {
    rowCount += sign;
    if (value == 0) {
      return;
    }
    int exponent = getLowestExponent(value);
    if (nonZeroCount == 0) {
      unitExponent = Math.clamp(exponent - MAX_SHIFT / 2, -MAX_UNIT_EXPONENT, MAX_UNIT_EXPONENT);
    }
    nonZeroCount += sign;
    int shift = exponent - unitExponent;
    if (shift < 0 || shift > MAX_SHIFT) {
      changeOutlier(value, sign);
      return;
    }
    long mantissa = getMantissa(value);
    long term = sign * mantissa;
    sum.addShifted(term >> 63, term, shift);
    if (hasSquares) {
      squareSum.addShifted(Math.multiplyHigh(term, mantissa), term * mantissa, 2 * shift);
    }
  }

  public void appendResult(Int64Vector target) {
    long divisor = hasSquares ? function.getDegreesOfFreedom(rowCount) : rowCount;
    if (divisor <= 0) {
      target.appendNull();
    } else if (positiveInfinityCount + negativeInfinityCount > 0) {
      target.appendDouble(
          hasSquares || (positiveInfinityCount > 0 && negativeInfinityCount > 0)
              ? Double.NaN
              : positiveInfinityCount > 0 ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY);
    } else if (hasSquares) {
      target.appendDouble(computeDispersion(divisor));
    } else {
      target.appendDouble(divideSum(function == AggregateFunction.AVG ? divisor : 1));
    }
  }

  private double divideSum(long divisor) {
    if (outlierCount > 0) {
      return FloatAccumulator.divideExactSum(getExactSum(), divisor);
    }
    magnitude.setMagnitude(sum);
    double rounded = Math.scalb(magnitude.roundToDouble(), unitExponent);
    return (sum.isNegative() ? -rounded : rounded) / divisor;
  }

  /** Returns the variance, or its square root for a standard deviation. */
  private double computeDispersion(long divisor) {
    if (outlierCount > 0) {
      Dyadic count = Dyadic.fromLong(rowCount, 0);
      Dyadic exactSum = getExactSum();
      Dyadic scaled =
          squareSum
              .convertToDyadic(2 * unitExponent)
              .add(outlierSquareSum)
              .multiply(count)
              .subtract(exactSum.multiply(exactSum));
      Dyadic scale = count.multiply(Dyadic.fromLong(divisor, 0));
      return checkFinite(
          function.isDeviation()
              ? scaled.computeRootOfQuotient(scale)
              : scaled.divideToDouble(scale));
    }
    magnitude.setMagnitude(sum);
    comoment.setProduct(squareSum, rowCount);
    comoment.subtractSquare(magnitude);
    double variance =
        Math.scalb(comoment.roundToDouble() / ((double) rowCount * divisor), 2 * unitExponent);
    return function.isDeviation() ? Math.sqrt(variance) : variance;
  }

  private Dyadic getExactSum() {
    return sum.convertToDyadic(unitExponent).add(outlierSum);
  }

  private void changeOutlier(double value, int sign) {
    if (!Double.isFinite(value)) {
      positiveInfinityCount += value < 0 ? 0 : sign;
      negativeInfinityCount += value > 0 ? 0 : sign;
      return;
    }
    outlierCount += sign;
    outlierSum = outlierSum.add(convertToDyadic(sign * value));
    if (hasSquares) {
      outlierSquareSum =
          outlierSquareSum.add(convertToDyadic(sign * value).multiply(convertToDyadic(value)));
    }
  }

  private static Dyadic convertToDyadic(double value) {
    return Dyadic.fromLong(getMantissa(value), getLowestExponent(value));
  }

  private static int getLowestExponent(double value) {
    return Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_BITS;
  }

  private static long getMantissa(double value) {
    long fraction = Double.doubleToRawLongBits(value) & ((1L << FRACTION_BITS) - 1);
    long mantissa =
        Math.getExponent(value) < Double.MIN_EXPONENT ? fraction : fraction | 1L << FRACTION_BITS;
    return value < 0 ? -mantissa : mantissa;
  }
}
