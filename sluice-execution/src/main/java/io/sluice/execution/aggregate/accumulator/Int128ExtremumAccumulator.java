package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/**
 * {@code min} and {@code max} of 128-bit values. Decimals that fit in 64 bits have a separate,
 * cheaper state.
 */
public final class Int128ExtremumAccumulator extends ResultStateAccumulator {
  /** A state is a flag that the group has a value, and that value's high and low word. */
  private static final int STATE_LENGTH = 3;

  private final int direction;
  private final DataType type;
  private final PagedLongs states;
  private final Int64ExtremumAccumulator narrowStates;
  private final Int64Vector narrowValues = new Int64Vector();
  private int groupCount;

  public Int128ExtremumAccumulator(boolean maximum, DataType type, StateArena arena) {
    super(arena);
    this.direction = maximum ? 1 : -1;
    this.type = type;
    this.narrowStates = new Int64ExtremumAccumulator(maximum, DataType.BIGINT, arena);
    this.states = new PagedLongs(arena, 0);
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    this.groupCount = Math.max(this.groupCount, groupCount);
    narrowStates.ensureGroupCount(groupCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    states.resetPrefix(STATE_LENGTH * groupCount);
    narrowStates.clearGroups(groupCount);
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    Int128Vector values = (Int128Vector) flattenVector(inputs[0]);
    if (type.kind() == TypeKind.DECIMAL && values.fitsInLowWords()) {
      int rowCount = groups.getRowCount();
      System.arraycopy(values.getLowWords(), 0, narrowValues.resetRows(rowCount), 0, rowCount);
      narrowStates.addRows(new ColumnVector[] {narrowValues}, groups);
      return;
    }
    states.ensureLength(STATE_LENGTH * groupCount);
    if (type.kind() == TypeKind.DECIMAL && groups.hasRuns()) {
      for (int run = 0; run < groups.getRunCount(); run++) {
        addValue(
            groups.getRunGroup(run),
            values,
            findExtremeDecimal(values, groups.getRunStart(run), groups.getRunEnd(run)));
      }
      return;
    }
    int[] ids = groups.getGroupIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      addValue(ids[row], values, row);
    }
  }

  private int findExtremeDecimal(Int128Vector values, int startRow, int endRow) {
    long[] high = values.getHighWords();
    long[] low = values.getLowWords();
    // Complementing both words reverses the order, and the sign bit makes the low words signed.
    long highMask = direction >> 1;
    long lowMask = highMask ^ Long.MIN_VALUE;
    long bestHigh = Long.MIN_VALUE;
    long bestLow = Long.MIN_VALUE;
    int extremeRow = startRow;
    for (int row = startRow; row < endRow; row++) {
      long highKey = high[row] ^ highMask;
      long lowKey = low[row] ^ lowMask;
      if (highKey > bestHigh || (highKey == bestHigh && lowKey > bestLow)) {
        bestHigh = highKey;
        bestLow = lowKey;
        extremeRow = row;
      }
    }
    return extremeRow;
  }

  private void addValue(int group, Int128Vector values, int row) {
    int index = STATE_LENGTH * group;
    long high = values.getHighWords()[row];
    long low = values.getLowWords()[row];
    if (replacesState(index, high, low)) {
      states.setLong(index, 1);
      states.setLong(index + 1, high);
      states.setLong(index + 2, low);
    }
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    narrowValues.clear();
    narrowStates.appendResults(startGroup, count, narrowValues);
    for (int row = 0; row < count; row++) {
      int index = STATE_LENGTH * (startGroup + row);
      long narrow = narrowValues.getLong(row);
      if (!narrowValues.isNull(row) && replacesState(index, narrow >> 63, narrow)) {
        ((Int128Vector) target).appendWords(narrow >> 63, narrow);
      } else if (states.isModified(index)) {
        ((Int128Vector) target).appendWords(states.getLong(index + 1), states.getLong(index + 2));
      } else {
        target.appendNull();
      }
    }
  }

  private boolean replacesState(int index, long high, long low) {
    return !states.isModified(index)
        || direction
                * TotalOrder.compareWords(
                    type, high, low, states.getLong(index + 1), states.getLong(index + 2))
            > 0;
  }
}
