package io.sluice.storage.source;

import io.sluice.storage.parquet.ColumnCursor;

/** Reads the row groups of a source set, in the table's types. Calls block. */
public interface SourceReader extends AutoCloseable {
  /**
   * Returns a cursor at the first row of a row group. It is valid until the next call with the same
   * column or with another row group.
   */
  ColumnCursor openColumn(int rowGroup, int columnIndex);

  @Override
  void close();
}
