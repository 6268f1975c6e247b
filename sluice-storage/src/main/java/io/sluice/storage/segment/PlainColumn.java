package io.sluice.storage.segment;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;
import org.jspecify.annotations.Nullable;

/** Values that neither repeat nor fit in narrow codes. Integers have bounds for each block. */
final class PlainColumn extends EncodedColumn {
  private final FlatVector values;
  private final boolean isSorted;

  /** The minimum and maximum of each block, interleaved; empty unless the values are integers. */
  private final long[] blockBounds;

  /** Creates a column that owns {@code values}, which are not integers. */
  PlainColumn(FlatVector values) {
    this.values = values;
    this.isSorted = false;
    this.blockBounds = new long[0];
  }

  /** Creates a column that owns {@code integers}. */
  PlainColumn(Int64Vector integers, boolean isSorted) {
    this.values = integers;
    this.isSorted = isSorted;
    this.blockBounds = new long[2 * Math.ceilDiv(integers.getRowCount(), BLOCK_ROW_COUNT)];
    long[] words = integers.getValues();
    for (int block = 0; 2 * block < blockBounds.length; block++) {
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      int end = Math.min(integers.getRowCount(), (block + 1) * BLOCK_ROW_COUNT);
      for (int row = block * BLOCK_ROW_COUNT; row < end; row++) {
        min = Math.min(min, words[row]);
        max = Math.max(max, words[row]);
      }
      blockBounds[2 * block] = min;
      blockBounds[2 * block + 1] = max;
    }
  }

  @Override
  public ColumnVector readRows(RowSelection selection, ColumnBuffer buffer) {
    FlatVector vector = buffer.getFlatVector();
    vector.clear();
    int firstRow = selection.getFirstRow();
    if (selection.isRange()) {
      vector.appendRange(values, firstRow, selection.getRowCount());
    } else {
      vector.appendRows(values, selection.getRows(), 0, selection.getRowCount());
    }
    if (blockBounds.length > 0) {
      int lastRow = selection.getLastRow();
      ((Int64Vector) vector)
          .setBounds(getLowerBound(firstRow, lastRow), getUpperBound(firstRow, lastRow));
    }
    return vector;
  }

  @Override
  public RowFilter createFilter(ColumnConstraint constraint) {
    if (values instanceof Int64Vector || constraint.getColumn().type().isNumeric()) {
      return new DecodingFilter(this, constraint);
    }

    FlatVector operands = constraint.getOperands();
    boolean expectsEqual = constraint.isEnumeration();
    boolean comparesBits =
        (expectsEqual || constraint.getComparison() == Comparison.NOT_EQUAL)
            && operands.getRowCount() == 1
            && constraint.getColumn().type().hasBitwiseEquality();
    return selection -> {
      int[] matches = selection.getScratch();
      for (int index = 0; index < selection.getRowCount(); index++) {
        int row = selection.getRow(index);
        boolean isMatch =
            comparesBits
                ? !values.isNull(row)
                    && ValueInterner.areEqual(values, row, operands, 0) == expectsEqual
                : constraint.matchesRow(values, row);
        matches[index] = isMatch ? 1 : 0;
      }
      selection.retainCodeRange(matches, 1, 1);
    };
  }

  @Override
  public RowFilter createFilter(Int64Range range) {
    long[] words = ((Int64Vector) values).getValues();
    return selection -> {
      int firstRow = selection.getFirstRow();
      long min = getLowerBound(firstRow, selection.getLastRow());
      long max = getUpperBound(firstRow, selection.getLastRow());
      if (max < range.low() || min > range.high()) {
        selection.clear();
      } else if (min < range.low() || max > range.high() || values.mayHaveNulls()) {
        int[] matches = selection.getScratch();
        for (int index = 0; index < selection.getRowCount(); index++) {
          int row = selection.getRow(index);
          matches[index] = range.containsValue(words[row]) && !values.isNull(row) ? 1 : 0;
        }
        selection.retainCodeRange(matches, 1, 1);
      }
    };
  }

  @Override
  public boolean mayHaveNulls() {
    return values.mayHaveNulls();
  }

  @Override
  public long getLowerBound(int firstRow, int lastRow) {
    long min = Long.MAX_VALUE;
    for (int block = firstRow / BLOCK_ROW_COUNT; block <= lastRow / BLOCK_ROW_COUNT; block++) {
      min = Math.min(min, blockBounds[2 * block]);
    }
    return min;
  }

  @Override
  public long getUpperBound(int firstRow, int lastRow) {
    long max = Long.MIN_VALUE;
    for (int block = firstRow / BLOCK_ROW_COUNT; block <= lastRow / BLOCK_ROW_COUNT; block++) {
      max = Math.max(max, blockBounds[2 * block + 1]);
    }
    return max;
  }

  @Override
  public boolean isSorted() {
    return isSorted;
  }

  @Override
  public int getMeanValueBytes() {
    return getMeanValueBytes(values);
  }

  @Override
  public long getRetainedBytes() {
    return OVERHEAD_BYTES + values.getRetainedBytes() + (long) Long.BYTES * blockBounds.length;
  }

  @Override
  void appendValues(int rowCount, FlatVector target) {
    target.appendRange(values, 0, rowCount);
  }

  @Override
  @Nullable ColumnBody findBody() {
    return null;
  }

  FlatVector getValues() {
    return values;
  }

  @Override
  long getInteger(int row) {
    return ((Int64Vector) values).getLong(row);
  }
}
