package io.sluice.execution.window;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.RowSelector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import java.util.List;

/**
 * An aggregate over frames with EXCLUDE. It slides over each contiguous part and merges their
 * states.
 */
final class ExcludingAggregate implements WindowFunction {
  private final List<FramePart> parts;
  private final RangeAggregator merger;
  private final GroupAssignment groups = new GroupAssignment();

  /** One contiguous part of the frames, with its states for the rows before {@code endRow}. */
  private static final class FramePart {
    final SlidingAggregate aggregate;
    final FlatVector[] states;
    final RowSelector[] selectors;
    long endRow;

    FramePart(SlidingAggregate aggregate, StateArena arena) {
      this.aggregate = aggregate;
      this.states = aggregate.createStates();
      this.selectors = arena.createSelectors(states.length);
    }

    /** Makes the states include that of {@code row}; false means: suspend. */
    boolean advanceTo(WindowBlock block, long row) {
      if (row == endRow && aggregate.computeStates(block, block.getOffset(row), states)) {
        endRow += states[0].getRowCount();
      }
      return row < endRow;
    }

    ColumnVector[] readStates(long row, int count) {
      int start = states[0].getRowCount() - (int) (endRow - row);
      ColumnVector[] columns = new ColumnVector[states.length];
      for (int index = 0; index < columns.length; index++) {
        columns[index] =
            selectors[index].selectRows(states[index], VectorRows.getIdentity(), start, count);
      }
      return columns;
    }
  }

  ExcludingAggregate(
      WindowAggregate aggregate,
      List<FrameFinder> frames,
      WindowBuffer buffer,
      QueryContext query) {
    this.parts =
        frames.stream()
            .map(part ->
                new FramePart(
                    new SlidingAggregate(aggregate, part, buffer, query),
                    buffer.getFunctionArena()))
            .toList();
    this.merger = new RangeAggregator(aggregate, buffer, query);
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    while (target.needsResult(block)) {
      long row = block.startRow + target.getEndOffset();
      int count = Integer.MAX_VALUE;
      for (FramePart part : parts) {
        if (!part.advanceTo(block, row)) {
          return false;
        }
        count = Math.min(count, (int) (part.endRow - row));
      }
      merger.resetGroups(count, 0);
      groups.setGroupIds(VectorRows.getIdentity(), count);
      for (FramePart part : parts) {
        merger.getAggregator().mergeStates(part.readStates(row, count), groups);
      }
      merger.getAggregator().appendResults(0, count, target.getValues());
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return parts.stream()
        .mapToLong(part -> part.aggregate.getFirstNeededRow(block))
        .min()
        .orElseThrow();
  }

  @Override
  public void close() {
    parts.forEach(part -> part.aggregate.close());
    merger.close();
  }
}
