package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import io.sluice.function.aggregate.AggregateFunction;

/** {@code bit_and}, {@code bit_or} and {@code bit_xor}. */
public final class BitwiseAccumulator extends ResultStateAccumulator {
  private final AggregateFunction function;
  private final PagedLongs words;
  private final CountAccumulator counts;

  public BitwiseAccumulator(AggregateFunction function, StateArena arena) {
    super(arena);
    this.function = function;
    this.words = new PagedLongs(arena, function == AggregateFunction.BIT_AND ? -1 : 0);
    this.counts = new CountAccumulator(arena);
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    words.ensureLength(groupCount);
    counts.ensureGroupCount(groupCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    words.resetPrefix(groupCount);
    counts.clearGroups(groupCount);
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    counts.countRows(groups);
    long[] values = decodeWords(inputs[0]);
    int[] ids = groups.getGroupIds();
    boolean isAnd = function == AggregateFunction.BIT_AND;
    boolean isOr = function == AggregateFunction.BIT_OR;
    for (int row = 0, rowCount = groups.getRowCount(); row < rowCount; row++) {
      long word = words.getLong(ids[row]);
      long value = values[row];
      words.setLong(ids[row], isAnd ? word & value : isOr ? word | value : word ^ value);
    }
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    for (int group = startGroup; group < startGroup + count; group++) {
      if (counts.getCount(group) == 0) {
        target.appendNull();
      } else {
        ((Int64Vector) target).appendLong(words.getLong(group));
      }
    }
  }
}
