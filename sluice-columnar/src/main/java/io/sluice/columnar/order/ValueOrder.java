package io.sluice.columnar.order;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.runtime.scheduler.StepCancellation;
import java.util.Arrays;

/**
 * PostgreSQL's ordering of each type, with strings ordered by their bytes. NULL is greater than
 * every value, NaN is greater than every number, and -0.0 equals 0.0.
 */
public final class ValueOrder {
  /** A comparison of arrays or documents may scan both, and a step has thousands of comparisons. */
  private static final int MAX_UNCHECKED_BYTES = 1024;

  private ValueOrder() {}

  /**
   * Maps the bits of a double to a long whose signed order is the order of the doubles. Equal
   * doubles have the same key.
   */
  public static long getDoubleSortKey(long bits) {
    // Adding 0.0 turns -0.0 into 0.0, and doubleToLongBits makes all NaNs one.
    long canonical = Double.doubleToLongBits(Double.longBitsToDouble(bits) + 0.0);
    return canonical ^ ((canonical >> 63) >>> 1);
  }

  public static int compareValues(DataType type, Value left, Value right) {
    if (left.isNull() || right.isNull()) {
      return Boolean.compare(left.isNull(), right.isNull());
    }
    if (left instanceof Value.Int128(long leftHigh, long leftLow)
        && right instanceof Value.Int128(long rightHigh, long rightLow)) {
      return compareInt128(type, leftHigh, leftLow, rightHigh, rightLow);
    }
    if (left instanceof Value.Bytes(byte[] leftBytes)) {
      byte[] rightBytes = right.toBytes();
      return compareBytes(type, leftBytes, 0, leftBytes.length, rightBytes, 0, rightBytes.length);
    }
    return compareInt64(type, left.toLong(), right.toLong());
  }

  public static int compareRows(
      DataType type, FlatVector left, int leftRow, FlatVector right, int rightRow) {
    if (left.isNull(leftRow) || right.isNull(rightRow)) {
      return Boolean.compare(left.isNull(leftRow), right.isNull(rightRow));
    }
    if (left instanceof Int64Vector longs) {
      return compareInt64(type, longs.getLong(leftRow), ((Int64Vector) right).getLong(rightRow));
    }
    if (left instanceof BytesVector strings) {
      BytesVector other = (BytesVector) right;
      return compareBytes(
          type,
          strings.getData(),
          strings.getOffset(leftRow),
          strings.getOffset(leftRow + 1),
          other.getData(),
          other.getOffset(rightRow),
          other.getOffset(rightRow + 1));
    }
    Int128Vector words = (Int128Vector) left;
    Int128Vector other = (Int128Vector) right;
    return compareInt128(
        type,
        words.getHighWords()[leftRow],
        words.getLowWords()[leftRow],
        other.getHighWords()[rightRow],
        other.getLowWords()[rightRow]);
  }

  public static int compareInt64(DataType type, long left, long right) {
    return type.isFloatingPoint()
        ? Long.compare(getDoubleSortKey(left), getDoubleSortKey(right))
        : Long.compare(left, right);
  }

  public static int compareInt128(
      DataType type, long leftHigh, long leftLow, long rightHigh, long rightLow) {
    if (type.kind() == TypeKind.INTERVAL) {
      return compareSpans(leftHigh, leftLow, rightHigh, rightLow);
    }
    int order =
        type.kind() == TypeKind.UUID
            ? Long.compareUnsigned(leftHigh, rightHigh)
            : Long.compare(leftHigh, rightHigh);
    return order != 0 ? order : Long.compareUnsigned(leftLow, rightLow);
  }

  /** Compares {@code left[leftStart, leftEnd)} with {@code right[rightStart, rightEnd)}. */
  public static int compareBytes(
      DataType type,
      byte[] left,
      int leftStart,
      int leftEnd,
      byte[] right,
      int rightStart,
      int rightEnd) {
    if (!type.hasStructuralOrder()) {
      return Arrays.compareUnsigned(left, leftStart, leftEnd, right, rightStart, rightEnd);
    }
    if (type.kind() == TypeKind.NUMERIC) {
      return Numerics.compareNumbers(left, leftStart, leftEnd, right, rightStart, rightEnd);
    }
    if (Math.max(leftEnd - leftStart, rightEnd - rightStart) > MAX_UNCHECKED_BYTES) {
      StepCancellation.checkCancellation();
    }
    return type.kind() == TypeKind.ARRAY
        ? ArrayOrder.compareArrays(type.getElementType(), left, leftStart, right, rightStart)
        : JsonbOrder.compareDocuments(left, leftStart, leftEnd, right, rightStart, rightEnd);
  }

  /**
   * Returns the sign of the difference of two spans, which it computes in 128 bits without a
   * branch.
   */
  private static int compareSpans(
      long leftHighWord, long leftMicros, long rightHighWord, long rightMicros) {
    long days = Intervals.countDays(leftHighWord) - Intervals.countDays(rightHighWord);
    long dayMicros = days * Intervals.MICROS_PER_DAY;
    long low = dayMicros + leftMicros;
    long borrow = MutableInt128.getCarry(~low, rightMicros);
    long high =
        Math.multiplyHigh(days, Intervals.MICROS_PER_DAY)
            + (leftMicros >> 63)
            + MutableInt128.getCarry(dayMicros, leftMicros)
            - (rightMicros >> 63)
            - borrow;
    return Long.signum(high) | (Long.signum(low - rightMicros) & 1);
  }
}
