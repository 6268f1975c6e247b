package io.sluice.execution.window;

import io.sluice.columnar.FlatVector;
import io.sluice.execution.operator.QueryContext;
import io.sluice.plan.Expressions;
import io.sluice.plan.WindowCall;
import org.jspecify.annotations.Nullable;

/** An aggregate that adds the rows that enter its frame, and removes those that leave it. */
final class IncrementalAggregate implements WindowFunction {
  private final IncrementalState state;
  private final Argument value;
  private final @Nullable Argument filter;
  private final FrameFinder frames;
  private final WindowBuffer buffer;
  private final WindowBuffer.Cursor startCursor;
  private final WindowBuffer.Cursor endCursor;

  /** The state has the rows in {@code [start, end)}. */
  private long start;

  private long end;

  private IncrementalAggregate(
      IncrementalState state,
      WindowCall call,
      FrameFinder frames,
      WindowBuffer buffer,
      QueryContext query) {
    this.state = state;
    this.value =
        new Argument(
            call.arguments().isEmpty() ? Expressions.TRUE : call.arguments().getFirst(), query);
    this.filter = call.filter() == null ? null : new Argument(call.filter(), query);
    this.frames = frames;
    this.buffer = buffer;
    this.startCursor = buffer.createCursor();
    this.endCursor = buffer.createCursor();
  }

  /** Returns the function of {@code call}, or null if it has no incremental state. */
  static @Nullable WindowFunction tryCreate(
      WindowCall call, FrameFinder frames, WindowBuffer buffer, QueryContext query) {
    long queuedRowCount = frames.keepsStart() ? 0 : frames.getMaxRowCount();
    IncrementalState state = null;
    if (IncrementalSum.canCompute(call)) {
      state = new IncrementalSum(call);
    } else if (IncrementalExtremum.canCompute(call)
        && queuedRowCount <= IncrementalExtremum.MAX_FRAME_ROW_COUNT) {
      state = new IncrementalExtremum(call, (int) queuedRowCount);
    }
    return state == null ? null : new IncrementalAggregate(state, call, frames, buffer, query);
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    FlatVector results = target.getValues();
    for (int offset = target.getEndOffset(); offset < block.getRowCount(); offset++) {
      if (!frames.findFrame(block, offset) || !moveRange(frames.getStart(), frames.getEnd())) {
        return false;
      }
      state.appendResult(results);
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return Math.min(frames.getFirstNeededRow(), frames.keepsStart() ? end : start);
  }

  /** Makes the state that of the rows in {@code [newStart, newEnd)}; false means: suspend. */
  private boolean moveRange(long newStart, long newEnd) {
    if (newStart >= end) {
      state.clear();
      start = newStart;
      end = newStart;
    }
    while (start < newStart) {
      WindowBlock block = startCursor.moveTo(start);
      if (block == null || !updateState(block, start, newStart, false)) {
        return false;
      }
      start = Math.min(newStart, block.endRow);
    }
    while (end < newEnd) {
      WindowBlock block = endCursor.moveTo(end);
      if (block == null || !updateState(block, end, newEnd, true)) {
        return false;
      }
      end = Math.min(newEnd, block.endRow);
    }
    return true;
  }

  /** Adds or removes the rows of {@code block} in {@code [fromRow, toRow)}, unless it suspends. */
  private boolean updateState(WindowBlock block, long fromRow, long toRow, boolean adds) {
    int startOffset = block.getOffset(fromRow);
    int endOffset = block.getOffset(Math.min(toRow, block.endRow));
    if (!buffer.chargeCost(endOffset - startOffset)) {
      return false;
    }
    FlatVector values = value.getValues(block);
    for (int offset = startOffset; offset < endOffset; offset++) {
      int index = value.getIndex(block, offset);
      if (values.isNull(index)
          || (filter != null
              && (filter.isNull(block, offset) || filter.getLong(block, offset) == 0))) {
        continue;
      }
      if (adds) {
        state.addValue(values, index);
      } else {
        state.removeValue(values, index);
      }
    }
    return true;
  }
}
