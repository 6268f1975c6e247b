package io.sluice.execution.join;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Values;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Hashes the keys of one side of a {@link JoinAlternative}, for one thread. */
final class AlternativeHasher {
  /** The hash of a row that fails a guard. All others are non-negative. */
  static final int NO_HASH = -1;

  private final List<OperandEvaluator> guards;
  private final List<OperandEvaluator> keys;
  private final StateArena arena;

  /** The rows that have passed the evaluated guards. */
  private int[] rows = {};

  private int passedCount;

  /** The position of the next operand among the guards and then the keys; -1 between batches. */
  private int operandIndex = -1;

  AlternativeHasher(JoinAlternative.Side side, QueryContext query, StateArena arena) {
    this.guards =
        side.guards().stream()
            .map(each -> new OperandEvaluator(each, Values.TRUE, query, arena))
            .toList();
    this.keys =
        side.keys().stream()
            .map(each -> OperandEvaluator.createHashing(each, query, arena))
            .toList();
    this.arena = arena;
  }

  /** Like {@link OperandEvaluator#tryEvaluateRows}, for all guards and keys. */
  boolean tryEvaluateRows(IntFunction<ColumnVector> columns, int rowCount) {
    if (operandIndex < 0) {
      rows = arena.ensureBuffer(rows, rowCount);
      System.arraycopy(VectorRows.getIdentity(), 0, rows, 0, rowCount);
      passedCount = rowCount;
      operandIndex = 0;
    }
    for (; operandIndex < guards.size() + keys.size() && passedCount > 0; operandIndex++) {
      boolean isGuard = operandIndex < guards.size();
      OperandEvaluator operand =
          isGuard ? guards.get(operandIndex) : keys.get(operandIndex - guards.size());
      if (!operand.tryEvaluateRows(columns, rowCount)) {
        return false;
      }
      if (isGuard) {
        passedCount = retainTrueRows(operand.getValues(), passedCount);
      }
    }
    operandIndex = -1;
    return true;
  }

  /** Writes the hash of each evaluated row, and returns whether any row has one. */
  boolean writeHashes(int rowCount, int[] hashes) {
    Arrays.fill(hashes, 0, rowCount, NO_HASH);
    for (int index = 0; index < passedCount; index++) {
      hashes[rows[index]] = 0;
    }
    for (int keyIndex = 0; keyIndex < keys.size() && passedCount > 0; keyIndex++) {
      long[] keyHashes = keys.get(keyIndex).getValues().getValues();
      for (int index = 0; index < passedCount; index++) {
        int row = rows[index];
        hashes[row] = (int) VectorHasher.hashLong(keyHashes[row] + hashes[row]) & Integer.MAX_VALUE;
      }
    }
    return passedCount > 0;
  }

  private int retainTrueRows(Int64Vector results, int count) {
    int retainedCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      rows[retainedCount] = row;
      retainedCount += results.isNull(row) ? 0 : (int) results.getLong(row);
    }
    return retainedCount;
  }
}
