package io.sluice.storage.segmentstore.index;

import io.sluice.storage.segment.ColumnRows;
import io.sluice.storage.segment.RowOrder;
import io.sluice.storage.segmentstore.manifest.StoredColumn;
import io.sluice.storage.store.MemoryBudget;
import java.util.BitSet;
import java.util.List;

/** The rows of one data object, which are read a column at a time. Calls block. */
interface RowInput {
  int getRowCount();

  List<StoredColumn> listColumns();

  /** Decodes a column into the arrays of {@code budget}. Called once for each column. */
  ColumnRows readColumn(StoredColumn column, RowOrder order, MemoryBudget budget);

  /** Returns the ids of the rows in {@code order}, in an array of {@code budget}. */
  long[] readRowIds(RowOrder order, MemoryBudget budget);

  /** Returns the rows that the object does not get. */
  BitSet findOmittedRows(MemoryBudget budget);
}
