package io.sluice.columnar;

import io.sluice.runtime.memory.HeapRegions;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A vector of 64-bit values.
 *
 * <p>A producer that knows bounds of the values without reading them, such as a scan, may declare
 * them. Consumers use bounds to index directly and to omit overflow checks. Adding rows drops them.
 * Such a producer may also defer writing the values, which is spared if the bounds suffice.
 */
public final class Int64Vector extends FlatVector {
  private static final long[] EMPTY = {};

  /** Reading one deferred row costs as much as writing this many. */
  static final int MIN_ROWS_PER_SINGLE_READ = 8;

  private long[] values = EMPTY;
  private long lowerBound;
  private long upperBound;

  /** The row count for which the bounds were declared, or -1. */
  private int boundedRowCount = -1;

  private long step;

  /** The row count for which the step was declared, or -1. */
  private int steppedRowCount = -1;

  private @Nullable DeferredRows deferredRows;

  public Int64Vector() {}

  /** Creates a vector that owns {@code values} and has one row for each of them. */
  public Int64Vector(long[] values) {
    this.values = values;
    this.rowCount = values.length;
  }

  public long[] getValues() {
    if (deferredRows != null) {
      if (values.length < rowCount) {
        values = new long[growCapacity(values.length, rowCount)];
      }
      deferredRows.writeRows(values);
      deferredRows = null;
    }
    return values;
  }

  /** Returns the rows in their producer's encoding, or null if they have been written. */
  public @Nullable DeferredRows findDeferredRows() {
    return deferredRows;
  }

  public long getLong(int row) {
    return getValues()[row];
  }

  public double getDouble(int row) {
    return Double.longBitsToDouble(getLong(row));
  }

  /** Replaces the content with {@code rowCount} non-NULL rows and returns the array to fill. */
  public long[] resetRows(int rowCount) {
    clear();
    extendRows(rowCount);
    return values;
  }

  /**
   * Replaces the content with {@code rowCount} non-NULL rows, which {@code rows} fills in when one
   * is first read. No row may be appended to them.
   */
  public void deferRows(int rowCount, DeferredRows rows) {
    clear();
    this.rowCount = rowCount;
    deferredRows = rows;
  }

  public void appendLong(long value) {
    int row = extendRows(1);
    values[row] = value;
  }

  public void appendDouble(double value) {
    appendLong(Double.doubleToRawLongBits(value));
  }

  /** Declares inclusive signed bounds of the current non-NULL values. They need not be tight. */
  public void setBounds(long lowerBound, long upperBound) {
    this.lowerBound = lowerBound;
    this.upperBound = upperBound;
    this.boundedRowCount = rowCount;
  }

  /** Declares that the current non-NULL values differ by multiples of the positive {@code step}. */
  public void setStep(long step) {
    this.step = step;
    this.steppedRowCount = rowCount;
  }

  public long getStep() {
    return steppedRowCount == rowCount ? step : 1;
  }

  public boolean hasBounds() {
    return boundedRowCount == rowCount;
  }

  public long getLowerBound() {
    return hasBounds() ? lowerBound : Long.MIN_VALUE;
  }

  public long getUpperBound() {
    return hasBounds() ? upperBound : Long.MAX_VALUE;
  }

  @Override
  public void clear() {
    super.clear();
    boundedRowCount = -1;
    steppedRowCount = -1;
    deferredRows = null;
  }

  @Override
  public Layout getLayout() {
    return Layout.INT64;
  }

  @Override
  public Value getValue(int row) {
    return isNull(row) ? Values.NULL : new Value.Int64(getLong(row));
  }

  @Override
  public long getUsedBytes() {
    return (long) Long.BYTES * rowCount;
  }

  @Override
  FlatVector shareValues() {
    return new Int64Vector(getValues());
  }

  @Override
  public int getCapacity() {
    return values.length;
  }

  @Override
  long getValueArrayBytes() {
    return HeapRegions.measureArray((long) Long.BYTES * values.length);
  }

  @Override
  void resizeValues(int capacity) {
    values = Arrays.copyOf(values, capacity);
  }

  @Override
  void writeEmptyValue(int row) {
    values[row] = 0;
  }

  @Override
  void appendNonNullValue(Value value) {
    appendLong(value.toLong());
  }

  @Override
  void copyValues(FlatVector source, int startRow, int count, int targetRow) {
    System.arraycopy(((Int64Vector) source).getValues(), startRow, values, targetRow, count);
  }

  @Override
  void gatherValues(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    Int64Vector vector = (Int64Vector) source;
    if (vector.deferredRows != null && count <= vector.rowCount / MIN_ROWS_PER_SINGLE_READ) {
      for (int index = 0; index < count; index++) {
        values[targetRow + index] = vector.deferredRows.readRow(rows[offset + index]);
      }
    } else {
      gatherWords(vector.getValues(), rows, offset, count, values, targetRow);
    }
    if (targetRow == 0 && vector.hasBounds()) {
      setBounds(vector.lowerBound, vector.upperBound);
    }
    if (targetRow == 0) {
      setStep(vector.getStep());
    }
  }

  static void gatherWords(
      long[] source, int[] rows, int offset, int count, long[] target, int targetRow) {
    for (int index = 0; index < count; index++) {
      target[targetRow + index] = source[rows[offset + index]];
    }
  }
}
