package io.sluice.execution.aggregate.holistic;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorRows;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.aggregate.accumulator.TotalOrder;
import io.sluice.execution.sort.SortOrder;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import java.util.List;

/** Rows of one non-NULL 64-bit value, each encoded so that the elements order as signed longs. */
public record WordElements(DataType type, boolean descending) implements ElementStore {
  private static final SortOrder SPILL_ORDER =
      new SortOrder(
          List.of(DataType.BIGINT),
          List.of(SortKey.createAscending(new ColumnReference(0, DataType.BIGINT))));

  @Override
  public List<DataType> getColumnTypes() {
    return List.of(type);
  }

  @Override
  public void encodeRows(ColumnVector[] columns, int rowCount, long[] elements) {
    long[] values = ((Int64Vector) VectorRows.getValues(columns[0])).getValues();
    int[] indexes = VectorRows.getIndexes(columns[0]);
    boolean floatingPoint = type.isFloatingPoint();
    long complement = descending ? -1 : 0;
    for (int row = 0; row < rowCount; row++) {
      long value = values[indexes[row]];
      elements[row] = (floatingPoint ? TotalOrder.encodeDouble(value) : value) ^ complement;
    }
  }

  @Override
  public int compareElements(long left, long right) {
    return Long.compare(left, right);
  }

  @Override
  public long getPrefix(long element) {
    return element;
  }

  @Override
  public boolean matchesValue(long left, long right) {
    return ValueOrder.compareInt64(type, decodeElement(left), decodeElement(right)) == 0;
  }

  @Override
  public void appendValue(long element, int column, FlatVector target) {
    ((Int64Vector) target).appendLong(decodeElement(element));
  }

  @Override
  public long getMeanRowBytes() {
    return Long.BYTES;
  }

  @Override
  public SortOrder getSpillOrder() {
    return SPILL_ORDER;
  }

  @Override
  public void appendSpilledValue(long element, int column, FlatVector target) {
    ((Int64Vector) target).appendLong(element);
  }

  @Override
  public void loadSpilledRows(Batch rows, long[] elements) {
    new WordElements(DataType.BIGINT, false)
        .encodeRows(new ColumnVector[] {rows.getColumn(0)}, rows.getRowCount(), elements);
  }

  private long decodeElement(long element) {
    long key = descending ? ~element : element;
    return type.isFloatingPoint() ? TotalOrder.decodeDouble(key) : key;
  }
}
