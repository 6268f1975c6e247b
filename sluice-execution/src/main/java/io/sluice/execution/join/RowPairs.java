package io.sluice.execution.join;

import io.sluice.columnar.RowKernels;
import java.util.Arrays;

/** Conversions between one right row for each left row, and lists of pairs of rows. */
final class RowPairs {
  private RowPairs() {}

  /**
   * Lists the left rows whose entry in {@code matches} is a row, with that row, and returns their
   * count. {@code rightRows} may be {@code matches}.
   */
  static int listPairs(int[] matches, int rowCount, int[] leftRows, int[] rightRows) {
    int count = RowKernels.listNonNegativeRows(matches, rowCount, leftRows);
    for (int pair = 0; pair < count; pair++) {
      rightRows[pair] = matches[leftRows[pair]];
    }
    return count;
  }

  /** Reverses {@link #listPairs}. */
  static void storePairs(int[] leftRows, int[] rightRows, int count, int[] matches, int rowCount) {
    Arrays.fill(matches, 0, rowCount, WordIndex.NO_ROW);
    for (int pair = 0; pair < count; pair++) {
      matches[leftRows[pair]] = rightRows[pair];
    }
  }
}
