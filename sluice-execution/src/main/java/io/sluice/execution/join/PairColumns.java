package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.RowSelector;
import io.sluice.execution.rows.ReadableColumn;
import org.jspecify.annotations.Nullable;

/** Assembles some of the left and right columns of pairs of rows in a reusable batch. */
final class PairColumns {
  private final int[] columnIndexes;
  private final int leftColumnCount;
  private final JoinIndex rightRows;
  private final RowSelector[] selectors;
  private final @Nullable ColumnVector[] rightVectors;
  private final Batch batch;

  PairColumns(int[] columnIndexes, int leftColumnCount, JoinIndex rightRows) {
    this.columnIndexes = columnIndexes;
    this.leftColumnCount = leftColumnCount;
    this.rightRows = rightRows;
    this.selectors = RowSelector.createSelectors(columnIndexes.length);
    this.rightVectors = new ColumnVector[columnIndexes.length];
    this.batch = new Batch(columnIndexes.length);
  }

  Batch getBatch() {
    return batch;
  }

  /**
   * Sets the left columns to {@code rows[0, count)} of {@code left}, or to all its rows if null.
   */
  void setLeftRows(Batch left, int @Nullable [] rows, int count) {
    for (int index = 0; index < columnIndexes.length; index++) {
      if (columnIndexes[index] < leftColumnCount) {
        ColumnVector column = left.getColumn(columnIndexes[index]);
        batch.setColumn(
            index, rows == null ? column : selectors[index].selectRows(column, rows, 0, count));
      }
    }
    batch.setRowCount(count);
  }

  void setRightRows(int[] rows, int count) {
    for (int index = 0; index < columnIndexes.length; index++) {
      if (columnIndexes[index] >= leftColumnCount) {
        ReadableColumn column = rightRows.getColumn(columnIndexes[index] - leftColumnCount);
        ColumnVector vector = rightVectors[index];
        if (vector == null) {
          vector = column.createOutputVector();
          rightVectors[index] = vector;
        }
        column.gatherRows(rows, count, vector);
        batch.setColumn(index, vector);
      }
    }
    batch.setRowCount(count);
  }

  /** Invalidates unread strings, through which a consumer would keep the table reachable. */
  void clearDeferredStrings() {
    for (ColumnVector vector : rightVectors) {
      if (vector instanceof BytesVector strings && strings.findDeferredData() != null) {
        strings.clear();
      }
    }
  }

  /** Sets the column that follows the left ones in a MARK join. */
  void setMarks(ColumnVector marks) {
    for (int index = 0; index < columnIndexes.length; index++) {
      if (columnIndexes[index] == leftColumnCount) {
        batch.setColumn(index, marks);
      }
    }
  }
}
