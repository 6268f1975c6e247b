package io.sluice.execution.join;

import io.sluice.columnar.RowKernels;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;

/**
 * Enumerates the chains of the rows of one left batch. All chains advance by one row in each round,
 * so that their cache misses overlap.
 */
final class ChainCursors implements PairCursor {
  private final PagedInts nextRows;
  private final boolean unique;
  private final StateArena arena;
  private int[] leftRows = {};
  private int[] rightRows = {};
  private int[] endRows = {};
  private int[] continuingCursors = {};
  private int cursorCount;

  /** The next cursor of the current round. */
  private int readPosition;

  /** The number of cursors before {@code readPosition} that continue in the next round. */
  private int keptCount;

  /**
   * {@code nextRows} has each row's successor, or {@link WordIndex#NO_ROW}, unless {@code unique}.
   */
  ChainCursors(PagedInts nextRows, boolean unique, StateArena arena) {
    this.nextRows = nextRows;
    this.unique = unique;
    this.arena = arena;
  }

  @Override
  public void startChains(int[] firstRows, int rowCount, JoinIndex.Finder finder) {
    leftRows = arena.ensureBuffer(leftRows, rowCount);
    rightRows = arena.ensureBuffer(rightRows, rowCount);
    endRows = arena.ensureBuffer(endRows, rowCount);
    continuingCursors = arena.ensureBuffer(continuingCursors, rowCount);
    cursorCount = RowPairs.listPairs(firstRows, rowCount, leftRows, rightRows);
    for (int cursor = 0; cursor < cursorCount; cursor++) {
      endRows[cursor] = finder.getEndRow(leftRows[cursor]);
    }
  }

  @Override
  public boolean hasPairs() {
    return cursorCount > 0;
  }

  @Override
  public int listPairs(int[] pairLeftRows, int[] pairRightRows, int maxCount) {
    int count = 0;
    while (count < maxCount && cursorCount > 0) {
      int length = Math.min(maxCount - count, cursorCount - readPosition);
      System.arraycopy(leftRows, readPosition, pairLeftRows, count, length);
      System.arraycopy(rightRows, readPosition, pairRightRows, count, length);
      if (!unique) {
        advanceCursors(length);
      }
      count += length;
      readPosition += length;
      if (readPosition == cursorCount) {
        finishRound();
      }
    }
    return count;
  }

  @Override
  public void dropMatchedChains(int[] matches) {
    int kept = 0;
    for (int cursor = 0; cursor < cursorCount; cursor++) {
      if ((cursor < keptCount || cursor >= readPosition) && matches[leftRows[cursor]] < 0) {
        leftRows[kept] = leftRows[cursor];
        rightRows[kept] = rightRows[cursor];
        endRows[kept++] = endRows[cursor];
      }
    }
    keptCount = kept;
    finishRound();
  }

  /** Moves the next cursors to their successors, in separate loops so that the loads overlap. */
  private void advanceCursors(int count) {
    int[] flags = continuingCursors;
    int start = readPosition;
    for (int index = 0; index < count; index++) {
      rightRows[start + index] = nextRows.getInt(rightRows[start + index]);
    }
    for (int index = 0; index < count; index++) {
      int difference = rightRows[start + index] ^ endRows[start + index];
      flags[index] = difference | -difference;
    }
    int continuingCount = RowKernels.listNegativeRows(flags, count, flags);
    if (keptCount + continuingCount < start + count) {
      for (int index = 0, kept = keptCount; index < continuingCount; index++) {
        int cursor = start + flags[index];
        leftRows[kept + index] = leftRows[cursor];
        rightRows[kept + index] = rightRows[cursor];
        endRows[kept + index] = endRows[cursor];
      }
    }
    keptCount += continuingCount;
  }

  private void finishRound() {
    cursorCount = keptCount;
    readPosition = 0;
    keptCount = 0;
  }
}
