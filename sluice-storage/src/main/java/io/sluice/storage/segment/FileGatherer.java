package io.sluice.storage.segment;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.RowSelector;
import io.sluice.storage.parquet.ColumnCursor;
import java.util.Arrays;

/** Reads one column of a file group at a list of ascending rows. Calls block. */
final class FileGatherer {
  /** A gap of at least this many source rows is skipped rather than decoded and discarded. */
  private static final int MIN_SKIPPED_ROW_COUNT = 64;

  private final SourceCursor cursor;
  private final int[] sourceRows;
  private final int rowCount;
  private final RowSelector selector = new RowSelector();
  private int[] offsets = {};

  FileGatherer(SourceCursor cursor, RowPlacement placement) {
    this.cursor = cursor;
    this.sourceRows = placement.sourceRows();
    this.rowCount = placement.rowCount();
  }

  /**
   * Returns the values of one or more rows of the list, from position {@code start}, which follows
   * those of the previous call. The vector is valid until the next call.
   */
  ColumnVector gatherRows(int start) {
    int firstRow = sourceRows[start];
    ColumnVector chunk = cursor.readRows(firstRow, measureRun(start));
    int end = Math.min(rowCount, start + chunk.getRowCount());
    if (end - start == chunk.getRowCount() && sourceRows[end - 1] - firstRow == end - 1 - start) {
      return chunk;
    }
    int found = Arrays.binarySearch(sourceRows, start, end, firstRow + chunk.getRowCount());
    int count = (found >= 0 ? found : -found - 1) - start;
    if (offsets.length < count) {
      offsets = new int[Math.min(rowCount, ColumnCursor.MAX_ROW_COUNT)];
    }
    for (int index = 0; index < count; index++) {
      offsets[index] = sourceRows[start + index] - firstRow;
    }
    return selector.selectRows(chunk, offsets, 0, count);
  }

  /** Returns how many source rows to read from position {@code start} before the next gap. */
  private int measureRun(int start) {
    int last = Math.min(rowCount, start + ColumnCursor.MAX_ROW_COUNT) - 1;
    if (sourceRows[last] - sourceRows[start] == last - start) {
      return last - start + 1;
    }
    int index = start;
    while (index < last
        && sourceRows[index + 1] - sourceRows[index] < MIN_SKIPPED_ROW_COUNT
        && sourceRows[index + 1] - sourceRows[start] < ColumnCursor.MAX_ROW_COUNT) {
      index++;
    }
    return sourceRows[index] - sourceRows[start] + 1;
  }
}
