package io.sluice.execution.sort;

import io.sluice.columnar.RowKernels;
import java.util.Arrays;

/**
 * A stable sort of words that fit in the cache, together with their row numbers.
 *
 * <p>A radix pass on the highest differing bits has more buckets than words, so most words reach
 * their final position. Large buckets get passes of their own, and one insertion sort ends the job.
 */
final class WordSorter {
  /** A word, a row, at most two buckets, and a share of the stack. */
  static final int BYTES_PER_ROW = Long.BYTES + 4 * Integer.BYTES;

  private static final int MAX_INSERTION_LENGTH = 16;

  private final long[] words;
  private final int[] rows;
  private long[] movedWords = {};
  private int[] movedRows = {};
  private int[] bucketEnds = {};

  /** The start and the end of each range that needs a radix pass. */
  private int[] stack = {};

  private int stackSize;

  /** Creates a sorter of ranges of two arrays with the same length. */
  WordSorter(long[] words, int[] rows) {
    this.words = words;
    this.rows = rows;
  }

  void sortRange(int start, int end) {
    if (end - start > MAX_INSERTION_LENGTH) {
      if (isSorted(start, end)) {
        return;
      }
      allocateBuffers();
      splitRange(start, end);
      while (stackSize > 0) {
        stackSize -= 2;
        if (!isSorted(stack[stackSize], stack[stackSize + 1])) {
          splitRange(stack[stackSize], stack[stackSize + 1]);
        }
      }
    }
    sortByInsertion(start, end);
  }

  private void allocateBuffers() {
    if (movedWords.length == 0) {
      movedWords = new long[words.length];
      movedRows = new int[words.length];
      bucketEnds = new int[2 * Integer.highestOneBit(words.length)];
      stack = new int[2 * (words.length / MAX_INSERTION_LENGTH)];
    }
  }

  private boolean isSorted(int start, int end) {
    for (int index = start + 1; index < end; index++) {
      if (words[index - 1] > words[index]) {
        return false;
      }
    }
    return true;
  }

  private void splitRange(int start, int end) {
    long min = ~RowKernels.findGreatest(words, start, end, -1);
    long span = RowKernels.findGreatest(words, start, end, 0) - min;
    int shift =
        Math.max(0, Long.numberOfLeadingZeros(end - start) - Long.numberOfLeadingZeros(span));
    int bucketCount = (int) (span >>> shift) + 1;
    int[] ends = bucketEnds;
    Arrays.fill(ends, 0, bucketCount, 0);
    for (int index = start; index < end; index++) {
      ends[(int) ((words[index] - min) >>> shift)]++;
    }
    for (int bucket = 0, position = start; bucket < bucketCount; bucket++) {
      int count = ends[bucket];
      if (count > MAX_INSERTION_LENGTH && shift > 0) {
        stack[stackSize++] = position;
        stack[stackSize++] = position + count;
      }
      ends[bucket] = position;
      position += count;
    }
    System.arraycopy(words, start, movedWords, 0, end - start);
    System.arraycopy(rows, start, movedRows, 0, end - start);
    for (int index = 0; index < end - start; index++) {
      long word = movedWords[index];
      int position = ends[(int) ((word - min) >>> shift)]++;
      words[position] = word;
      rows[position] = movedRows[index];
    }
  }

  private void sortByInsertion(int start, int end) {
    for (int index = start + 1; index < end; index++) {
      long word = words[index];
      if (words[index - 1] > word) {
        int row = rows[index];
        int position = index;
        do {
          words[position] = words[position - 1];
          rows[position] = rows[position - 1];
        } while (--position > start && words[position - 1] > word);
        words[position] = word;
        rows[position] = row;
      }
    }
  }
}
