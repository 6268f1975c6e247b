package io.sluice.execution.hash;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.execution.state.StateArena;

/** One column of the keys in a {@link KeyTable}, indexed by id. */
sealed interface KeyColumn permits WordKeyColumn, BytesKeyColumn {
  static KeyColumn createColumn(Layout layout, StateArena arena) {
    return layout == Layout.BYTES ? new BytesKeyColumn(arena) : new WordKeyColumn(layout, arena);
  }

  /** Makes {@code vector} the current input. */
  void loadRows(ColumnVector vector, int rowCount);

  /** Mixes each row of the current input into {@code hashes}. */
  void mixHashes(long[] hashes, int rowCount);

  /** Stores the listed rows of the current input under consecutive ids from {@code firstId}. */
  void storeRows(int[] rows, int count, int firstId);

  /**
   * Returns the first row from {@code startRow} that differs from its key in {@code ids}, or {@code
   * rowCount}.
   */
  int findMismatch(int[] ids, int startRow, int rowCount);

  /** Returns the keys with the listed ids. The result is valid until the next call. */
  FlatVector readKeys(int[] ids, int count);

  /** Returns the size of the largest stored key. */
  int getMaxKeyBytes();

  /** Mixes {@code word} into {@code hash}. The high bits of the result are the best. */
  static long mixWord(long hash, long word) {
    long mixed = (hash ^ word) * 0xD6E8FEB86659FD93L;
    return (mixed ^ (mixed >>> 32)) * 0xA0761D6478BD642FL;
  }
}
