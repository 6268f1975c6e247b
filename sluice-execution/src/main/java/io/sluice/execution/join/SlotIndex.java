package io.sluice.execution.join;

/**
 * An index with a slot for each exact word: that of word {@code w} is {@code w + 1}. Slot 0 has no
 * row.
 */
sealed interface SlotIndex extends WordIndex permits InlineWordIndex, DirectWordIndex {
  /** Replaces each slot with its row, or with {@link #NO_ROW}. */
  void convertSlots(int[] slots, int count);

  @Override
  default void findRows(long[] words, int count, int[] rows, long[] scratch) {
    convertSlots(convertWords(words, count, rows), count);
  }

  /** Writes the slot of each word to {@code slots}, and returns that array. */
  static int[] convertWords(long[] words, int count, int[] slots) {
    for (int index = 0; index < count; index++) {
      slots[index] = (int) words[index] + 1;
    }
    return slots;
  }
}
