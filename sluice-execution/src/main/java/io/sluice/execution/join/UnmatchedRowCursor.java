package io.sluice.execution.join;

import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;

/**
 * Enumerates the chains of a join that only marks right rows. It visits one chain after the other,
 * and unlinks the rows that have matched, so that no later left row tests them.
 *
 * <p>Instances that share a table may overwrite each other's links. That is harmless, because every
 * link skips only marked rows.
 */
final class UnmatchedRowCursor implements PairCursor {
  private final PagedInts nextRows;
  private final PagedBits matchedRows;
  private final StateArena arena;
  private int[] leftRows = {};
  private int[] rightRows = {};
  private int chainCount;
  private int chainIndex;

  UnmatchedRowCursor(PagedInts nextRows, PagedBits matchedRows, StateArena arena) {
    this.nextRows = nextRows;
    this.matchedRows = matchedRows;
    this.arena = arena;
  }

  @Override
  public void startChains(int[] firstRows, int rowCount, JoinIndex.Finder finder) {
    leftRows = arena.ensureBuffer(leftRows, rowCount);
    rightRows = arena.ensureBuffer(rightRows, rowCount);
    chainCount = RowPairs.listPairs(firstRows, rowCount, leftRows, rightRows);
    chainIndex = 0;
  }

  @Override
  public boolean hasPairs() {
    return chainIndex < chainCount;
  }

  @Override
  public int listPairs(int[] pairLeftRows, int[] pairRightRows, int maxCount) {
    int count = 0;
    for (int step = 0; step < maxCount && hasPairs(); step++) {
      int row = rightRows[chainIndex];
      int nextRow = nextRows.getInt(row);
      if (nextRow != WordIndex.NO_ROW && matchedRows.isSet(nextRow)) {
        nextRows.setInt(row, nextRows.getInt(nextRow));
        continue;
      }
      pairLeftRows[count] = leftRows[chainIndex];
      pairRightRows[count] = row;
      count += matchedRows.isSet(row) ? 0 : 1;
      rightRows[chainIndex] = nextRow;
      chainIndex += nextRow == WordIndex.NO_ROW ? 1 : 0;
    }
    return count;
  }

  /** A left row that has matched can still mark further right rows. */
  @Override
  public void dropMatchedChains(int[] matches) {}
}
