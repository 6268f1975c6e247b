package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.aggregate.grouping.GroupTotals;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;

/** Counts rows or, given a boolean input, the rows in which it is true. */
public final class CountAccumulator extends Accumulator {
  private final GroupWords counts;
  private long[] partSums = {};

  public CountAccumulator(StateArena arena) {
    super(arena);
    this.counts = new GroupWords(arena, 0);
  }

  long getCount(int group) {
    return counts.getLong(group);
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    counts.ensureLength(groupCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    counts.resetPrefix(groupCount);
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    if (inputs.length == 0) {
      countRows(groups);
    } else {
      mergeStates(inputs, groups);
    }
  }

  public void addCount(int group, long rowCount) {
    counts.addLong(group, rowCount);
  }

  void countRows(GroupAssignment groups) {
    GroupTotals totals = groups.findTotals();
    if (totals != null) {
      for (int part = 0; part < totals.getPartCount(); part++) {
        counts.addLong(totals.getGroup(part), totals.getRowCount(part));
      }
      return;
    }
    long[] flat = counts.findFlatArray();
    int[] ids = groups.getGroupIds();
    int rowCount = groups.getRowCount();
    if (flat != null) {
      for (int row = 0; row < rowCount; row++) {
        flat[ids[row]]++;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        counts.addLong(ids[row], 1);
      }
    }
  }

  @Override
  public void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    Int64Vector vector = (Int64Vector) flattenVector(states[0]);
    GroupTotals totals = groups.findTotals();
    if (totals != null) {
      partSums = totals.sumValues(vector, partSums);
      for (int part = 0; part < totals.getPartCount(); part++) {
        counts.addLong(totals.getGroup(part), partSums[part]);
      }
      return;
    }
    long[] weights = vector.getValues();
    long[] flat = counts.findFlatArray();
    int[] ids = groups.getGroupIds();
    int rowCount = groups.getRowCount();
    if (flat != null) {
      for (int row = 0; row < rowCount; row++) {
        flat[ids[row]] += weights[row];
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        counts.addLong(ids[row], weights[row]);
      }
    }
  }

  @Override
  public void appendStates(int startGroup, int count, FlatVector[] targets) {
    appendResults(startGroup, count, targets[0]);
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    int firstRow = target.extendRows(count);
    counts.copyRange(startGroup, count, ((Int64Vector) target).getValues(), firstRow);
  }
}
