package io.sluice.function.number;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.function.kernel.Bounds;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.NumericErrors;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.Vectors;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decimal operators for any precision and scale. Each has up to four tiers: 64-bit results, 128-bit
 * results of values that fit in 64 bits whatever their type, checked 128-bit arithmetic, and {@link
 * BigDecimal} for a row whose intermediate value needs more.
 */
public final class DecimalArithmetic {
  private static final int MAX_FACTOR_DIGITS = DataType.MAX_INT64_DECIMAL_PRECISION;

  /** An estimated fraction is off by less than 2^9, so that its remainder stays below 2^61. */
  private static final Bounds ESTIMATED_DIVISORS = new Bounds(-(1L << 52), 1L << 52);

  private DecimalArithmetic() {}

  /** Adds for {@code sign} 1 and subtracts for -1. */
  static FlatVector addRows(Invocation call, int sign) {
    DataType type = call.getResultType();
    int leftDigits = type.scale() - call.getType(0).scale();
    int rightDigits = type.scale() - call.getType(1).scale();
    if (Math.min(leftDigits, rightDigits) >= 0
        && Math.max(leftDigits, rightDigits) <= MAX_FACTOR_DIGITS) {
      long leftFactor = Decimals.getPowerOfTen(leftDigits);
      long rightFactor = sign * Decimals.getPowerOfTen(rightDigits);
      if (isNarrow(call)) {
        return IntegerArithmetic.addRows(call, leftFactor, rightFactor);
      }
      long[] left = findNarrowValues(call, 0);
      long[] right = findNarrowValues(call, 1);
      if (left != null && right != null && type.getLayout() == Layout.INT128) {
        return addNarrowValues(call, left, leftFactor, right, rightFactor);
      }
    }
    return computeWideRows(
        call,
        (left, right) -> {
          if (sign < 0) {
            right.negate();
          }
          return Math.min(leftDigits, rightDigits) >= 0
              && left.scaleUp(leftDigits)
              && right.scaleUp(rightDigits)
              && left.add(right.getHigh(), right.getLow());
        },
        sign < 0 ? BigDecimal::subtract : BigDecimal::add);
  }

  static FlatVector multiplyRows(Invocation call) {
    DataType type = call.getResultType();
    int excessDigits = call.getType(0).scale() + call.getType(1).scale() - type.scale();
    if (excessDigits == 0) {
      if (isNarrow(call)) {
        return IntegerArithmetic.multiplyRows(call);
      }
      long[] left = findNarrowValues(call, 0);
      long[] right = findNarrowValues(call, 1);
      if (left != null && right != null && type.getLayout() == Layout.INT128) {
        return multiplyNarrowValues(call, left, right);
      }
    }
    return computeWideRows(
        call,
        (left, right) ->
            left.multiply(right.getHigh(), right.getLow()) && rescale(left, -excessDigits),
        BigDecimal::multiply);
  }

  static FlatVector divideRows(Invocation call) {
    int scale = call.getResultType().scale();
    int extraDigits = scale + call.getType(1).scale() - call.getType(0).scale();
    long[] dividends = findNarrowValues(call, 0);
    long[] divisors = findNarrowValues(call, 1);
    if (dividends != null
        && divisors != null
        && extraDigits >= 0
        && extraDigits <= MAX_FACTOR_DIGITS
        && call.getResultType().getLayout() == Layout.INT128
        && call.getBounds(0).isInside(Bounds.BIGINTS)
        && call.getBounds(1).isInside(ESTIMATED_DIVISORS)) {
      return divideNarrowValues(call, dividends, divisors, Decimals.getPowerOfTen(extraDigits));
    }
    return computeWideRows(
        call,
        (left, right) -> {
          if (right.isZero()) {
            throw NumericErrors.createDivisionByZeroError();
          }
          boolean fits =
              extraDigits >= 0
                  && right.fitsInLong()
                  && right.getLow() != Long.MIN_VALUE
                  && left.scaleUp(extraDigits);
          if (fits) {
            left.divideRounded(right.getLow());
          }
          return fits;
        },
        (left, right) -> left.divide(right, scale, RoundingMode.HALF_UP));
  }

  /** Multiplies by a power of ten, rounding if it is negative. Returns false on overflow. */
  public static boolean rescale(MutableInt128 value, int exponent) {
    if (exponent < 0) {
      value.scaleDown(-exponent, RoundingMode.HALF_UP);
    }
    return value.scaleUp(exponent);
  }

