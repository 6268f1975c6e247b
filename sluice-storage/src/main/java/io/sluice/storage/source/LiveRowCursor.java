package io.sluice.storage.source;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.RowSelector;
import io.sluice.storage.parquet.ColumnCursor;
import java.util.BitSet;

/** Reads a row group as if its deleted rows were absent. */
final class LiveRowCursor implements ColumnCursor {
  private final ColumnCursor storedRows;
  private final BitSet deletedRows;
  private final RowSelector selector = new RowSelector();
  private final int[] liveRows = new int[MAX_ROW_COUNT];
  private int nextStoredRow;

  LiveRowCursor(ColumnCursor storedRows, BitSet deletedRows) {
    this.storedRows = storedRows;
    this.deletedRows = deletedRows;
  }

  @Override
  public ColumnVector readRows(int maxRowCount) {
    int firstRow = deletedRows.nextClearBit(nextStoredRow);
    storedRows.skipRows(firstRow - nextStoredRow);
    ColumnVector rows = storedRows.readRows(maxRowCount);
    nextStoredRow = firstRow + rows.getRowCount();
    int liveCount = 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      liveRows[liveCount] = row;
      liveCount += deletedRows.get(firstRow + row) ? 0 : 1;
    }
    return liveCount == rows.getRowCount()
        ? rows
        : selector.selectRows(rows, liveRows, 0, liveCount);
  }
}
