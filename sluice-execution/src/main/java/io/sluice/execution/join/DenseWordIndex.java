package io.sluice.execution.join;

import static io.sluice.execution.state.PagedLongs.PAGE_MASK;
import static io.sluice.execution.state.PagedLongs.PAGE_SHIFT;

import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * An index without hashing, for exact words in a moderate range. Each block of 32 words is one
 * long: its low half is a bitmap of the words that occur, and its high half counts the words in
 * earlier blocks. The rank of a word indexes the rows. This takes 2 bits for each possible word,
 * and probes in key order read memory sequentially.
 */
final class DenseWordIndex implements WordIndex {
  private static final int BLOCK_SHIFT = 5;
  private static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);

  private final PagedBits blocks;
  private final PagedInts rowsByRank;
  private final int blockCount;
  private final boolean concurrent;
  private int distinctCount;

  DenseWordIndex(long wordCount, boolean concurrent, StateArena arena) {
    this.blocks = new PagedBits(arena, concurrent);
    this.rowsByRank = new PagedInts(arena, NO_ROW);
    this.blockCount = (int) (wordCount >>> BLOCK_SHIFT) + 1;
    this.concurrent = concurrent;
  }

  void scheduleAllocation(BuildSchedule schedule) {
    blocks.scheduleAllocation(schedule, blockCount);
  }

  /** Records that the words occur. */
  void addWords(long[] words, int count) {
    for (int index = 0; index < count; ) {
      // Neighbors often share a block, and then share one write.
      long block = words[index] >> BLOCK_SHIFT;
      long bits = 0;
      do {
        bits |= Integer.toUnsignedLong(1 << (int) words[index++]);
      } while (index < count && words[index] >> BLOCK_SHIFT == block);
      if (block >= 0) {
        blocks.setBits((int) block, bits);
      }
    }
  }

  /** Adds the phase between the last {@link #addWords} and the first {@link #insertRows}. */
  void scheduleRanking(BuildSchedule schedule) {
    schedule.addSerialPhase(blockCount, PagedLongs.PAGE_LENGTH, this::rankPage);
  }

  /** Like {@link #findRows} without inserted rows: every word that occurs has row 0. */
  void findWords(long[] words, int count, int[] rows) {
    long[][] pages = blocks.getPages();
    for (int index = 0; index < count; index++) {
      long word = words[index];
      int block = (int) ((word & ~(word >> 63)) >>> BLOCK_SHIFT);
      int bitmap = (int) pages[block >>> PAGE_SHIFT][block & PAGE_MASK];
      rows[index] = (((bitmap >>> (int) word) & 1) - 1) | (int) (word >> 63);
    }
  }

  @Override
  public void insertRows(long[] words, int count, int startRow, int[] replacedRows) {
    computeRanks(words, count, replacedRows);
    int[][] pages = rowsByRank.getPages();
    for (int index = 0; index < count; index++) {
      int rank = replacedRows[index];
      if (rank >= 0) {
        int[] page = pages[rank >>> PagedInts.PAGE_SHIFT];
        int offset = rank & PagedInts.PAGE_MASK;
        if (concurrent) {
          replacedRows[index] = (int) INTS.getAndSet(page, offset, startRow + index);
        } else {
          replacedRows[index] = page[offset];
          page[offset] = startRow + index;
        }
      }
    }
  }

  @Override
  public void findRows(long[] words, int count, int[] rows, long[] scratch) {
    computeRanks(words, count, rows);
    int[][] pages = rowsByRank.getPages();
    for (int index = 0; index < count; index++) {
      int missingMask = rows[index] >> 31;
      int rank = rows[index] & ~missingMask;
      rows[index] = pages[rank >>> PagedInts.PAGE_SHIFT][rank & PagedInts.PAGE_MASK] | missingMask;
    }
  }

  /** Writes the rank of each word, or -1 if it does not occur. */
  private void computeRanks(long[] words, int count, int[] ranks) {
    long[][] pages = blocks.getPages();
    for (int index = 0; index < count; index++) {
      long word = words[index];
      long invalidMask = word >> 63;
      int blockIndex = (int) ((word & ~invalidMask) >>> BLOCK_SHIFT);
      long block = pages[blockIndex >>> PAGE_SHIFT][blockIndex & PAGE_MASK];
      int bitmap = (int) block;
      int rank =
          (int) (block >>> Integer.SIZE) + Integer.bitCount(bitmap & ((1 << (int) word) - 1));
      ranks[index] = rank | (((bitmap >>> (int) word) & 1) - 1) | (int) invalidMask;
    }
  }

  private void rankPage(int start, int end) {
    long[] page = blocks.getPages()[start >>> PAGE_SHIFT];
    long rank = distinctCount;
    for (int offset = 0; offset < end - start; offset++) {
      long bitmap = page[offset];
      page[offset] = (rank << Integer.SIZE) | bitmap;
      rank += Long.bitCount(bitmap);
    }
    distinctCount = (int) rank;
    rowsByRank.ensureLength(distinctCount + 1);
  }
}
