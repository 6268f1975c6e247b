package io.sluice.execution.aggregate.grouping;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.hash.CodeCache;
import io.sluice.execution.state.StateArena;

/**
 * Stamps each dictionary code with the last group in which it occurred, which removes most
 * duplicate pairs of group and value with one array access.
 */
public final class CodeStamps {
  private final StateArena arena;
  private final CodeCache stamps;
  private final RowFilter changedRows;
  private int[] changes = {};
  private int[] rows = {};

  public CodeStamps(int columnCount, StateArena arena) {
    this.arena = arena;
    this.stamps = new CodeCache(columnCount, arena);
    this.changedRows = new RowFilter(columnCount, arena);
  }

  /** Returns a selection without the rows whose pair is known to have occurred before. */
  public RowFilter removeRepeatedRows(ColumnVector[] columns, GroupAssignment groups) {
    int rowCount = groups.getRowCount();
    if (stamps.coverBatch(columns, rowCount) || stamps.resetForBatch()) {
      changes = arena.ensureBuffer(changes, rowCount);
      rows = arena.ensureBuffer(rows, rowCount);
      stampRows(stamps.computeSlots(columns, rowCount), groups.getGroupIds(), rowCount);
      changedRows.setRows(rows, RowKernels.listNegativeRows(changes, rowCount, rows), rowCount);
    } else {
      changedRows.selectAllRows(rowCount);
    }
    return changedRows;
  }

  private void stampRows(int[] slots, int[] groupIds, int rowCount) {
    int bias = stamps.getSlotBias();
    int[] entries = stamps.getEntries();
    int[] flags = changes;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row] - bias;
      int stamp = groupIds[row] + 1;
      flags[row] = -(entries[slot] ^ stamp);
      entries[slot] = stamp;
    }
  }
}
