package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.execution.expression.Evaluator;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import org.jspecify.annotations.Nullable;

/** Decides which of the pairs of rows that an index proposes are matches. */
final class PairFilter {
  private final JoinFactory join;
  private final StateArena arena;
  private final @Nullable RightColumns rightKeys;
  private final @Nullable Condition condition;
  private int[] selectedPairs = {};

  private record Condition(Evaluator evaluator, PairColumns columns) {}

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
                join.condition.expression().createEvaluator(query),
                new PairColumns(join.condition.columnIndexes(), join.leftTypes.size(), index));
  }

  boolean acceptsAllPairs() {
    return rightKeys == null && condition == null;
  }

  /** Moves the matches to the front of both arrays, in order, and returns their count. */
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
        condition.evaluator().selectRows(condition.columns().getBatch(), selectedPairs);
    for (int index = 0; index < matchCount; index++) {
      leftRows[index] = leftRows[selectedPairs[index]];
      rightRows[index] = rightRows[selectedPairs[index]];
    }
    return matchCount;
  }
}
