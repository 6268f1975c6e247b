package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DeferredRows;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/**
 * {@code min} and {@code max} of 64-bit values. The state is the greatest key, where a key is the
 * value for {@code max} and its complement for {@code min}. The least key also marks a group
 * without rows; the rare groups in which it really occurs are recorded separately.
 */
public final class Int64ExtremumAccumulator extends ResultStateAccumulator {
  private static final long LEAST_KEY = Long.MIN_VALUE;

  /** In groups of this mean size a new extremum is rare enough for a branch to beat a store. */
  private static final int MIN_PREDICTABLE_GROUP_SIZE = 32;

  private final long complement;
  private final boolean floatingPoint;
  private final GroupWords keys;
  private final UsedPaths usedPaths = new UsedPaths();
  private final PagedLongs leastKeyFlags;
  private long[] encodedDoubles = {};
  private boolean hasLeastKeys;
  private int groupCount;
  private long addedRowCount;

  public Int64ExtremumAccumulator(boolean maximum, DataType type, StateArena arena) {
    super(arena);
    this.complement = maximum ? 0 : -1;
    this.floatingPoint = type.isFloatingPoint();
    this.keys = new GroupWords(arena, LEAST_KEY);
    this.leastKeyFlags = new PagedLongs(arena, 0);
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    this.groupCount = groupCount;
    keys.ensureLength(groupCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    keys.resetPrefix(groupCount);
    leastKeyFlags.resetPrefix(groupCount);
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    if (groups.hasRuns()
        && hasOrdinaryBounds(inputs[0])
        && ((Int64Vector) inputs[0]).findDeferredRows() instanceof DeferredRows rows
        && rows.isSorted()) {
      addSortedRuns((Int64Vector) inputs[0], rows, groups);
      return;
    }
    int rowCount = groups.getRowCount();
    long[] values = decodeWords(inputs[0]);
    if (floatingPoint) {
      encodedDoubles = arena.ensureBuffer(encodedDoubles, rowCount);
      for (int row = 0; row < rowCount; row++) {
        encodedDoubles[row] = TotalOrder.encodeDouble(values[row]);
      }
      values = encodedDoubles;
    }
    if (groups.hasRuns()) {
      addRuns(values, groups);
    } else {
      addScattered(values, groups);
    }
    if (mayContainLeastKey(inputs[0], values, rowCount)) {
      recordLeastKeys(values, groups);
    }
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    int firstRow = target.extendRows(count);
    long[] values = ((Int64Vector) target).getValues();
    keys.copyRange(startGroup, count, values, firstRow);
    int endRow = firstRow + count;
    if (~RowKernels.findGreatest(values, firstRow, endRow, -1) == LEAST_KEY) {
      boolean[] nulls = target.getWritableNulls();
      for (int row = firstRow; row < endRow; row++) {
        // Only the least key keeps its sign bit here, and a comparison would become a branch.
        nulls[row] = (values[row] & ~(values[row] - 1)) >>> 63 != 0;
      }
      for (int index = 0; hasLeastKeys && index < count; index++) {
        nulls[firstRow + index] &= !leastKeyFlags.isModified(startGroup + index);
      }
    }
    long mask = complement;
    for (int row = firstRow; row < endRow; row++) {
      values[row] =
          floatingPoint ? TotalOrder.decodeDouble(values[row] ^ mask) : values[row] ^ mask;
    }
  }

  /** Reads at most one row of each run. */
  private void addSortedRuns(Int64Vector input, DeferredRows rows, GroupAssignment groups) {
    usedPaths.recordUse(FastPath.SORTED_EXTREMA);
    long maxKey = (complement == 0 ? input.getUpperBound() : input.getLowerBound()) ^ complement;
    for (int run = 0; run < groups.getRunCount(); run++) {
      int group = groups.getRunGroup(run);
      if (maxKey > keys.getLong(group)) {
        int row = complement == 0 ? groups.getRunEnd(run) - 1 : groups.getRunStart(run);
        keys.setLong(group, Math.max(keys.getLong(group), rows.readRow(row) ^ complement));
      }
    }
  }

  private void addRuns(long[] values, GroupAssignment groups) {
    for (int run = 0; run < groups.getRunCount(); run++) {
      long greatest =
          RowKernels.findGreatest(
              values, groups.getRunStart(run), groups.getRunEnd(run), complement);
      int group = groups.getRunGroup(run);
      keys.setLong(group, Math.max(keys.getLong(group), greatest));
    }
  }

  private void addScattered(long[] values, GroupAssignment groups) {
    long[] flat = keys.findFlatArray();
    int[] ids = groups.getGroupIds();
    int rowCount = groups.getRowCount();
    long mask = complement;
    addedRowCount += rowCount;
    if (flat == null) {
      for (int row = 0; row < rowCount; row++) {
        keys.setLong(ids[row], Math.max(keys.getLong(ids[row]), values[row] ^ mask));
      }
    } else if (addedRowCount > (long) MIN_PREDICTABLE_GROUP_SIZE * groupCount) {
      for (int row = 0; row < rowCount; row++) {
        if ((values[row] ^ mask) > flat[ids[row]]) {
          flat[ids[row]] = values[row] ^ mask;
        }
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        flat[ids[row]] = Math.max(flat[ids[row]], values[row] ^ mask);
      }
    }
  }

  /** No double is encoded as the least or the greatest long. */
  private boolean mayContainLeastKey(ColumnVector input, long[] values, int rowCount) {
    if (floatingPoint || hasOrdinaryBounds(input)) {
      return false;
    }
    return ~RowKernels.findGreatest(values, 0, rowCount, ~complement) == LEAST_KEY;
  }

  /**
   * Returns whether the input has integers whose bounds exclude the least and the greatest long.
   */
  private boolean hasOrdinaryBounds(ColumnVector input) {
    return !floatingPoint
        && input instanceof Int64Vector longs
        && longs.getLowerBound() > Long.MIN_VALUE
        && longs.getUpperBound() < Long.MAX_VALUE;
  }

  private void recordLeastKeys(long[] values, GroupAssignment groups) {
    int[] ids = groups.getGroupIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      if ((values[row] ^ complement) == LEAST_KEY) {
        leastKeyFlags.ensureLength(ids[row] + 1);
        leastKeyFlags.setLong(ids[row], 1);
        hasLeastKeys = true;
      }
    }
  }
}
