package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import io.sluice.expression.Evaluator;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Hashes the keys of one side of a {@link JoinAlternative}, for one thread. */
final class AlternativeHasher {
  /** The hash of a row that fails a guard. All others are non-negative. */
  static final int NO_HASH = -1;

  private final JoinAlternative.Side side;
  private final List<Evaluator> guards;
  private final List<Evaluator> keys;
  private final int[] keyIndexes;
  private final StateArena arena;
  private int[] rows = {};
  private long[] keyHashes = {};

  AlternativeHasher(JoinAlternative.Side side, QueryContext query, StateArena arena) {
    this.side = side;
    this.guards =
        side.guards().stream()
            .map(each -> each.expression().createEvaluator(query, arena::reserveBytes))
            .toList();
    this.keys =
        side.keys().stream()
            .map(each -> each.expression().createEvaluator(query, arena::reserveBytes))
            .toList();
    this.keyIndexes = IntStream.range(0, keys.size()).toArray();
    this.arena = arena;
  }

  /**
   * Writes the hash of each row, and returns whether any row has one.
   *
   * @param columns returns a vector by its position among the left and then the right columns
   */
  boolean hashRows(IntFunction<ColumnVector> columns, int rowCount, int[] hashes) {
    Arrays.fill(hashes, 0, rowCount, NO_HASH);
    rows = arena.ensureBuffer(rows, rowCount);
    System.arraycopy(VectorRows.getIdentity(), 0, rows, 0, rowCount);
    int count = rowCount;
    for (int index = 0; index < guards.size(); index++) {
      Batch input = side.guards().get(index).createInput(columns, rowCount);
      count = guards.get(index).retainRows(input, rows, count);
    }
    if (count == 0) {
      return false;
    }
    Batch values = new Batch(rowCount, new ColumnVector[keys.size()]);
    for (int index : keyIndexes) {
      values.setColumn(
          index, keys.get(index).evaluate(side.keys().get(index).createInput(columns, rowCount)));
    }
    keyHashes = arena.ensureBuffer(keyHashes, rowCount);
    VectorHasher.hashRows(values, keyIndexes, keyHashes);
    for (int index = 0; index < count; index++) {
      hashes[rows[index]] = (int) VectorHasher.hashLong(keyHashes[rows[index]]) & Integer.MAX_VALUE;
    }
    return true;
  }
}
