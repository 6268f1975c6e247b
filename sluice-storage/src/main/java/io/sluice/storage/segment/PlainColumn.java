package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import org.jspecify.annotations.Nullable;

/** Decoded values for a single scan, which does not repay any encoding. It is never cached. */
final class PlainColumn extends EncodedColumn {
  private final FlatVector values;

  /** Null unless the values are integers. */
  private final @Nullable BlockBounds bounds;

  /** Creates a column that owns {@code values}. */
  PlainColumn(DataType type, FlatVector values) {
    this.values = values;
    this.bounds =
        values instanceof Int64Vector integers && !type.isFloatingPoint()
            ? BlockBounds.measureWords(integers.getValues(), 0, values.getRowCount())
            : null;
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
    if (bounds != null) {
      int lastRow = selection.getLastRow();
      ((Int64Vector) vector)
          .setBounds(getLowerBound(firstRow, lastRow), getUpperBound(firstRow, lastRow));
    }
    return vector;
  }

  @Override
  public boolean mayHaveNulls() {
    return values.mayHaveNulls();
  }

  @Override
  public long getLowerBound(int firstRow, int lastRow) {
    return requireNonNull(bounds).getMin(firstRow, lastRow);
  }

  @Override
  public long getUpperBound(int firstRow, int lastRow) {
    return requireNonNull(bounds).getMax(firstRow, lastRow);
  }

  @Override
  public int getMeanValueBytes() {
    return getMeanValueBytes(values);
  }

  @Override
  public long getRetainedBytes() {
    return OVERHEAD_BYTES
        + values.getRetainedBytes()
        + (bounds == null ? 0 : bounds.getRetainedBytes());
  }

  @Override
  void appendValues(int rowCount, FlatVector target) {
    target.appendRange(values, 0, rowCount);
  }

  @Override
  @Nullable ColumnBody findBody() {
    return null;
  }

  @Override
  long getInteger(int row) {
    return ((Int64Vector) values).getLong(row);
  }
}
