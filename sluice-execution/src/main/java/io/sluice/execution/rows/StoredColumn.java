package io.sluice.execution.rows;

import io.sluice.columnar.ColumnVector;
import io.sluice.execution.state.ArrayCopier;

/** One column of a {@link RowStore}. It is readable after {@link #finishAppends}. */
public sealed interface StoredColumn extends ReadableColumn
    permits PlainColumn, InternedColumn, CodedColumn {
  /** Appends the first {@code count} rows of {@code source}. */
  default void appendVector(ColumnVector source, int count) {
    appendVector(source, count, ArrayCopier.IMMEDIATE);
  }

  /** Appends rows, and leaves the bulk of the copying to {@code copier}. */
  void appendVector(ColumnVector source, int count, ArrayCopier copier);

  default void finishAppends() {}

  /** Returns the length of the longest string that {@link #gatherRows} copies. */
  default int getMaxLength() {
    return 0;
  }

  /** Returns the length of the string that {@link #gatherRows} copies for {@code row}. */
  default int getLength(int row) {
    return 0;
  }
}
