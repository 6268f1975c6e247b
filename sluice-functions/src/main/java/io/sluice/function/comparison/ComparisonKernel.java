package io.sluice.function.comparison;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.function.kernel.ByteSearcher;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import org.jspecify.annotations.Nullable;

/** Compares two vectors. The loops over 64-bit values have no branches, so they vectorize. */
final class ComparisonKernel implements Kernel {
  private final Comparison comparison;
  private @Nullable ByteSearcher expected;
  private long[] leftKeys = {};
  private long[] rightKeys = {};

  ComparisonKernel(Comparison comparison) {
    this.comparison = comparison;
  }

  @Override
  public FlatVector computeRows(Invocation call) {
    Int64Vector result = call.startInt64Result();
    long[] target = result.getValues();
    int count = call.getRowCount();
    DataType type = call.getType(0);
    if (type.isFloatingPoint()) {
      reserveKeys(call);
      computeSortKeys(call.getLongs(0), leftKeys, count);
      computeSortKeys(call.getLongs(1), rightKeys, count);
      compareLongs(leftKeys, rightKeys, target, count);
    } else if (type.getLayout() == Layout.INT64) {
      if (call.isScalar(1)) {
        compareWithScalar(call.getLongs(0), call.getScalarLong(1), target, count);
      } else {
        compareLongs(call.getLongs(0), call.getLongs(1), target, count);
      }
    } else if (type.getLayout() == Layout.INT128) {
      compareWords(call, target);
    } else if (comparison.isEquality()
        && call.isScalar(1)
        && !type.hasStructuralOrder()
        && !call.getVector(1).isNull(0)) {
      compareWithString(call, target);
    } else {
      compareStrings(call, result);
    }
    result.setBounds(0, 1);
    return result;
  }

  private void compareLongs(long[] left, long[] right, long[] target, int count) {
    long ifLess = comparison.testOrder(-1);
    long ifEqual = comparison.testOrder(0);
    long ifGreater = comparison.testOrder(1);
    for (int row = 0; row < count; row++) {
      target[row] = compareLong(left[row], right[row], ifLess, ifEqual, ifGreater);
    }
  }

  private void compareWithScalar(long[] left, long right, long[] target, int count) {
    long ifLess = comparison.testOrder(-1);
    long ifEqual = comparison.testOrder(0);
    long ifGreater = comparison.testOrder(1);
    for (int row = 0; row < count; row++) {
      target[row] = compareLong(left[row], right, ifLess, ifEqual, ifGreater);
    }
  }

  private static long compareLong(
      long left, long right, long ifLess, long ifEqual, long ifGreater) {
    long difference = left - right;
    long less = (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
    long unequal = (difference | -difference) >>> 63;
    return ifEqual ^ (unequal & (ifEqual ^ ifGreater)) ^ (less & (ifLess ^ ifGreater));
  }

  private void reserveKeys(Invocation call) {
    if (leftKeys.length < call.getRowCount()) {
      int length = Math.max(call.getRowCount(), Math.min(2 * leftKeys.length, Batch.MAX_ROW_COUNT));
      call.reserveWorkspace(2L * Long.BYTES * length);
      leftKeys = new long[length];
      rightKeys = new long[length];
    }
  }

  private static void computeSortKeys(long[] bits, long[] keys, int count) {
    for (int row = 0; row < count; row++) {
      keys[row] = ValueOrder.getDoubleSortKey(bits[row]);
    }
  }

  private void compareWords(Invocation call, long[] target) {
    DataType type = call.getType(0);
    Int128Vector left = (Int128Vector) call.getColumn(0);
    Int128Vector right = (Int128Vector) call.getVector(1);
    int rightMask = call.getRowMask(1);
    if (type.kind() == TypeKind.DECIMAL && left.fitsInLowWords() && right.fitsInLowWords()) {
      long[] rightWords = ((Int128Vector) call.getColumn(1)).getLowWords();
      compareLongs(left.getLowWords(), rightWords, target, call.getRowCount());
      return;
    }
    if (type.kind() == TypeKind.INTERVAL && tryCompareSpans(call, left, right, target)) {
      return;
    }
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      target[row] =
          comparison.testOrder(
              ValueOrder.compareInt128(
                  type,
                  left.getHighWords()[row],
                  left.getLowWords()[row],
                  right.getHighWords()[row & rightMask],
                  right.getLowWords()[row & rightMask]));
    }
  }

  /** Compares intervals as microseconds, unless one is too long for that. */
  private boolean tryCompareSpans(
      Invocation call, Int128Vector left, Int128Vector right, long[] target) {
    int count = call.getRowCount();
    reserveKeys(call);
    if (count == 0
        || !tryComputeSpans(left, count, leftKeys)
        || !tryComputeSpans(right, call.isScalar(1) ? 1 : count, rightKeys)) {
      return false;
    }
    if (call.isScalar(1)) {
      compareWithScalar(leftKeys, rightKeys[0], target, count);
    } else {
      compareLongs(leftKeys, rightKeys, target, count);
    }
    return true;
  }

  private static boolean tryComputeSpans(Int128Vector intervals, int count, long[] spans) {
    long[] highWords = intervals.getHighWords();
    long[] micros = intervals.getLowWords();
    long excessBits = 0;
    for (int row = 0; row < count; row++) {
      long days = Intervals.countDays(highWords[row]);
      spans[row] = days * Intervals.MICROS_PER_DAY + micros[row];
      // Each term is below 2^62 if there are fewer than 2^25 days.
      excessBits |= (Math.abs(days) >>> 25) | (Math.abs(micros[row]) >>> 62);
    }
    return excessBits == 0;
  }

  private void compareWithString(Invocation call, long[] target) {
    if (expected == null) {
      call.reserveWorkspace(((BytesVector) call.getVector(1)).getLength(0));
      expected = new ByteSearcher(call.getVector(1).getValue(0).toBytes());
    }
    ByteSearcher searcher = expected;
    BytesVector column = (BytesVector) call.getColumn(0);
    byte[] data = column.getData();
    int[] offsets = column.getOffsets();
    long ifUnequal = comparison.testOrder(1);
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      target[row] = searcher.testEquality(data, offsets[row], offsets[row + 1]) ^ ifUnequal;
    }
  }

  private void compareStrings(Invocation call, Int64Vector result) {
    DataType type = call.getType(0);
    BytesVector left = (BytesVector) call.getVector(0);
    BytesVector right = (BytesVector) call.getVector(1);
    int leftMask = call.getRowMask(0);
    int rightMask = call.getRowMask(1);
    boolean lengthDecides = comparison.isEquality() && type.hasBitwiseEquality();
    long[] target = result.getValues();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      int leftStart = left.getOffset(row & leftMask);
      int leftEnd = left.getOffset((row & leftMask) + 1);
      int rightStart = right.getOffset(row & rightMask);
      int rightEnd = right.getOffset((row & rightMask) + 1);
      boolean skipped =
          (lengthDecides && leftEnd - leftStart != rightEnd - rightStart)
              || left.isNull(row & leftMask)
              || right.isNull(row & rightMask);
      target[row] =
          comparison.testOrder(
              skipped
                  ? 1
                  : ValueOrder.compareBytes(
                      type,
                      left.getData(),
                      leftStart,
                      leftEnd,
                      right.getData(),
                      rightStart,
                      rightEnd));
    }
  }
}
