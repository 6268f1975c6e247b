package io.sluice.storage.parquet;

/** A cursor over one column of a file that keeps its buffers from one row group to the next. */
public interface ColumnReader extends ColumnCursor {
  /** Positions the reader at the first row of {@code rowGroup}. */
  void openRowGroup(RowGroup rowGroup);
}
