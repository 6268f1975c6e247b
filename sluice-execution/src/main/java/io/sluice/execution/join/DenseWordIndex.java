package io.sluice.execution.join;

import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/**
 * An index without hashing, for exact words in a moderate range. Each block of 32 words is one
 * long: its low half is a bitmap of the words that occur, and its high half counts the words in
 * earlier blocks. The rank of a word indexes the rows. This takes 2 bits for each possible word,
 * and probes in key order read memory sequentially.
 */
final class DenseWordIndex implements WordIndex {
  private static final int BLOCK_SHIFT = 5;

  private final PagedBits blocks;
  private final DirectWordIndex rowsByRank;
  private final int blockCount;
  private int distinctCount;

  DenseWordIndex(long wordCount, boolean concurrent, StateArena arena) {
    this.blocks = new PagedBits(arena, concurrent);
    this.rowsByRank = new DirectWordIndex(arena, concurrent);
    this.blockCount = (int) (wordCount >>> BLOCK_SHIFT) + 1;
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
  void scheduleRanking(BuildSchedule schedule, int rowCount) {
    rowsByRank.scheduleAllocation(schedule, rowCount);
    schedule.addSerialPhase(blockCount, PagedLongs.PAGE_LENGTH, this::rankBlocks);
  }

  /** Like {@link #findRows} without inserted rows: every word that occurs has row 0. */
  void findWords(long[] words, int count, int[] rows) {

    for (int index = 0; index < count; index++) {
      long word = words[index];
      int block = (int) ((word & ~(word >> 63)) >>> BLOCK_SHIFT);
      int bitmap = (int) blocks.getWord(block);
      rows[index] = (((bitmap >>> (int) word) & 1) - 1) | (int) (word >> 63);
    }
  }

  @Override
  public void insertRows(long[] words, int count, int startRow, int[] replacedRows) {
    convertToRanks(words, count);
    rowsByRank.insertRows(words, count, startRow, replacedRows);
  }

  @Override
  public void findRows(long[] words, int count, int[] rows, long[] scratch) {
    convertToRanks(words, count);
    rowsByRank.findRows(words, count, rows, scratch);
  }

  /** Replaces each word with its rank, or with {@link KeyEncoder#NO_WORD} if it does not occur. */
  private void convertToRanks(long[] words, int count) {

    for (int index = 0; index < count; index++) {
      long word = words[index];
      long invalidMask = word >> 63;
      int blockIndex = (int) ((word & ~invalidMask) >>> BLOCK_SHIFT);
      long block = blocks.getWord(blockIndex);
      // The shift drops the bits of greater words, and leaves that of this word in the sign.
      int bits = (int) block << ~(int) word;
      words[index] =
          ((block >>> Integer.SIZE) + Integer.bitCount(bits) - 1) | (~bits >> 31) | invalidMask;
    }
  }

  private void rankBlocks(int start, int end) {

    long rank = distinctCount;
    for (int block = start; block < end; block++) {
      long bitmap = blocks.getWord(block);
      blocks.setWord(block, (rank << Integer.SIZE) | bitmap);
      rank += Long.bitCount(bitmap);
    }
    distinctCount = (int) rank;
  }
}
