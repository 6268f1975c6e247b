package io.sluice.execution.join;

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
      int kept = keptCount;
      for (int cursor = readPosition; cursor < readPosition + length; cursor++) {
        int leftRow = leftRows[cursor];
        int rightRow = rightRows[cursor];
        int endRow = endRows[cursor];
        int nextRow = unique ? endRow : nextRows.getInt(rightRow);
        pairLeftRows[count] = leftRow;
        pairRightRows[count++] = rightRow;
        leftRows[kept] = leftRow;
        rightRows[kept] = nextRow;
        endRows[kept] = endRow;
        int difference = nextRow ^ endRow;
        kept += (difference | -difference) >>> 31;
      }
      readPosition += length;
      keptCount = kept;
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

  private void finishRound() {
    cursorCount = keptCount;
    readPosition = 0;
    keptCount = 0;
  }
}
