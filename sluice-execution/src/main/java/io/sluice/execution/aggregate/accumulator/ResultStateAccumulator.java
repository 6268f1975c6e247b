package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.StateArena;

/** A function whose state is its result, so that states merge as if they were input values. */
abstract class ResultStateAccumulator extends Accumulator {
  ResultStateAccumulator(StateArena arena) {
    super(arena);
  }

  @Override
  public final void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    addRows(states, groups);
  }

  @Override
  public final void appendStates(int startGroup, int count, FlatVector[] targets) {
    appendResults(startGroup, count, targets[0]);
  }
}
