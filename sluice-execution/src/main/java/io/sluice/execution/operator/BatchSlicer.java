package io.sluice.execution.operator;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.RowSelector;
import io.sluice.columnar.VectorRows;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a batch in consecutive slices. A slice of all rows is the batch itself. */
public final class BatchSlicer {
  private @Nullable Batch batch;
  private RowSelector @Nullable [] selectors;
  private int nextRow;

  public void startBatch(Batch newBatch) {
    batch = newBatch;
    nextRow = 0;
  }

  public boolean hasRows() {
    return batch != null;
  }

  /** Returns up to {@code rowLimit} of the next rows, which are valid until the next call. */
  public Batch peekSlice(int rowLimit) {
    Batch source = Objects.requireNonNull(batch);
    int rowCount = Math.min(rowLimit, source.getRowCount() - nextRow);
    if (rowCount == source.getRowCount()) {
      return source;
    }
    if (selectors == null) {
      selectors = RowSelector.createSelectors(source.getColumnCount());
    }
    ColumnVector[] columns = new ColumnVector[selectors.length];
    for (int index = 0; index < columns.length; index++) {
      columns[index] =
          selectors[index].selectRows(
              source.getColumn(index), VectorRows.getIdentity(), nextRow, rowCount);
    }
    return new Batch(rowCount, columns);
  }

  public void skipRows(int rowCount) {
    nextRow += rowCount;
    if (nextRow == Objects.requireNonNull(batch).getRowCount()) {
      batch = null;
    }
  }
}
