package io.sluice.execution.rows;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/** A stored column of 64-bit values, with their exact bounds. */
public final class Int64Column extends PlainColumn {
  private final PagedLongs values;
  private long minValue = Long.MAX_VALUE;
  private long maxValue = Long.MIN_VALUE;

  Int64Column(StateArena arena) {
    super(arena);
    this.values = new PagedLongs(arena, 0);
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
  void appendValues(ColumnVector source, int count) {
    values.ensureLength(rowCount + count);
    if (source instanceof DictionaryVector encoded) {
      long[] entries = ((Int64Vector) encoded.getDictionary().getValues()).getValues();
      int[] codes = encoded.getCodes();
      for (int row = 0; row < count; row++) {
        values.setLong(rowCount + row, entries[codes[row]]);
      }
    } else {
      values.writeRange(rowCount, count, ((Int64Vector) source).getValues());
    }
    if (source.mayHaveNulls()) {
      for (int row = 0; row < count; row++) {
        if (!source.isNull(row)) {
          extendBounds(rowCount + row, 1);
        }
      }
    } else {
      int firstPageCount =
          Math.min(count, PagedLongs.PAGE_LENGTH - (rowCount & PagedLongs.PAGE_MASK));
      extendBounds(rowCount, firstPageCount);
      if (firstPageCount < count) {
        extendBounds(rowCount + firstPageCount, count - firstPageCount);
      }
    }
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

  /** Includes in the bounds {@code count} rows of one page. */
  private void extendBounds(int startRow, int count) {
    long[] page = values.getPages()[startRow >>> PagedLongs.PAGE_SHIFT];
    int start = startRow & PagedLongs.PAGE_MASK;
    minValue = Math.min(minValue, ~RowKernels.findGreatest(page, start, start + count, -1));
    maxValue = Math.max(maxValue, RowKernels.findGreatest(page, start, start + count, 0));
  }
}
