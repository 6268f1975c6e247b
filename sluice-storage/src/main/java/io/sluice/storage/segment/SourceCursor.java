package io.sluice.storage.segment;

import io.sluice.columnar.ColumnVector;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceReader;
import org.jspecify.annotations.Nullable;

/** Reads one column of a file group by row number. Going back decodes a row group again. */
final class SourceCursor {
  private final SourceReader reader;
  private final RowGroupIndex index;
  private final int columnIndex;
  private @Nullable ColumnCursor cursor;
  private int nextRow;
  private int endRow;

  SourceCursor(SourceReader reader, RowGroupIndex index, int columnIndex) {
    this.reader = reader;
    this.index = index;
    this.columnIndex = columnIndex;
  }

  /** Forgets the open column, whose buffers the reader is about to release. */
  void dropReader() {
    cursor = null;
  }

  /** Returns between 1 and {@code maxRowCount} rows from {@code firstRow}, in one row group. */
  ColumnVector readRows(int firstRow, int maxRowCount) {
    if (cursor == null || firstRow >= endRow || firstRow < nextRow) {
      int rowGroup = index.findRowGroup(firstRow);
      cursor = reader.openColumn(rowGroup, columnIndex);
      nextRow = index.getFirstRow(rowGroup);
      endRow = index.getFirstRow(rowGroup + 1);
    }
    cursor.skipRows(firstRow - nextRow);
    ColumnVector rows = cursor.readRows(Math.min(maxRowCount, endRow - firstRow));
    nextRow = firstRow + rows.getRowCount();
    return rows;
  }
}
