package io.sluice.function.time;

import io.sluice.columnar.DeferredRows;

/** The {@code rowCount} rows of {@code source} plus an {@code offset} that cannot overflow. */
record ShiftedRows(DeferredRows source, int rowCount, long offset) implements DeferredRows {
  @Override
  public void writeRows(long[] target) {
    source.writeRows(target);
    for (int row = 0; row < rowCount; row++) {
      target[row] += offset;
    }
  }

  @Override
  public long readRow(int row) {
    return source.readRow(row) + offset;
  }

  @Override
  public long sumRows(int startRow, int endRow) {
    return source.sumRows(startRow, endRow) + offset * (endRow - startRow);
  }

  @Override
  public boolean isSorted() {
    return source.isSorted();
  }
}
