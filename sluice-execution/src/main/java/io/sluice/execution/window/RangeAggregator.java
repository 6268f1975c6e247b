package io.sluice.execution.window;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.aggregate.call.Aggregator;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/** An aggregator whose group 0 holds a range of buffered rows that grows at its end. */
final class RangeAggregator {
  /** Clearing a group does not free variable-length state, so beyond this size all is replaced. */
  private static final long MAX_REUSED_BYTES = 1 << 20;

  private static final int CALL_COST = 4;
  private static final int ROWS_PER_COST = 4;

  private final WindowAggregate aggregate;
  private final Batch slice;
  private final GroupAssignment groups = new GroupAssignment();
  private final QueryContext query;
  private final WindowBuffer buffer;
  private final WindowBuffer.Cursor cursor;
  private final StateArena arena;
  private Aggregator aggregator;
  private int[] listedRows = {};
  private int[] listedGroups = {};
  private int listedCount;
  private long start;
  private long end;

  RangeAggregator(WindowAggregate aggregate, WindowBuffer buffer, QueryContext query) {
    this.aggregate = aggregate;
    this.slice =
        new BatchBuilder(aggregate.blockTypes(), buffer.getFunctionArena()::createVector)
            .viewBatch();
    this.query = query;
    this.buffer = buffer;
    this.cursor = buffer.createCursor();
    MemoryAccount memory = buffer.createFunctionAccount();
    this.arena = new StateArena(memory, query.getMemory().getPool().getPagePool());
    this.aggregator = aggregate.spec().createAggregator(query, arena);
    aggregator.ensureGroupCount(1);
  }

  Aggregator getAggregator() {
    return aggregator;
  }

  long getStart() {
    return start;
  }

  long getEnd() {
    return end;
  }

  /** Empties the first {@code groupCount} groups, and moves the range to {@code row}. */
  void resetGroups(int groupCount, long row) {
    if (arena.getReservedBytes() > MAX_REUSED_BYTES) {
      arena.releaseAll();
      aggregator = aggregate.spec().createAggregator(query, arena);
    }
    aggregator.ensureGroupCount(groupCount);
    aggregator.clearGroups(groupCount);
    start = row;
    end = row;
  }

  /** Makes the block of {@code row} available to {@link #extendRange}; null means: suspend. */
  @Nullable WindowBlock moveTo(long row) {
    return cursor.moveTo(row);
  }

  /** Moves the end of the range to at least {@code row}, without adding rows. */
  void skipRowsBefore(long row) {
    end = Math.max(end, row);
  }

  /** Adds the rows before {@code newEnd}; false means: suspend. */
  boolean extendRange(long newEnd) {
    while (end < newEnd) {
      WindowBlock block = cursor.moveTo(end);
      if (block == null) {
        return false;
      }
      int count = (int) (Math.min(newEnd, block.endRow) - end);
      addRows(block, end, count);
      end += count;
      if (!buffer.chargeCost(CALL_COST + count / ROWS_PER_COST) && end < newEnd) {
        return false;
      }
    }
    return true;
  }

  /** Adds {@code count} rows of {@code block} to group 0, without changing the range. */
  void addRows(WindowBlock block, long startRow, int count) {
    groups.setSingleGroup(0, count);
    if (count == block.getRowCount()) {
      aggregator.addRows(block.getBatch(), groups);
      return;
    }
    for (int index : aggregate.inputIndexes()) {
      FlatVector column = (FlatVector) slice.getColumn(index);
      column.clear();
      column.appendRange(block.getBatch().getColumn(index), block.getOffset(startRow), count);
    }
    slice.setRowCount(count);
    aggregator.addRows(slice, groups);
  }

  /** Adds rows of {@code block} to {@code group}, at the latest in {@link #flushListedRows}. */
  void listRows(WindowBlock block, long startRow, long endRow, int group) {
    int count = (int) (endRow - startRow);
    if (listedCount + count > listedRows.length) {
      flushListedRows(block);
      int length = Math.clamp(4L * Math.max(count, listedRows.length), count, Batch.MAX_ROW_COUNT);
      if (length > listedRows.length) {
        listedRows = new int[length];
        listedGroups = new int[length];
      }
    }
    int firstOffset = block.getOffset(startRow);
    for (int index = 0; index < count; index++) {
      listedRows[listedCount + index] = firstOffset + index;
      listedGroups[listedCount + index] = group;
    }
    listedCount += count;
  }

  void flushListedRows(WindowBlock block) {
    if (listedCount == 0) {
      return;
    }
    for (int index : aggregate.inputIndexes()) {
      FlatVector column = (FlatVector) slice.getColumn(index);
      column.clear();
      column.appendRows(block.getBatch().getColumn(index), listedRows, 0, listedCount);
    }
    slice.setRowCount(listedCount);
    groups.setGroupIds(listedGroups, listedCount);
    aggregator.addRows(slice, groups);
    listedCount = 0;
  }

  /** Merges the only row of {@code state} into group 0. */
  void mergeState(FlatVector[] state) {
    groups.setSingleGroup(0, 1);
    aggregator.mergeStates(state, groups);
  }

  void close() {
    arena.releaseAll();
  }
}
