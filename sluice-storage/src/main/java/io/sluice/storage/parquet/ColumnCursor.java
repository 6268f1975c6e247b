package io.sluice.storage.parquet;

import io.sluice.columnar.ColumnVector;

/** Reads the values of one column in one row group, in order. */
public interface ColumnCursor {
  /** The most rows that one call returns. */
  int MAX_ROW_COUNT = 4096;

  /**
   * Returns between 1 and {@code maxRowCount} of the next rows, which must exist. The vector is
   * valid until the next call; its dictionary, if it has one, stays valid.
   */
  ColumnVector readRows(int maxRowCount);

  default void skipRows(int rowCount) {
    for (int remaining = rowCount; remaining > 0; ) {
      remaining -= readRows(remaining).getRowCount();
    }
  }
}
