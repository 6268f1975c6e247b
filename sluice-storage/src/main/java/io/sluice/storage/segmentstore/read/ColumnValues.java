package io.sluice.storage.segmentstore.read;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.storage.segment.ColumnBuffer;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowSelection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes a column all of whose pages are pinned. Not thread-safe. */
final class ColumnValues {
  private final List<EncodedColumn> pages;
  private final int pageRowCount;
  private final int rowCount;
  private final Layout layout;
  private final ColumnBuffer buffer;
  private final RowSelection selection = new RowSelection();

  private ColumnValues(List<EncodedColumn> pages, int pageRowCount, int rowCount, Layout layout) {
    this.pages = pages;
    this.pageRowCount = pageRowCount;
    this.rowCount = rowCount;
    this.layout = layout;
    this.buffer = new ColumnBuffer(layout);
  }

  /** Returns null if {@code column} is null, or after a miss. */
  static @Nullable ColumnValues tryPinPages(
      @Nullable OpenColumn column, int rowCount, Layout layout, PinSet pins) {
    if (column == null) {
      return null;
    }
    int pageRowCount = column.getPageRowCount();
    int pageCount = Math.ceilDiv(rowCount, pageRowCount);
    List<EncodedColumn> pages = new ArrayList<>(pageCount);
    for (int index = 0; index < pageCount; index++) {
      if (column.tryPinRows(pins, index * pageRowCount) instanceof EncodedColumn page) {
        pages.add(page);
      }
    }
    return pages.size() < pageCount
        ? null
        : new ColumnValues(pages, pageRowCount, rowCount, layout);
  }

  /** Returns the block that starts at {@code firstRow}. It is valid until the next call. */
  ColumnVector readBlock(int firstRow) {
    selection.resetToRange(firstRow, Math.min(EncodedColumn.BLOCK_ROW_COUNT, rowCount - firstRow));
    return readRows(selection);
  }

  /** Returns {@code rows}, which lie in one block. The result is valid until the next call. */
  ColumnVector readRows(RowSelection rows) {
    return getPage(rows.getFirstRow()).readRows(rows, buffer);
  }

  EncodedColumn getPage(int row) {
    return pages.get(row / pageRowCount);
  }

  /** Returns a copy of all rows. */
  FlatVector copyRows() {
    FlatVector values = layout.createVector();
    for (int row = 0; row < rowCount; row += EncodedColumn.BLOCK_ROW_COUNT) {
      ColumnVector block = readBlock(row);
      values.appendRange(block, 0, block.getRowCount());
    }
    return values;
  }

  /** Returns a copy of the block that starts at {@code firstRow}, without a dictionary. */
  FlatVector copyBlock(int firstRow) {
    ColumnVector block = readBlock(firstRow);
    FlatVector values = layout.createVector();
    values.appendRange(block, 0, block.getRowCount());
    return values;
  }
}