  /** Returns the values of an argument if all fit in 64 bits, and otherwise null. */
  static long @Nullable [] findNarrowValues(Invocation call, int index) {
    if (!(call.getColumn(index) instanceof Int128Vector words)) {
      return call.getLongs(index);
    }
    return words.fitsInLowWords() ? words.getLowWords() : null;
  }

  private static boolean isNarrow(Invocation call) {
    return call.getResultType().getLayout() == Layout.INT64
        && call.getType(0).getLayout() == Layout.INT64
        && call.getType(1).getLayout() == Layout.INT64;
  }

  /** The sum has at most 38 digits, so it cannot overflow the result type. */
  private static FlatVector addNarrowValues(
      Invocation call, long[] left, long leftFactor, long[] right, long rightFactor) {
    Int128Vector result = (Int128Vector) call.startFixedWidthResult();
    long[] high = result.getHighWords();
    long[] low = result.getLowWords();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      long leftLow = left[row] * leftFactor;
      long rightLow = right[row] * rightFactor;
      low[row] = leftLow + rightLow;
      high[row] =
          Math.multiplyHigh(left[row], leftFactor)
              + Math.multiplyHigh(right[row], rightFactor)
              + MutableInt128.getCarry(leftLow, rightLow);
    }
    return result;
  }

  /** The product has at most 38 digits, so it cannot overflow the result type. */
  private static FlatVector multiplyNarrowValues(Invocation call, long[] left, long[] right) {
    Int128Vector result = (Int128Vector) call.startFixedWidthResult();
    long[] high = result.getHighWords();
    long[] low = result.getLowWords();
    int count = call.getRowCount();
    for (int row = 0; row < count; row++) {
      low[row] = left[row] * right[row];
    }
    if (call.getBounds(0).multiply(call.getBounds(1)).isInside(Bounds.BIGINTS)) {
      return Vectors.extendSigns(result);
    }
    for (int row = 0; row < count; row++) {
      high[row] = Math.multiplyHigh(left[row], right[row]);
    }
    return result;
  }

  /**
   * Computes {@code dividend * factor / divisor} as a whole part and a fraction. The fraction is
   * estimated as a double, and the remainder of that estimate, which is small, corrects it.
   */
  private static FlatVector divideNarrowValues(
      Invocation call, long[] dividends, long[] divisors, long factor) {
    Int128Vector result = (Int128Vector) call.startFixedWidthResult();
    long[] high = result.getHighWords();
    long[] low = result.getLowWords();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      long dividend = Math.abs(dividends[row]);
      long divisor = Math.abs(divisors[row]);
      if (divisor == 0) {
        if (result.isNull(row)) {
          continue;
        }
        throw NumericErrors.createDivisionByZeroError();
      }
      long whole = dividend / divisor;
      long remainder = dividend - whole * divisor;
      long estimate = (long) ((double) remainder * (double) factor / (double) divisor);
      long error = remainder * factor - estimate * divisor;

      // The estimate is off by less than 512, which is added so that the dividend is positive.
      long fraction = estimate + (2 * error + 1025 * divisor) / (2 * divisor) - 512;
      long sign = ((dividends[row] ^ divisors[row]) >> 63) | 1;
      long signedWhole = sign * whole;
      long signedFraction = sign * fraction;
      low[row] = signedWhole * factor + signedFraction;
      high[row] =
          Math.multiplyHigh(signedWhole, factor)
              + (signedFraction >> 63)
              + MutableInt128.getCarry(signedWhole * factor, signedFraction);
    }
    return result;
  }

  /** Leaves its result in {@code left}, or returns false if 128 bits do not suffice. */
  @FunctionalInterface
  private interface WideOperation {
    boolean computeValue(MutableInt128 left, MutableInt128 right);
  }

  private static FlatVector computeWideRows(
      Invocation call, WideOperation operation, BinaryOperator<BigDecimal> fallback) {
    FlatVector result = call.startFixedWidthResult();
    DataType type = call.getResultType();
    FlatVector leftColumn = call.getColumn(0);
    FlatVector rightColumn = call.getColumn(1);
    MutableInt128 left = new MutableInt128();
    MutableInt128 right = new MutableInt128();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      if (result.isNull(row)) {
        left.set(0);
      } else {
        left.loadRow(leftColumn, row);
        right.loadRow(rightColumn, row);
        if (!operation.computeValue(left, right) || left.exceedsPrecision(type.precision())) {
          Row values = call.getRow();
          values.moveTo(row);
          left.setBigDecimal(fallback.apply(values.getDecimal(0), values.getDecimal(1)), type);
        }
      }
      left.storeRow(result, row);
    }
    return result;
  }
}
