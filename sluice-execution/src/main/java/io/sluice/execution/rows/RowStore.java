package io.sluice.execution.rows;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import java.util.List;

/** Copies of rows, numbered in the order in which they were appended. */
public final class RowStore {
  /** The row count at which an owner must spill, so that row numbers cannot overflow. */
  public static final int MAX_ROW_COUNT = 1 << 29;

  private final StoredColumn[] columns;
  private int rowCount;

  public RowStore(List<DataType> types, PageArena arena) {
    columns = new StoredColumn[types.size()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = StoredColumn.createColumn(types.get(index), arena);
    }
  }

  /** Creates a batch of empty flat vectors for {@link #gatherRows}. */
  public static Batch createFlatBatch(List<DataType> types) {
    Batch batch = new Batch(types.size());
    for (int index = 0; index < types.size(); index++) {
      batch.setColumn(index, types.get(index).createVector());
    }
    return batch;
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

  /** Returns how many of {@code rows[0, count)}, at least one, make a batch of ordinary size. */
  public int countBatchRows(int[] rows, int count) {
    long maxRowBytes = 0;
    for (StoredColumn column : columns) {
      maxRowBytes += column instanceof BytesColumn strings ? strings.getMaxLength() : 0;
    }
    if (maxRowBytes * count <= Batch.TARGET_BYTE_COUNT) {
      return count;
    }
    int fittingCount = 0;
    for (long byteCount = 0; fittingCount < count && byteCount < Batch.TARGET_BYTE_COUNT; ) {
      for (StoredColumn column : columns) {
        if (column instanceof BytesColumn strings) {
          byteCount += strings.getLength(strings.getAddresses().getValue(rows[fittingCount]));
        }
      }
      fittingCount++;
    }
    return fittingCount;
  }

  /** Replaces the content of the flat batch {@code target} with the rows {@code rows[0, count)}. */
  public void gatherRows(int[] rows, int count, Batch target) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].gatherRows(rows, count, (FlatVector) target.getColumn(index));
    }
    target.setRowCount(count);
  }
}
