package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Copies a table's output batch into reused vectors, so that the batch stays valid if the table is
 * spilled before its consumer has finished with it. Dictionary codes stay codes.
 */
final class OutputCopier {
  private final MemoryAccount memory;
  private final @Nullable FlatVector[] flatColumns;
  private final DictionaryVector[] codedColumns;

  OutputCopier(int columnCount, MemoryAccount memory) {
    this.memory = memory;
    this.flatColumns = new FlatVector[columnCount];
    this.codedColumns = new DictionaryVector[columnCount];
    Arrays.setAll(codedColumns, _ -> new DictionaryVector());
  }

  /** Returns a copy that is valid until the next call. */
  Batch copyBatch(Batch source) {
    memory.resizeReservation(Math.max(memory.getReservedBytes(), source.getRetainedBytes()));
    int rowCount = source.getRowCount();
    ColumnVector[] columns = new ColumnVector[source.getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = copyColumn(index, source.getColumn(index), rowCount);
    }
    return new Batch(rowCount, columns);
  }

  void releaseMemory() {
    memory.releaseAll();
  }

  private ColumnVector copyColumn(int index, ColumnVector source, int rowCount) {
    if (source instanceof DictionaryVector coded) {
      DictionaryVector copy = codedColumns[index];
      int[] codes = copy.resetRows(coded.getDictionary(), rowCount);
      System.arraycopy(coded.getCodes(), 0, codes, 0, rowCount);
      copy.setCodeBounds(coded.getMinCode(), coded.getMaxCode());
      return copy;
    }
    FlatVector copy = flatColumns[index];
    if (copy == null) {
      copy = source.getLayout().createVector();
      flatColumns[index] = copy;
    }
    copy.clear();
    copy.appendRange(source, 0, rowCount);
    return copy;
  }
}
