package io.sluice.execution.hash;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;

/** One column of the keys in a {@link HashedKeys}, indexed by id. */
sealed interface KeyColumn permits WordKeyColumn, BytesKeyColumn {
  /** Makes {@code vector} the current input, and mixes each of its rows into {@code hashes}. */
  void loadRows(ColumnVector vector, int rowCount, long[] hashes);

  /** Stores the listed rows of the current input under consecutive ids from {@code firstId}. */
  void storeRows(int[] rows, int count, int firstId);

  /** Returns whether every row of the current input equals the key that {@code ids} names. */
  boolean matchesAllRows(int[] ids, int rowCount);

  boolean matchesRow(int row, int id);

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
