package io.sluice.function.number;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.NumericErrors;

/** Floating-point operators, with PostgreSQL's errors for overflow, underflow and zero divisors. */
final class FloatArithmetic {
  private static final long EXPONENT_MASK = 0x7FF0_0000_0000_0000L;
  private static final long EXPONENT_UNIT = 0x0010_0000_0000_0000L;

  private FloatArithmetic() {}

  /** Applies {@code operator}, which is one of {@code + - * /}. */
  static FlatVector computeRows(Invocation call, char operator) {
    Int64Vector result = call.startInt64Result();
    long[] left = call.getLongs(0);
    long[] right = call.getLongs(1);
    long[] target = result.getValues();
    int count = call.getRowCount();
    switch (operator) {
      case '*' -> multiplyRows(left, right, target, count);
      case '/' -> divideRows(left, right, target, count);
      default -> addRows(left, right, operator == '-' ? Long.MIN_VALUE : 0, target, count);
    }
    if (call.getResultType().kind() == TypeKind.REAL) {
      roundToReal(target, count);
    }
    if (hasExtremeExponent(target, count)) {
      checkRows(left, right, operator, result);
    }
    return result;
  }

  /** Computes {@code (bits & keptBits) ^ flippedBits}, which negates or takes the magnitude. */
  static FlatVector changeSigns(Invocation call, long keptBits, long flippedBits) {
    Int64Vector result = call.startInt64Result();
    long[] source = call.getLongs(0);
    long[] target = result.getValues();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      target[row] = (source[row] & keptBits) ^ flippedBits;
    }
    return result;
  }

  static void roundToReal(long[] bits, int count) {
    for (int row = 0; row < count; row++) {
      bits[row] = doubleToRawLongBits((float) longBitsToDouble(bits[row]));
    }
  }

  private static void addRows(long[] left, long[] right, long rightSign, long[] target, int count) {
    for (int row = 0; row < count; row++) {
      target[row] =
          doubleToRawLongBits(
              longBitsToDouble(left[row]) + longBitsToDouble(right[row] ^ rightSign));
    }
  }

  private static void multiplyRows(long[] left, long[] right, long[] target, int count) {
    for (int row = 0; row < count; row++) {
      target[row] = doubleToRawLongBits(longBitsToDouble(left[row]) * longBitsToDouble(right[row]));
    }
  }

  private static void divideRows(long[] left, long[] right, long[] target, int count) {
    for (int row = 0; row < count; row++) {
      target[row] = doubleToRawLongBits(longBitsToDouble(left[row]) / longBitsToDouble(right[row]));
    }
  }

  /** Returns whether any value is infinite, NaN, zero or subnormal. */
  private static boolean hasExtremeExponent(long[] bits, int count) {
    long signs = 0;
    for (int row = 0; row < count; row++) {
      long exponent = bits[row] & EXPONENT_MASK;
      signs |= (exponent + EXPONENT_UNIT) | (exponent - EXPONENT_UNIT);
    }
    return signs < 0;
  }

  private static void checkRows(long[] left, long[] right, char operator, Int64Vector result) {
    boolean scales = operator == '*' || operator == '/';
    for (int row = 0; row < result.getRowCount(); row++) {
      double value = result.getDouble(row);
      if ((Double.isFinite(value) && value != 0) || result.isNull(row)) {
        continue;
      }
      double first = longBitsToDouble(left[row]);
      double second = longBitsToDouble(right[row]);
      if (operator == '/' && second == 0 && !Double.isNaN(first)) {
        throw NumericErrors.createDivisionByZeroError();
      }
      if (Double.isFinite(first) && Double.isFinite(second)) {
        if (value != 0) {
          throw NumericErrors.createOverflowError(DataType.DOUBLE);
        }
        if (scales && first != 0 && second != 0) {
          throw NumericErrors.createUnderflowError();
        }
      }
    }
  }
}
