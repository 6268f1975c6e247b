package io.sluice.execution.rows;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.execution.state.StateArena;
import java.util.List;
import java.util.function.IntPredicate;

/** Copies of rows, numbered in the order in which they were appended. */
public final class RowStore {
  /** The row count at which an owner must spill, so that derived indexes cannot overflow. */
  public static final int MAX_ROW_COUNT = 1 << 28;

  private final StoredColumn[] columns;
  private int rowCount;

  /** Creates a store of {@link PlainColumn}s. */
  public RowStore(List<DataType> types, StateArena arena) {
    this(types, _ -> false, arena);
  }

  /**
   * Creates a store that dictionary-encodes the string columns whose index satisfies {@code
   * isInterned}. Reading requires {@link #finishAppends}.
   */
  public RowStore(List<DataType> types, IntPredicate isInterned, StateArena arena) {
    columns = new StoredColumn[types.size()];
    for (int index = 0; index < columns.length; index++) {
      Layout layout = types.get(index).getLayout();
      columns[index] =
          layout == Layout.BYTES && isInterned.test(index)
              ? new InternedColumn(arena)
              : PlainColumn.createColumn(layout, arena);
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  public StoredColumn getColumn(int index) {
    return columns[index];
  }

  public void appendBatch(Batch batch) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendVector(batch.getColumn(index), batch.getRowCount());
    }
    rowCount += batch.getRowCount();
  }

  public void finishAppends() {
    for (StoredColumn column : columns) {
      column.finishAppends();
    }
  }

  /** Returns how many of {@code rows[0, count)}, at least one, make a batch of ordinary size. */
  public int countBatchRows(int[] rows, int count) {
    if (getMaxStringBytes() * count <= Batch.TARGET_BYTE_COUNT) {
      return count;
    }
    int fittingCount = 0;
    for (long byteCount = 0; fittingCount < count && byteCount < Batch.TARGET_BYTE_COUNT; ) {
      for (StoredColumn column : columns) {
        byteCount += column.getLength(rows[fittingCount]);
      }
      fittingCount++;
    }
    return fittingCount;
  }

  /** Returns a bound on the bytes of strings that gathering one row copies. */
  public long getMaxStringBytes() {
    long byteCount = 0;
    for (StoredColumn column : columns) {
      byteCount += column.getMaxLength();
    }
    return byteCount;
  }

  /** Creates a target for {@link #gatherRows}. */
  public Batch createOutputBatch() {
    Batch batch = new Batch(columns.length);
    for (int index = 0; index < columns.length; index++) {
      batch.setColumn(index, columns[index].createOutputVector());
    }
    return batch;
  }

  /** Replaces the content of {@code target} with the rows {@code rows[0, count)}. */
  public void gatherRows(int[] rows, int count, Batch target) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].gatherRows(rows, count, target.getColumn(index));
    }
    target.setRowCount(count);
  }
}
