package io.sluice.execution.rows;

import io.sluice.columnar.ColumnVector;

/** Values by row number, which any number of threads may read. */
public interface ReadableColumn {
  /** Returns false only if no row is NULL. */
  boolean mayHaveNulls();

  /** Returns bounds of the values, or {@link IntegerBounds#ALL} unless they are 64-bit. */
  default IntegerBounds getBounds() {
    return IntegerBounds.ALL;
  }

  /** Creates a target for {@link #gatherRows}. */
  ColumnVector createOutputVector();

  /** Replaces the content of {@code target} with the rows at {@code rows[0, count)}. */
  void gatherRows(int[] rows, int count, ColumnVector target);

  /** Like {@link #gatherRows}, for one or more rows that each follow the previous one. */
  default void gatherConsecutiveRows(int[] rows, int count, ColumnVector target) {
    gatherRows(rows, count, target);
  }
}
