package io.sluice.function.number;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.function.kernel.Row;
import java.math.RoundingMode;

/**
 * Computes a row's {@code numeric} result, which has its own scale, in 128 bits. A method that
 * returns false has returned no value, and its caller then uses {@link java.math.BigDecimal}.
 */
final class NarrowNumerics {
  private NarrowNumerics() {}

  static boolean tryAdd(Row row, boolean subtracts) {
    MutableInt128 left = row.startNumber(0);
    MutableInt128 right = row.getSecondNumber();
    int leftScale = row.tryLoadNumber(0, left);
    int rightScale = row.tryLoadNumber(1, right);
    int scale = Math.max(leftScale, rightScale);
    return (leftScale | rightScale) >= 0
        && (!subtracts || right.multiply(-1))
        && left.scaleUp(scale - leftScale)
        && right.scaleUp(scale - rightScale)
        && left.add(right.getHigh(), right.getLow())
        && tryReturnNumber(row, left, scale);
  }

  static boolean tryMultiply(Row row) {
    MutableInt128 left = row.startNumber(0);
    MutableInt128 right = row.getSecondNumber();
    int leftScale = row.tryLoadNumber(0, left);
    int rightScale = row.tryLoadNumber(1, right);
    return (leftScale | rightScale) >= 0
        && left.multiply(right.getHigh(), right.getLow())
        && tryReturnNumber(row, left, leftScale + rightScale);
  }

  static boolean tryDivide(Row row) {
    MutableInt128 left = row.startNumber(0);
    MutableInt128 right = row.getSecondNumber();
    int leftScale = row.tryLoadNumber(0, left);
    int rightScale = row.tryLoadNumber(1, right);
    return (leftScale | rightScale) >= 0
        && left.fitsInLong()
        && right.fitsInLong()
        && !right.isZero()
        && tryReturnNumber(
            row,
            left,
            NumericRounding.tryDivide(left.getLow(), leftScale, right.getLow(), rightScale, left));
  }

  /** Rounds the first argument, which is no floating-point number, to {@code newScale}. */
  static boolean tryRound(Row row, int newScale, RoundingMode mode) {
    MutableInt128 number = row.startNumber(0);
    int scale = row.tryLoadNumber(0, number);
    if ((scale | newScale) < 0 || newScale > DataType.MAX_DECIMAL_PRECISION) {
      return false;
    }
    if (newScale < scale) {
      number.scaleDown(scale - newScale, mode);
    }
    return number.scaleUp(newScale - scale) && tryReturnNumber(row, number, newScale);
  }

  /** A negative {@code scale} stands for a failed operation. */
  private static boolean tryReturnNumber(Row row, MutableInt128 unscaled, int scale) {
    if (scale >= 0 && row.getResult() instanceof BytesVector numbers) {
      Numerics.appendUnscaled(unscaled, scale, numbers);
      return true;
    }
    return false;
  }
}
