package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorRows;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.columnar.decimal.UnpackedNumerics;
import java.util.Arrays;

/**
 * The exact numbers of a batch, each as 128 bits and a scale, and the arithmetic on them. A row
 * whose result does not fit, or is an error, is marked as failed instead.
 */
final class NumericRows {
  /**
   * The states of a row besides 0. That of a strict operation is the OR of its operands' states.
   */
  private static final byte NULL = 1;

  private static final byte FAILED = 3;

  private static final int MAX_SCALE = 100;
  private static final int MAX_FACTOR_DIGITS = DataType.MAX_INT64_DECIMAL_PRECISION;
  private static final int BYTES_PER_ROW = 2 * Long.BYTES + Integer.BYTES + 1;

  private final EvaluationContext context;
  private final MutableInt128 first = new MutableInt128();
  private final MutableInt128 second = new MutableInt128();
  private long[] highWords = {};
  private long[] lowWords = {};
  private int[] scales = {};
  private byte[] states = {};
  private int rowCount;

  NumericRows(EvaluationContext context) {
    this.context = context;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Loads the first {@code count} rows of an integer, decimal or {@code numeric} column. */
  void loadColumn(ColumnVector column, DataType type, int count) {
    resetRows(count);
    FlatVector values = VectorRows.getValues(column);
    int[] indexes = VectorRows.getIndexes(column);
    Arrays.fill(states, 0, count, (byte) 0);
    if (values.mayHaveNulls()) {
      boolean[] nulls = values.getNulls();
      for (int row = 0; row < count; row++) {
        states[row] = nulls[indexes[row]] ? NULL : 0;
      }
    }
    Arrays.fill(scales, 0, count, type.scale());
    switch (values) {
      case Int64Vector longs -> {
        gatherWords(longs.getValues(), indexes, lowWords);
        for (int row = 0; row < count; row++) {
          highWords[row] = lowWords[row] >> 63;
        }
      }
      case Int128Vector words -> {
        gatherWords(words.getLowWords(), indexes, lowWords);
        gatherWords(words.getHighWords(), indexes, highWords);
      }
      case BytesVector numbers -> decodeNumbers(numbers, indexes);
    }
  }

  /** Adds for {@code sign} 1 and subtracts for -1. */
  void addRows(NumericRows left, NumericRows right, int sign) {
    combineStates(left, right);
    for (int row = 0; row < rowCount; row++) {
      int scale = Math.max(left.scales[row], right.scales[row]);
      int leftDigits = scale - left.scales[row];
      int rightDigits = scale - right.scales[row];
      if (left.isNarrow(row)
          && right.isNarrow(row)
          && leftDigits + rightDigits <= MAX_FACTOR_DIGITS) {
        long leftFactor = Decimals.getPowerOfTen(leftDigits);
        long rightFactor = sign * Decimals.getPowerOfTen(rightDigits);
        long leftLow = left.lowWords[row] * leftFactor;
        long rightLow = right.lowWords[row] * rightFactor;
        highWords[row] =
            Math.multiplyHigh(left.lowWords[row], leftFactor)
                + Math.multiplyHigh(right.lowWords[row], rightFactor)
                + MutableInt128.getCarry(leftLow, rightLow);
        lowWords[row] = leftLow + rightLow;
        scales[row] = scale;
      } else {
        boolean fits =
            left.loadRow(row, first).scaleUp(leftDigits)
                && right.loadRow(row, second).scaleUp(rightDigits)
                && second.multiply(sign)
                && first.add(second.getHigh(), second.getLow());
        storeRow(row, fits ? scale : -1);
      }
    }
  }

  void multiplyRows(NumericRows left, NumericRows right) {
    combineStates(left, right);
    for (int row = 0; row < rowCount; row++) {
      int scale = left.scales[row] + right.scales[row];
      if (left.isNarrow(row) && right.isNarrow(row) && scale <= MAX_SCALE) {
        highWords[row] = Math.multiplyHigh(left.lowWords[row], right.lowWords[row]);
        lowWords[row] = left.lowWords[row] * right.lowWords[row];
        scales[row] = scale;
      } else {
        boolean fits = left.loadRow(row, first).multiply(right.highWords[row], right.lowWords[row]);
        storeRow(row, fits ? scale : -1);
      }
    }
  }

  void divideRows(NumericRows left, NumericRows right) {
    combineStates(left, right);
    for (int row = 0; row < rowCount; row++) {
      long divisor = right.lowWords[row];
      storeRow(
          row,
          states[row] == 0 && left.isNarrow(row) && right.isNarrow(row) && divisor != 0
              ? NumericRounding.tryDivide(
                  left.lowWords[row], left.scales[row], divisor, right.scales[row], first)
              : -1);
    }
  }

  void copyRows(NumericRows source, int count) {
    resetRows(count);
    System.arraycopy(source.highWords, 0, highWords, 0, count);
    System.arraycopy(source.lowWords, 0, lowWords, 0, count);
    System.arraycopy(source.scales, 0, scales, 0, count);
    System.arraycopy(source.states, 0, states, 0, count);
  }

  /** Replaces {@code rows[0, count)} with those of {@code source}. */
  void replaceRows(NumericRows source, int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      copyRow(source, rows[index]);
    }
  }

