package io.sluice.execution.rows;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;

/** A stored column of 64-bit values, with their exact bounds. */
public final class Int64Column extends StoredColumn {
  private final LongPages values;
  private long minValue = Long.MAX_VALUE;
  private long maxValue = Long.MIN_VALUE;

  Int64Column(PageArena arena) {
    super(arena);
    this.values = new LongPages(arena);
  }

  public LongPages getValues() {
    return values;
  }

  /** Returns the least value that is not NULL; it exceeds the greatest if there is none. */
  public long getMinValue() {
    return minValue;
  }

  public long getMaxValue() {
    return maxValue;
  }

  @Override
  void appendValues(ColumnVector source, int count) {
    values.ensureCapacity(rowCount + count);
    if (source instanceof DictionaryVector encoded) {
      long[] entries = ((Int64Vector) encoded.getDictionary().getValues()).getValues();
      int[] codes = encoded.getCodes();
      for (int row = 0; row < count; row++) {
        values.setValue(rowCount + row, entries[codes[row]]);
      }
    } else {
      values.writeRange(rowCount, ((Int64Vector) source).getValues(), count);
    }
    if (source.mayHaveNulls()) {
      for (int row = 0; row < count; row++) {
        if (!source.isNull(row)) {
          extendBounds(rowCount + row, 1);
        }
      }
    } else {
      int firstPageCount =
          Math.min(count, LongPages.PAGE_LENGTH - (rowCount & LongPages.PAGE_MASK));
      extendBounds(rowCount, firstPageCount);
      if (firstPageCount < count) {
        extendBounds(rowCount + firstPageCount, count - firstPageCount);
      }
    }
  }

  @Override
  void clearValue(int row) {
    values.setValue(row, 0);
  }

  @Override
  void gatherValues(int[] rows, int count, FlatVector target) {
    Int64Vector longs = (Int64Vector) target;
    values.gatherValues(rows, count, longs.resetRows(count));
    if (minValue <= maxValue) {
      longs.setBounds(minValue, maxValue);
    }
  }

  /** Includes in the bounds {@code count} rows of one page. */
  private void extendBounds(int startRow, int count) {
    long[] page = values.getPages()[startRow >>> LongPages.PAGE_SHIFT];
    int start = startRow & LongPages.PAGE_MASK;
    long min = minValue;
    long max = maxValue;
    for (int index = start; index < start + count; index++) {
      min = Math.min(min, page[index]);
      max = Math.max(max, page[index]);
    }
    minValue = min;
    maxValue = max;
  }
}
