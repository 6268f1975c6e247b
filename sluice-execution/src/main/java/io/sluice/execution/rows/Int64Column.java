package io.sluice.execution.rows;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.state.ArrayCopier;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/** A stored column of 64-bit values, with their exact bounds. */
public final class Int64Column extends PlainColumn {
  private final PagedLongs values;
  private long minValue = Long.MAX_VALUE;
  private long maxValue = Long.MIN_VALUE;

  Int64Column(StateArena arena) {
    super(arena);
    this.values = PagedLongs.createUninitialized(arena);
  }

  public PagedLongs getValues() {
    return values;
  }

  @Override
  public IntegerBounds getBounds() {
    return new IntegerBounds(minValue, maxValue);
  }

  @Override
  public ColumnVector createOutputVector() {
    return new Int64Vector();
  }

  @Override
  void appendValues(ColumnVector source, int count, ArrayCopier copier) {
    values.ensureLength(rowCount + count);
    if (source instanceof Int64Vector longs && !longs.mayHaveNulls()) {
      values.writeRange(rowCount, count, longs.getValues(), copier);
      minValue = Math.min(minValue, ~RowKernels.findGreatest(longs.getValues(), 0, count, -1));
      maxValue = Math.max(maxValue, RowKernels.findGreatest(longs.getValues(), 0, count, 0));
      return;
    }
    Int64Vector entries = (Int64Vector) VectorRows.getValues(source);
    long[] words = entries.getValues();
    int[] indexes = VectorRows.getIndexes(source);
    long min = minValue;
    long max = maxValue;
    for (int row = 0; row < count; row++) {
      if (!entries.isNull(indexes[row])) {
        long value = words[indexes[row]];
        values.setLong(rowCount + row, value);
        min = Math.min(min, value);
        max = Math.max(max, value);
      }
    }
    minValue = min;
    maxValue = max;
  }

  @Override
  void clearValue(int row) {
    values.setLong(row, 0);
  }

  @Override
  void gatherValues(int[] rows, int count, ColumnVector target) {
    Int64Vector longs = (Int64Vector) target;
    values.gatherElements(rows, count, longs.resetRows(count));
    if (minValue <= maxValue) {
      longs.setBounds(minValue, maxValue);
    }
  }
}
