package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/** {@code min} and {@code max} of 128-bit values. */
public final class Int128ExtremumAccumulator extends ResultStateAccumulator {
  /** A state is a flag that the group has a value, and that value's high and low word. */
  private static final int STATE_LENGTH = 3;

  private final int direction;
  private final DataType type;
  private final PagedLongs states;

  public Int128ExtremumAccumulator(boolean maximum, DataType type, StateArena arena) {
    super(arena);
    this.direction = maximum ? 1 : -1;
    this.type = type;
    this.states = new PagedLongs(arena, 0);
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    states.ensureLength(STATE_LENGTH * groupCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    states.resetPrefix(STATE_LENGTH * groupCount);
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    Int128Vector values = (Int128Vector) flattenVector(inputs[0]);
    int[] ids = groups.getGroupIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      int index = STATE_LENGTH * ids[row];
      long high = values.getHighWords()[row];
      long low = values.getLowWords()[row];
      int order =
          TotalOrder.compareWords(
              type, high, low, states.getLong(index + 1), states.getLong(index + 2));
      if (states.getLong(index) == 0 || direction * order > 0) {
        states.setLong(index, 1);
        states.setLong(index + 1, high);
        states.setLong(index + 2, low);
      }
    }
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    for (int group = startGroup; group < startGroup + count; group++) {
      int index = STATE_LENGTH * group;
      if (states.getLong(index) == 0) {
        target.appendNull();
      } else {
        ((Int128Vector) target).appendWords(states.getLong(index + 1), states.getLong(index + 2));
      }
    }
  }
}
