package io.sluice.execution.join;

import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/**
 * Which left rows have found a match, when the same sequence of left rows probes several tables
 * that each hold a part of the right rows.
 */
final class MatchHistory {
  private final PagedLongs bits;
  private long batchStart;
  private boolean lastPass;

  MatchHistory(StateArena arena) {
    this.bits = new PagedLongs(arena, 0);
  }

  void startPass(boolean lastPass) {
    this.lastPass = lastPass;
    batchStart = 0;
  }

  boolean isLastPass() {
    return lastPass;
  }

  /** Sets the entry in {@code matches} of each row of the next batch that has matched to 0. */
  void loadMatches(int[] matches, int rowCount) {
    bits.ensureLength(Math.toIntExact((batchStart + rowCount) / Long.SIZE + 1));
    for (int row = 0; row < rowCount; row++) {
      long position = batchStart + row;
      if (((bits.getLong((int) (position >>> 6)) >>> position) & 1) != 0) {
        matches[row] = 0;
      }
    }
  }

  /** Records the rows whose entry in {@code matches} is a row, and moves to the next batch. */
  void storeMatches(int[] matches, int rowCount) {
    for (int row = 0; row < rowCount; row++, batchStart++) {
      if (matches[row] >= 0) {
        int word = (int) (batchStart >>> 6);
        bits.setLong(word, bits.getLong(word) | (1L << batchStart));
      }
    }
  }
}
