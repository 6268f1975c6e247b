package io.sluice.columnar;

/**
 * The rows of an {@link Int64Vector} in their producer's encoding, valid for as long as the
 * vector's content. A consumer that needs only a few rows, the runs or a sum never decodes them.
 * The value of a NULL row is unspecified.
 */
public interface DeferredRows {
  /** Writes all rows to the start of {@code target}. */
  void writeRows(long[] target);

  long readRow(int row);

  /** Returns the wrapping sum of the rows {@code [startRow, endRow)}. */
  long sumRows(int startRow, int endRow);

  /** Returns true only if the rows ascend. */
  boolean isSorted();
}
