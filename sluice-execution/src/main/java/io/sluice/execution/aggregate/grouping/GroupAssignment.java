package io.sluice.execution.aggregate.grouping;

import io.sluice.columnar.RowKernels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The group of each row of a batch, either as one id per row or as runs of consecutive rows. Runs
 * let an accumulator reduce a range in registers.
 */
public final class GroupAssignment {
  private static final int[] EMPTY = {};

  private int rowCount;
  private int groupCount;
  private int newGroupStart;
  private int newGroupEnd;
  private int runCount;
  private int[] runEnds = new int[1];
  private int[] runGroups = new int[1];
  private int[] ownedIds = EMPTY;

  /** The id of each row, or empty while the runs are not expanded. */
  private int[] groupIds = EMPTY;

  private @Nullable GroupTotals totals;
  private boolean totalsLoaded;

  /** Assigns each row the group in {@code groupIds}, which is kept by reference. */
  public void setGroupIds(int[] groupIds, int rowCount) {
    setGroupIds(groupIds, rowCount, Integer.MAX_VALUE);
  }

  /** The same, given that all ids are below {@code groupCount}. */
  void setGroupIds(int[] groupIds, int rowCount, int groupCount) {
    this.groupCount = groupCount;
    this.totalsLoaded = false;
    declareNewGroups(0, 0);
    this.groupIds = groupIds;
    this.rowCount = rowCount;
    this.runCount = 0;
  }

  public void setSingleGroup(int group, int rowCount) {
    resetRuns(1, rowCount);
    runEnds[0] = rowCount;
    runGroups[0] = group;
  }

  /** Assigns {@code groups[i]} to the rows from {@code starts[i]} up to the next start. */
  void setRuns(int[] starts, int[] groups, int count, int rowCount) {
    resetRuns(count, rowCount);
    System.arraycopy(starts, 1, runEnds, 0, count - 1);
    runEnds[count - 1] = rowCount;
    System.arraycopy(groups, 0, runGroups, 0, count);
  }

  /** Declares that each of the groups {@code [start, end)} has a row in the batch. */
  void declareNewGroups(int start, int end) {
    newGroupStart = start;
    newGroupEnd = end;
  }

  /** Returns a limit such that each group from {@code group} up to it has a row in the batch. */
  public int findPresentGroupEnd(int group) {
    return group == newGroupStart ? newGroupEnd : group;
  }

  /** Returns a number above all group ids of the batch, unless it has runs. */
  public int getGroupLimit() {
    return groupCount;
  }

  /** Removes all rows, so that {@link #appendRun} can add them. */
  public void clearRuns() {
    resetRuns(0, 0);
  }

  /** Assigns {@code group} to any further rows before {@code endRow}. */
  public void appendRun(int group, int endRow) {
    if (endRow == rowCount) {
      return;
    }
    if (runCount == runEnds.length) {
      runEnds = Arrays.copyOf(runEnds, 4 * runCount);
      runGroups = Arrays.copyOf(runGroups, 4 * runCount);
    }
    runEnds[runCount] = endRow;
    runGroups[runCount++] = group;
    rowCount = endRow;
  }

  /** Becomes the assignment of the ascending {@code rows} of {@code source}. */
  void selectRows(GroupAssignment source, int[] rows, int count) {
    if (!source.hasRuns()) {
      int[] ids = getOwnedIds(count);
      RowKernels.gatherInts(source.groupIds, rows, count, ids);
      setGroupIds(ids, count, source.groupCount);
      return;
    }
    clearRuns();
    for (int run = 0; rowCount < count; run++) {
      int end =
          source.runEnds[run] > rows[count - 1]
              ? count
              : Arrays.binarySearch(rows, rowCount, count, source.runEnds[run]);
      appendRun(source.runGroups[run], end < 0 ? ~end : end);
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  public boolean hasRuns() {
    return runCount > 0;
  }

  public int getRunCount() {
    return runCount;
  }

  public int getRunStart(int run) {
    return run == 0 ? 0 : runEnds[run - 1];
  }

  public int getRunEnd(int run) {
    return runEnds[run];
  }

  public int getRunGroup(int run) {
    return runGroups[run];
  }

  /** Returns the group of each row, expanding any runs. */
  public int[] getGroupIds() {
    if (groupIds == EMPTY) {
      groupIds = getOwnedIds(rowCount);
      for (int run = 0; run < runCount; run++) {
        Arrays.fill(groupIds, getRunStart(run), runEnds[run], runGroups[run]);
      }
    }
    return groupIds;
  }

  /** Returns the means to reduce the rows before they reach any state, or null if that loses. */
  public @Nullable GroupTotals findTotals() {
    if (!hasRuns() && !GroupTotals.hasFewGroups(groupCount, rowCount)) {
      return null;
    }
    if (totals == null) {
      totals = new GroupTotals(this);
    }
    if (!totalsLoaded) {
      totals.loadBatch(groupCount);
      totalsLoaded = true;
    }
    return totals;
  }

  private void resetRuns(int count, int newRowCount) {
    if (runEnds.length < count) {
      runEnds = new int[2 * count];
      runGroups = new int[2 * count];
    }
    runCount = count;
    rowCount = newRowCount;
    totalsLoaded = false;
    groupIds = EMPTY;
    declareNewGroups(0, 0);
  }

  private int[] getOwnedIds(int count) {
    if (ownedIds.length < count) {
      ownedIds = new int[count + count / 4];
    }
    return ownedIds;
  }
}
