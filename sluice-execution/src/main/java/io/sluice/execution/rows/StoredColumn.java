package io.sluice.execution.rows;

import io.sluice.columnar.ColumnVector;

/**
 * The values of one column of a {@link RowStore}. After {@link #finishAppends}, any number of
 * threads may read.
 */
public sealed interface StoredColumn permits PlainColumn, InternedColumn {
  /** Appends the first {@code count} rows of {@code source}. */
  void appendVector(ColumnVector source, int count);

  default void finishAppends() {}

  boolean hasNulls();

  /** Returns the length of the longest string that {@link #gatherRows} copies. */
  default int getMaxLength() {
    return 0;
  }

  /** Returns the length of the string that {@link #gatherRows} copies for {@code row}. */
  default int getLength(int row) {
    return 0;
  }

  /** Creates a target for {@link #gatherRows}. */
  ColumnVector createOutputVector();

  /** Replaces the content of {@code target} with the rows at {@code rows[0, count)}. */
  void gatherRows(int[] rows, int count, ColumnVector target);
}
