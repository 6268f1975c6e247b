package io.sluice.execution.sort;

import io.sluice.columnar.DataType;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.rows.CodedColumn;
import io.sluice.execution.rows.RowStore;
import io.sluice.execution.sort.SortWord.Kind;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Concatenates the differing bits of the leading {@link SortWord}s into one word. A window's
 * partition and time usually fit, so its rows are sorted once, and not again for each partition.
 */
final class WordPacker {
  private static final int MAX_WORD_COUNT = 4;

  /** The sign bit stays 0. */
  private static final int PACKED_BIT_COUNT = Long.SIZE - 1;

  private static final int[] NO_PIVOTS = {};
  private static final SortWord PACKED_WORD = new SortWord(Kind.PACKED, -1, DataType.BIGINT, 0);

  private final SortWord[] sortWords;
  private final RowStore store;
  private final long[] minWords;
  private final long[] maxWords;
  private final long[] buffer;

  /** For each word, how many of its highest differing bits are packed. */
  private final int[] packedBitCounts;

  /** Creates a packer of up to {@code bufferLength} rows at a time. */
  WordPacker(SortWord[] sortWords, RowStore store, int bufferLength) {
    int wordCount = countPackableWords(sortWords, store);
    this.sortWords = sortWords;
    this.store = store;
    this.minWords = new long[wordCount];
    this.maxWords = new long[wordCount];
    this.packedBitCounts = new int[wordCount];
    this.buffer = new long[bufferLength];
    Arrays.fill(minWords, Long.MAX_VALUE);
    Arrays.fill(maxWords, Long.MIN_VALUE);
  }

  /** Returns how many leading words are neither repeated nor hashes. */
  static int countPackableWords(SortWord[] sortWords, RowStore store) {
    int count = 0;
    while (count < Math.min(MAX_WORD_COUNT, sortWords.length)
        && switch (sortWords[count].kind()) {
          case STRING, PIVOT, ESTIMATE, PACKED -> false;
          case PARTITION -> store.getColumn(sortWords[count].columnIndex()) instanceof CodedColumn;
          default -> true;
        }) {
      count++;
    }
    return count;
  }

  /** Includes {@code rows[0, count)} in the ranges of the words that may still fit. */
  void measureRows(int[] rows, int count) {
    for (int index = 0, bitCount = 0;
        index < minWords.length && bitCount < PACKED_BIT_COUNT;
        bitCount += countDifferingBits(index++)) {
      loadBuffer(index, rows, count);
      minWords[index] = Math.min(minWords[index], ~RowKernels.findGreatest(buffer, 0, count, -1));
      maxWords[index] = Math.max(maxWords[index], RowKernels.findGreatest(buffer, 0, count, 0));
    }
  }

  /** After all rows are measured, returns the packed word and those that it lacks bits of. */
  SortWord[] packWords() {
    int freeBitCount = PACKED_BIT_COUNT;
    int completeCount = 0;
    for (int index = 0; index < minWords.length && freeBitCount > 0; index++) {
      packedBitCounts[index] = Math.min(freeBitCount, countDifferingBits(index));
      freeBitCount -= packedBitCounts[index];
      completeCount += packedBitCounts[index] == countDifferingBits(index) ? 1 : 0;
    }
    if (completeCount == 0) {
      return sortWords;
    }
    FastPath.PACKED_SORT_WORDS.recordUse();
    return Stream.concat(Stream.of(PACKED_WORD), Arrays.stream(sortWords).skip(completeCount))
        .toArray(SortWord[]::new);
  }

  /** Writes the packed words of {@code rows[0, count)} to {@code words}. */
  void loadWords(int[] rows, int count, long[] words) {
    Arrays.fill(words, 0, count, 0);
    for (int index = 0; index < minWords.length; index++) {
      int bitCount = packedBitCounts[index];
      if (bitCount > 0) {
        loadBuffer(index, rows, count);
        appendBits(minWords[index], countDifferingBits(index) - bitCount, bitCount, count, words);
      }
    }
  }

  private void appendBits(long min, int droppedBitCount, int bitCount, int count, long[] words) {
    long[] source = buffer;
    for (int index = 0; index < count; index++) {
      words[index] = words[index] << bitCount | (source[index] - min) >>> droppedBitCount;
    }
  }

  private void loadBuffer(int index, int[] rows, int count) {
    SortWord word = sortWords[index];
    word.loadWords(store.getColumn(word.columnIndex()), rows, count, 0, NO_PIVOTS, buffer);
  }

  private int countDifferingBits(int index) {
    return Long.SIZE - Long.numberOfLeadingZeros(maxWords[index] - minWords[index]);
  }
}
