package io.sluice.execution.join;

import io.sluice.execution.state.PagedLongs;

/**
 * Maps each word of a {@link KeyEncoder} to the right row that was last inserted with it. Both
 * methods may overwrite {@code words}.
 */
sealed interface WordIndex permits SlotIndex, DenseWordIndex, HashedWordIndex {
  int NO_ROW = -1;

  /** The number of elements that one step of a build allocates. */
  int ALLOCATION_STEP_SIZE = 8 * PagedLongs.PAGE_LENGTH;

  /**
   * Inserts the rows from {@code startRow} with {@code words[0, count)}, and writes for each the
   * row that it replaced, or {@link #NO_ROW}.
   */
  void insertRows(long[] words, int count, int startRow, int[] replacedRows);

  /** Writes the row of each word, or {@link #NO_ROW}. {@code scratch} has {@code count} entries. */
  void findRows(long[] words, int count, int[] rows, long[] scratch);
}
