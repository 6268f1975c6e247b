package io.sluice.function.number;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.function.kernel.Bounds;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.Vectors;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Exact operators of decimals with fixed scales. Each has up to four tiers: 64-bit results, 128-bit
 * results of values that fit in 64 bits whatever their type, checked 128-bit arithmetic, and {@link
 * BigDecimal} for a row whose intermediate value needs more.
 */
public final class DecimalArithmetic {
  private static final int MAX_FACTOR_DIGITS = DataType.MAX_INT64_DECIMAL_PRECISION;

  private DecimalArithmetic() {}

  /** Adds for {@code sign} 1 and subtracts for -1. */
  static FlatVector addRows(Invocation call, int sign) {
    DataType type = call.getResultType();
    int leftDigits = type.scale() - call.getType(0).scale();
    int rightDigits = type.scale() - call.getType(1).scale();
    if (Math.max(leftDigits, rightDigits) <= MAX_FACTOR_DIGITS) {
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
          return left.scaleUp(leftDigits)
              && right.scaleUp(rightDigits)
              && left.add(right.getHigh(), right.getLow());
        },
        sign < 0 ? BigDecimal::subtract : BigDecimal::add);
  }

  static FlatVector multiplyRows(Invocation call) {
    if (isNarrow(call)) {
      return IntegerArithmetic.multiplyRows(call);
    }
    long[] leftValues = findNarrowValues(call, 0);
    long[] rightValues = findNarrowValues(call, 1);
    if (leftValues != null
        && rightValues != null
        && call.getResultType().getLayout() == Layout.INT128) {
      return multiplyNarrowValues(call, leftValues, rightValues);
    }
    return computeWideRows(
        call,
        (left, right) -> left.multiply(right.getHigh(), right.getLow()),
        BigDecimal::multiply);
  }

  /** Like {@link #addRows} for a result without a fixed scale; see {@link #tryEncodeRows}. */
  static @Nullable FlatVector tryAddNumerics(Invocation call, int sign) {
    int scale = Math.max(call.getType(0).scale(), call.getType(1).scale());
    if (scale > MAX_FACTOR_DIGITS) {
      return null;
    }
    long leftFactor = Decimals.getPowerOfTen(scale - call.getType(0).scale());
    long rightFactor = sign * Decimals.getPowerOfTen(scale - call.getType(1).scale());
    return tryEncodeRows(
        call,
        scale,
        (left, right) ->
            Math.addExact(
                Math.multiplyExact(left, leftFactor), Math.multiplyExact(right, rightFactor)));
  }

  /** Like {@link #multiplyRows} for a result without a fixed scale; see {@link #tryEncodeRows}. */
  static @Nullable FlatVector tryMultiplyNumerics(Invocation call) {
    return tryEncodeRows(
        call, call.getType(0).scale() + call.getType(1).scale(), Math::multiplyExact);
  }

  /**
   * Computes results whose types allow more than 38 digits. Returns null unless both arguments have
   * fixed scales, and all values and results fit in 64 bits.
   */
  private static @Nullable FlatVector tryEncodeRows(
      Invocation call, int scale, LongBinaryOperator exactOperator) {
    if (call.getType(0).kind() != TypeKind.DECIMAL || call.getType(1).kind() != TypeKind.DECIMAL) {
      return null;
    }
    long[] left = findNarrowValues(call, 0);
    long[] right = findNarrowValues(call, 1);
    if (left == null || right == null) {
      return null;
    }
    BytesVector result = (BytesVector) call.startAppendedResult();
    boolean[] nulls = call.findNullRows();
    try {
      for (int row = 0, count = call.getRowCount(); row < count; row++) {
        if (nulls != null && nulls[row]) {
          result.appendNull();
        } else {
          Numerics.appendUnscaled(exactOperator.applyAsLong(left[row], right[row]), scale, result);
        }
      }
      return result;
    } catch (ArithmeticException _) {
      return null;
    }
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
