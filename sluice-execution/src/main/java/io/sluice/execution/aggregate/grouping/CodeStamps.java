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

      rows = arena.ensureBuffer(rows, rowCount);
      stamps.stampSlots(
          stamps.computeSlots(columns, rowCount), groups.getGroupIds(), rowCount, rows);
      changedRows.setRows(rows, RowKernels.listNegativeRows(rows, rowCount, rows), rowCount);
    } else {
      changedRows.selectAllRows(rowCount);
    }
    return changedRows;
  }
}
