package io.sluice.execution.aggregate;

import static io.sluice.execution.state.PagedLongs.PAGE_MASK;
import static io.sluice.execution.state.PagedLongs.PAGE_SHIFT;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/** Counts rows or, given a boolean input, the rows in which it is true. */
final class CountAccumulator extends Accumulator {
  private final PagedLongs counts;

  CountAccumulator(StateArena arena) {
    super(arena);
    this.counts = new PagedLongs(arena, 0);
  }

  long getCount(int group) {
    return counts.getLong(group);
  }

  @Override
  void ensureGroupCount(int groupCount) {
    counts.ensureLength(groupCount);
  }

  @Override
  void clearGroups(int groupCount) {
    counts.resetPrefix(groupCount);
  }

  @Override
  void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    if (inputs.length == 0) {
      countRows(groups);
    } else {
      mergeStates(inputs, groups);
    }
  }

  void countRows(GroupAssignment groups) {
    if (groups.hasRuns()) {
      for (int run = 0; run < groups.getRunCount(); run++) {
        counts.addLong(groups.getRunGroup(run), groups.getRunEnd(run) - groups.getRunStart(run));
      }
      return;
    }
    long[][] pages = counts.getPages();
    int[] ids = groups.getGroupIds();
    for (int row = 0, rowCount = groups.getRowCount(); row < rowCount; row++) {
      pages[ids[row] >>> PAGE_SHIFT][ids[row] & PAGE_MASK]++;
    }
  }

  @Override
  void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    long[] weights = decodeWords(states[0]);
    if (groups.hasRuns()) {
      for (int run = 0; run < groups.getRunCount(); run++) {
        long total = 0;
        for (int row = groups.getRunStart(run), end = groups.getRunEnd(run); row < end; row++) {
          total += weights[row];
        }
        counts.addLong(groups.getRunGroup(run), total);
      }
      return;
    }
    long[][] pages = counts.getPages();
    int[] ids = groups.getGroupIds();
    for (int row = 0, rowCount = groups.getRowCount(); row < rowCount; row++) {
      pages[ids[row] >>> PAGE_SHIFT][ids[row] & PAGE_MASK] += weights[row];
    }
  }

  @Override
  void appendStates(int startGroup, int count, FlatVector[] targets) {
    appendResults(startGroup, count, targets[0]);
  }

  @Override
  void appendResults(int startGroup, int count, FlatVector target) {
    int firstRow = target.extendRows(count);
    counts.copyRange(startGroup, count, ((Int64Vector) target).getValues(), firstRow);
  }
}
