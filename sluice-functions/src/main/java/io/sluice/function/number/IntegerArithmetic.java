package io.sluice.function.number;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.function.kernel.Bounds;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.NumericErrors;

/**
 * Arithmetic on 64-bit integers, decimals, dates and timestamps. Each loop ignores overflow, and so
 * vectorizes. Rows are checked afterwards, and only if the arguments' bounds allow an overflow.
 */
public final class IntegerArithmetic {
  /** Recomputes one row without overflow. */
  @FunctionalInterface
  private interface ExactOperation {
    void computeRow(int row, MutableInt128 target);
  }

  private IntegerArithmetic() {}

  /** Computes {@code left * leftFactor + right * rightFactor}. */
  public static FlatVector addRows(Invocation call, long leftFactor, long rightFactor) {
    Int64Vector result = call.startInt64Result();
    long[] left = call.getLongs(0);
    long[] right = call.getLongs(1);
    long[] target = result.getValues();
    int count = call.getRowCount();
    if (leftFactor == 1 && Math.abs(rightFactor) == 1) {
      long sign = rightFactor >> 63;
      for (int row = 0; row < count; row++) {
        target[row] = left[row] + (right[row] ^ sign) - sign;
      }
    } else {
      for (int row = 0; row < count; row++) {
        target[row] = left[row] * leftFactor + right[row] * rightFactor;
      }
    }
    Bounds range = Bounds.getTypeRange(DataType.BIGINT);
    Bounds leftBounds = call.getBounds(0).multiply(leftFactor);
    Bounds rightBounds = call.getBounds(1).multiply(rightFactor);
    return checkResult(
        call,
        result,
        leftBounds.isInside(range) && rightBounds.isInside(range)
            ? leftBounds.add(rightBounds)
            : range,
        (row, exact) -> {
          exact.set(left[row]);
          exact.multiply(leftFactor);
          exact.add(Math.multiplyHigh(right[row], rightFactor), right[row] * rightFactor);
        });
  }

  static FlatVector multiplyRows(Invocation call) {
    if (call.isScalar(1)) {
      return scaleRows(call, call.getScalarLong(1));
    }
    Int64Vector result = call.startInt64Result();
    long[] left = call.getLongs(0);
    long[] right = call.getLongs(1);
    long[] target = result.getValues();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      target[row] = left[row] * right[row];
    }
    return checkResult(
        call,
        result,
        call.getBounds(0).multiply(call.getBounds(1)),
        (row, exact) -> exact.set(Math.multiplyHigh(left[row], right[row]), target[row]));
  }

  /** Multiplies the first argument by {@code factor}. */
  public static FlatVector scaleRows(Invocation call, long factor) {
    Int64Vector result = call.startInt64Result();
    long[] source = call.getLongs(0);
    long[] target = result.getValues();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      target[row] = source[row] * factor;
    }
    return checkResult(
        call,
        result,
        call.getBounds(0).multiply(factor),
        (row, exact) -> exact.set(Math.multiplyHigh(source[row], factor), target[row]));
  }

  /** Adds {@code addend} to the argument at {@code index}. */
  public static FlatVector shiftRows(Invocation call, int index, long addend) {
    Int64Vector result = call.startInt64Result();
    long[] source = call.getLongs(index);
    long[] target = result.getValues();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      target[row] = source[row] + addend;
    }
    return checkResult(
        call,
        result,
        call.getBounds(index).add(addend),
        (row, exact) -> {
          exact.set(source[row]);
          exact.add(addend >> 63, addend);
        });
  }

  static FlatVector removeSigns(Invocation call) {
    Int64Vector result = call.startInt64Result();
    long[] source = call.getLongs(0);
    long[] target = result.getValues();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      target[row] = Math.abs(source[row]);
    }
    Bounds bounds = call.getBounds(0);
    return checkResult(
        call,
        result,
        new Bounds(0, Math.max(bounds.upper(), bounds.multiply(-1).upper())),
        (row, exact) -> exact.set(0, target[row]));
  }

  private static FlatVector checkResult(
      Invocation call, Int64Vector result, Bounds bounds, ExactOperation operation) {
    if (bounds.isInside(Bounds.getTypeRange(call.getResultType()))) {
      bounds.declareOn(result);
      return result;
    }
    MutableInt128 exact = new MutableInt128();
    for (int row = 0; row < call.getRowCount(); row++) {
      if (!result.isNull(row)) {
        operation.computeRow(row, exact);
        NumericErrors.checkRange(exact, call.getResultType());
      }
    }
    return result;
  }
}
