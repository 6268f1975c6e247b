package io.sluice.storage.segment;

import java.util.Arrays;

/**
 * The rows of a {@link RowSelection} as bits, by which a read compresses unpacked vectors. Filters
 * on codes keep it up to date at a cost for each 64 rows. Otherwise it is rebuilt from the list.
 */
final class SelectionBitmap {
  /** Reading one row by its rank costs about as much as unpacking and compressing this many. */
  private static final int MAX_MEAN_ROW_DISTANCE =
      VectorKernels.IS_ENABLED ? VectorKernels.LANES : 0;

  private static final long[] NO_WORDS = {};

  private long[] words = NO_WORDS;

  /** The first element of {@link #words} has the rows from 64 times this. */
  private int firstWord;

  /** Is 0 while the bitmap is invalid. */
  private int wordCount;

  /** Returns whether {@code rowCount} rows between the two rows are read faster by a bitmap. */
  static boolean isDense(int firstRow, int lastRow, int rowCount) {
    return lastRow - firstRow < (long) rowCount * MAX_MEAN_ROW_DISTANCE;
  }

  boolean isValid() {
    return wordCount > 0;
  }

  void invalidate() {
    wordCount = 0;
  }

  long[] getWords() {
    return words;
  }

  /**
   * Returns the index in {@link #getWords} of the word of {@code row}; negative before the first.
   */
  int getWordIndex(int row) {
    return (row >>> 6) - firstWord;
  }

  void resetToRange(int firstRow, int lastRow) {
    resetWords(firstRow, lastRow, -1L);
    words[0] <<= firstRow;
    words[wordCount - 1] &= -1L >>> ~lastRow;
  }

  void resetToList(int[] rows, int rowCount) {
    resetWords(rows[0], rows[rowCount - 1], 0);
    long[] target = words;
    long word = 0;
    for (int index = 0, previous = 0, first = firstWord; index < rowCount; index++) {
      int current = (rows[index] >>> 6) - first;
      word = (word & ~((long) (previous - current) >> 63)) | (1L << rows[index]);
      target[current] = word;
      previous = current;
    }
  }

  /** Keeps the i-th selected row if bit i of {@code matches}, which is padded, is set. */
  void retainMatches(byte[] matches) {
    for (int index = 0, bit = 0; index < wordCount; index++) {
      long low = BitPacking.readLong(matches, bit >>> 3) >>> (bit & 7);
      long high = (long) matches[(bit >>> 3) + Long.BYTES] << 1 << ~(bit & 7);
      bit += Long.bitCount(words[index]);
      words[index] = Long.expand(low | high, words[index]);
    }
  }

  /** Adds the rows of {@code source}, which follow these. Both must be valid. */
  void appendRows(SelectionBitmap source) {
    int start = source.firstWord - firstWord;
    long sharedWord = start < wordCount ? words[start] : 0;
    ensureCapacity(start + source.wordCount);
    Arrays.fill(words, Math.min(wordCount, start), start, 0);
    System.arraycopy(source.words, 0, words, start, source.wordCount);
    words[start] |= sharedWord;
    wordCount = start + source.wordCount;
  }

  void copyRows(SelectionBitmap source) {
    firstWord = source.firstWord;
    wordCount = source.wordCount;
    ensureCapacity(wordCount);
    System.arraycopy(source.words, 0, words, 0, wordCount);
  }

  private void resetWords(int firstRow, int lastRow, long word) {
    firstWord = firstRow >>> 6;
    wordCount = (lastRow >>> 6) + 1 - firstWord;
    ensureCapacity(wordCount);
    Arrays.fill(words, 0, wordCount, word);
  }

  private void ensureCapacity(int capacity) {
    if (words.length < capacity) {
      words = Arrays.copyOf(words, Math.max(capacity, 2 * words.length));
    }
  }
}
