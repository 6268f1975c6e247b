package io.sluice.ingest.row;

import io.sluice.columnar.FlatVector;

/** Some rows, with one vector for each column of a table's definition. */
public record RowChunk(FlatVector[] columns) {
  /** An entry in the sort order and in its merge buffer. */
  private static final int SORT_BYTES_PER_ROW = 32;

  public int getRowCount() {
    return columns[0].getRowCount();
  }

  /** Returns the most memory that the rows take while they are sorted and written to a file. */
  public long estimatePeakBytes() {
    long byteCount = (long) SORT_BYTES_PER_ROW * getRowCount();
    for (FlatVector column : columns) {
      byteCount += column.getRetainedBytes() + 2 * column.getUsedBytes();
    }
    return byteCount;
  }
}
