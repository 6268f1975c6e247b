package io.sluice.execution.join;

import io.sluice.columnar.RowKernels;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;

/** Pairs every left row with every right row, one right row after the other. */
final class ProductCursor implements PairCursor {
  private final int rightRowCount;
  private final StateArena arena;
  private int[] leftRows = {};
  private int leftRowCount;

  /** The next pair has {@code leftRows[nextIndex]} and {@code nextRightRow}. */
  private int nextIndex;

  private int nextRightRow;

  ProductCursor(int rightRowCount, StateArena arena) {
    this.rightRowCount = rightRowCount;
    this.arena = arena;
  }

  @Override
  public void startChains(int[] firstRows, int rowCount, JoinIndex.Finder finder) {
    leftRows = arena.ensureBuffer(leftRows, rowCount);
    leftRowCount = RowKernels.listNonNegativeRows(firstRows, rowCount, leftRows);
    nextIndex = 0;
    nextRightRow = 0;
  }

  @Override
  public boolean hasPairs() {
    return leftRowCount > 0 && nextRightRow < rightRowCount;
  }

  @Override
  public int listPairs(int[] pairLeftRows, int[] pairRightRows, int maxCount) {
    int count = 0;
    while (count < maxCount && hasPairs()) {
      int length = Math.min(maxCount - count, leftRowCount - nextIndex);
      System.arraycopy(leftRows, nextIndex, pairLeftRows, count, length);
      Arrays.fill(pairRightRows, count, count + length, nextRightRow);
      count += length;
      moveTo(nextIndex + length);
    }
    return count;
  }

  @Override
  public void dropMatchedChains(int[] matches) {
    int keptCount = 0;
    int visitedCount = 0;
    for (int index = 0; index < leftRowCount; index++) {
      if (matches[leftRows[index]] < 0) {
        leftRows[keptCount++] = leftRows[index];
        visitedCount += index < nextIndex ? 1 : 0;
      }
    }
    leftRowCount = keptCount;
    moveTo(visitedCount);
  }

  private void moveTo(int index) {
    nextIndex = index < leftRowCount ? index : 0;
    nextRightRow += index < leftRowCount ? 0 : 1;
  }
}
