package io.sluice.execution.hash;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Layout;
import io.sluice.execution.state.StateArena;
import org.jspecify.annotations.Nullable;

/** One column of the keys in a {@link KeyTable}, indexed by id. */
sealed interface KeyColumn permits CodeKeyColumn, WordKeyColumn, BytesKeyColumn {
  /** Creates a column of the codes of {@code dictionary}, or of values if that is null. */
  static KeyColumn createColumn(Layout layout, @Nullable Dictionary dictionary, StateArena arena) {
    if (dictionary != null) {
      return new CodeKeyColumn(dictionary, arena);
    }

    return layout == Layout.BYTES ? new BytesKeyColumn(arena) : new WordKeyColumn(layout, arena);
  }

  /** Returns the dictionary of {@code vector} if its codes identify their values, or else null. */
  static @Nullable Dictionary findDistinctDictionary(ColumnVector vector) {
    return vector instanceof DictionaryVector encoded && encoded.getDictionary().isDistinct()
        ? encoded.getDictionary()
        : null;
  }

  /**
   * Returns whether {@link #loadRows} accepts codes of {@code dictionary}, or for null, any vector.
   */
  default boolean acceptsDictionary(@Nullable Dictionary dictionary) {
    return true;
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
  ColumnVector readKeys(int[] ids, int count);

  /** Returns the size of the largest stored key. */
  int getMaxKeyBytes();

  /** Mixes {@code word} into {@code hash}. The high bits of the result are the best. */
  static long mixWord(long hash, long word) {
    long mixed = (hash ^ word) * 0xD6E8FEB86659FD93L;
    return (mixed ^ (mixed >>> 32)) * 0xA0761D6478BD642FL;
  }
}