  /** Lists the rows that are not NULL, and returns their count. */
  int listNonNullRows(int[] rows, int count) {
    int listedCount = 0;
    for (int row = 0; row < count; row++) {
      rows[listedCount] = row;
      listedCount += states[row] == NULL ? 0 : 1;
    }
    return listedCount;
  }

  /** Takes the rows of {@code other} that are greater for {@code sign} 1, or less for -1. */
  void keepExtrema(NumericRows other, int sign) {
    for (int row = 0; row < rowCount; row++) {
      if (states[row] == NULL || other.states[row] == FAILED) {
        copyRow(other, row);
      } else if ((states[row] | other.states[row]) == 0
          && sign * compareRow(other, this, row) > 0) {
        copyRow(other, row);
      }
    }
  }

  /** Sets each row to -1, 0 or 1 as {@code left} is less than, equal to or above {@code right}. */
  void compareRows(NumericRows left, NumericRows right) {
    combineStates(left, right);
    for (int row = 0; row < rowCount; row++) {
      lowWords[row] = compareRow(left, right, row);
    }
  }

  /** Returns a row of {@link #compareRows}. */
  int getOrder(int row) {
    return (int) lowWords[row];
  }

  double convertToDouble(int row) {
    return states[row] == 0 ? loadRow(row, first).toDouble(scales[row]) : 0;
  }

  /** Marks the NULL rows among those of {@code target}, or returns false if one has failed. */
  boolean tryWriteNulls(FlatVector target) {
    int count = target.getRowCount();
    int unitedStates = 0;
    for (int row = 0; row < count; row++) {
      unitedStates |= states[row];
    }
    if (unitedStates == NULL) {
      boolean[] nulls = target.getWritableNulls();
      for (int row = 0; row < count; row++) {
        nulls[row] = states[row] != 0;
      }
    }
    return unitedStates != FAILED;
  }

  /** Makes these rows those of {@code target}, for as long as they do not change. */
  void deferRows(BytesVector target) {
    int[] offsets = target.getOffsets();
    int end = 0;
    for (int row = 0, count = target.getRowCount(); row < count; row++) {
      end +=
          states[row] == 0
              ? Numerics.getEncodedLength(highWords[row], lowWords[row], scales[row])
              : 0;
      offsets[row + 1] = end;
    }
    // The vector's growth is accounted for, and may be refused, only during an evaluation.
    target.ensureDataCapacity((long) end + BytesVector.DeferredData.PADDING_BYTES);
    target.deferData(new UnpackedNumerics(target, highWords, lowWords, scales));
  }

  /** Starts {@code count} rows with arbitrary content. */
  void resetRows(int count) {
    if (count > states.length) {
      int length = Math.max(count, Math.min(2 * count, Batch.MAX_ROW_COUNT));
      context.addCacheBytes((long) BYTES_PER_ROW * (length - states.length));
      highWords = new long[length];
      lowWords = new long[length];
      scales = new int[length];
      states = new byte[length];
    }
    rowCount = count;
  }

  private int compareRow(NumericRows left, NumericRows right, int row) {
    int digitCount = left.scales[row] - right.scales[row];
    if (!left.loadRow(row, first).scaleUp(-digitCount)) {
      return left.highWords[row] < 0 ? -1 : 1;
    }
    if (!right.loadRow(row, second).scaleUp(digitCount)) {
      return right.highWords[row] < 0 ? 1 : -1;
    }
    return first.getHigh() == second.getHigh()
        ? Long.compareUnsigned(first.getLow(), second.getLow())
        : Long.compare(first.getHigh(), second.getHigh());
  }

  private void decodeNumbers(BytesVector numbers, int[] indexes) {
    byte[] data = numbers.getData();
    int[] offsets = numbers.getOffsets();
    for (int row = 0; row < rowCount; row++) {
      int index = indexes[row];
      storeRow(
          row,
          states[row] == 0
              ? Numerics.tryLoadNumber(data, offsets[index], offsets[index + 1], first)
              : -1);
    }
  }

  private void gatherWords(long[] source, int[] indexes, long[] target) {
    for (int row = 0, count = rowCount; row < count; row++) {
      target[row] = source[indexes[row]];
    }
  }

  private void combineStates(NumericRows left, NumericRows right) {
    for (int row = 0, count = rowCount; row < count; row++) {
      states[row] = (byte) (left.states[row] | right.states[row]);
    }
  }

  private boolean isNarrow(int row) {
    return highWords[row] == lowWords[row] >> 63;
  }

  private MutableInt128 loadRow(int row, MutableInt128 target) {
    target.set(highWords[row], lowWords[row]);
    return target;
  }

  /** Stores {@link #first}. A negative {@code scale} fails a row that is not NULL. */
  private void storeRow(int row, int scale) {
    // The least value of 128 bits has no magnitude.
    boolean fits = scale >= 0 && scale <= MAX_SCALE && first.getHigh() != Long.MIN_VALUE;
    highWords[row] = fits ? first.getHigh() : 0;
    lowWords[row] = fits ? first.getLow() : 0;
    scales[row] = fits ? scale : 0;
    if (!fits && states[row] == 0) {
      states[row] = FAILED;
    }
  }

  private void copyRow(NumericRows source, int row) {
    highWords[row] = source.highWords[row];
    lowWords[row] = source.lowWords[row];
    scales[row] = source.scales[row];
    states[row] = source.states[row];
  }
}
