package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.RowKernels;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;

/**
 * One byte for each code, which collects the codes of a group whose rows arrive together. Setting a
 * byte takes half as long as setting a bit, because it reads nothing.
 */
final class CodeMarks {
  private static final int MAX_WORD_COUNT = 1 << 14;

  /** Converting the bytes of a word to bits costs as much as this many rows save. */
  private static final int MIN_ROWS_PER_WORD = 8;

  private final int wordCount;
  private final StateArena arena;
  private byte[] marks = {};
  private boolean hasMarks;

  /** The first word of the latest run's bitmap. */
  private int firstWord = -1;

  private long rowCount;
  private long groupChangeCount;

  /** Creates the marks for bitmaps of {@code wordCount} words. */
  CodeMarks(int wordCount, StateArena arena) {
    this.wordCount = wordCount;
    this.arena = arena;
  }

  /**
   * Adds {@code codes[startRow, endRow)} to the bitmap that starts at {@code words[runFirstWord]},
   * at the latest in {@link #flushMarks}.
   */
  void addRun(int[] codes, int startRow, int endRow, long[] words, int runFirstWord) {
    if (runFirstWord != firstWord) {
      flushMarks(words);
      firstWord = runFirstWord;
      groupChangeCount++;
    }
    rowCount += endRow - startRow;
    hasMarks =
        hasMarks
            || (rowCount >= groupChangeCount * MIN_ROWS_PER_WORD * wordCount && tryAllocateMarks());
    if (hasMarks) {
      byte[] target = marks;
      for (int row = startRow; row < endRow; row++) {
        target[codes[row]] = -1;
      }
    } else {
      for (int row = startRow; row < endRow; row++) {
        words[runFirstWord + (codes[row] >>> 6)] |= 1L << codes[row];
      }
    }
  }

  void flushMarks(long[] words) {
    if (hasMarks) {
      RowKernels.mergeSignBits(marks, words, firstWord);
      Arrays.fill(marks, (byte) 0);
      hasMarks = false;
    }
  }

  private boolean tryAllocateMarks() {
    if (marks.length == 0
        && wordCount <= MAX_WORD_COUNT
        && arena.tryReserveBytes((long) Long.SIZE * wordCount)) {
      marks = new byte[Long.SIZE * wordCount];
    }
    return marks.length > 0;
  }
}
