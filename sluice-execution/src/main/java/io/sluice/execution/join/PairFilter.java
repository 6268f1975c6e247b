package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import io.sluice.expression.SlicedPredicate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which of the pairs of rows that an index proposes are matches. */
final class PairFilter {
  private final JoinFactory join;
  private final StateArena arena;
  private final @Nullable RightColumns rightKeys;
  private final @Nullable Condition condition;
  private int[] selectedPairs = {};
  private int[] deferredLeftRows = {};
  private int[] deferredRightRows = {};
  private int deferredCount;

  private record Condition(SlicedPredicate predicate, PairColumns columns) {}

  PairFilter(
      JoinFactory join, JoinTable table, JoinIndex index, QueryContext query, StateArena arena) {
    this.join = join;
    this.arena = arena;
    this.rightKeys =
        index.hasKeyCollisions() ? new RightColumns(table.getColumns(join.rightKeyIndexes)) : null;
    this.condition =
        join.condition == null
            ? null
            : new Condition(
                new SlicedPredicate(join.condition.expression(), query, arena::reserveBytes),
                new PairColumns(join.condition.columnIndexes(), join.leftTypes.size(), index));
  }

  boolean acceptsAllPairs() {
    return rightKeys == null && condition == null;
  }

  boolean hasDeferredPairs() {
    return deferredCount > 0;
  }

  void discardDeferredPairs() {
    deferredCount = 0;
  }

  /** Moves as many deferred pairs as the condition accepts at once, and returns their count. */
  int takeDeferredPairs(int[] leftRows, int[] rightRows) {
    int count =
        Math.min(deferredCount, Objects.requireNonNull(condition).predicate().getRowLimit());
    deferredCount -= count;
    System.arraycopy(deferredLeftRows, deferredCount, leftRows, 0, count);
    System.arraycopy(deferredRightRows, deferredCount, rightRows, 0, count);
    return count;
  }

  /**
   * Moves the matches to the front of both arrays, in order, and returns their count. If the
   * condition is too costly for so many pairs, it defers them and returns 0.
   */
  int retainMatches(Batch left, int[] leftRows, int[] rightRows, int pairCount) {
    int count = pairCount;
    if (rightKeys != null) {
      Batch leftKeys = new Batch(join.leftKeyIndexes.length);
      for (int key = 0; key < leftKeys.getColumnCount(); key++) {
        leftKeys.setColumn(key, left.getColumn(join.leftKeyIndexes[key]));
      }
      count = rightKeys.retainEqualPairs(leftKeys, leftRows, rightRows, count);
    }
    if (condition == null || count == 0) {
      return count;
    }
    condition.columns().setLeftRows(left, leftRows, count);
    condition.columns().setRightRows(rightRows, count);
    selectedPairs = arena.ensureBuffer(selectedPairs, count);
    int matchCount =
        condition.predicate().trySelectRows(condition.columns().getBatch(), selectedPairs);
    if (matchCount == SlicedPredicate.TOO_MANY_ROWS) {
      deferPairs(leftRows, rightRows, count);
      return 0;
    }
    for (int index = 0; index < matchCount; index++) {
      leftRows[index] = leftRows[selectedPairs[index]];
      rightRows[index] = rightRows[selectedPairs[index]];
    }
    return matchCount;
  }

  /** Pairs that were just taken return to the same position, so the buffers grow only if empty. */
  private void deferPairs(int[] leftRows, int[] rightRows, int count) {
    deferredLeftRows = arena.ensureBuffer(deferredLeftRows, deferredCount + count);
    deferredRightRows = arena.ensureBuffer(deferredRightRows, deferredCount + count);
    System.arraycopy(leftRows, 0, deferredLeftRows, deferredCount, count);
    System.arraycopy(rightRows, 0, deferredRightRows, deferredCount, count);
    deferredCount += count;
  }
}
