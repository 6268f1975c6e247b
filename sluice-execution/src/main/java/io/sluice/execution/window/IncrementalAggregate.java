package io.sluice.execution.window;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.operator.QueryContext;
import io.sluice.plan.Expressions;
import io.sluice.plan.WindowCall;
import org.jspecify.annotations.Nullable;

/** An aggregate that adds the rows that enter its frame, and removes those that leave it. */
final class IncrementalAggregate implements WindowFunction {
  private static final int IGNORED = -1;
  private static final int SUSPENDED = -2;

  private final IncrementalState state;
  private final @Nullable PrefixSums prefixSums;
  private final Argument value;
  private final @Nullable Argument filter;
  private final FrameFinder frames;
  private final WindowBuffer buffer;
  private final RowReader leavingRows;
  private final RowReader enteringRows;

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
            call.arguments().isEmpty() ? Expressions.TRUE : call.arguments().getFirst(),
            buffer,
            query);
    this.filter = call.filter() == null ? null : new Argument(call.filter(), buffer, query);
    this.frames = frames;
    this.prefixSums =
        filter == null && state instanceof IncrementalSum sum ? new PrefixSums(sum) : null;
    this.buffer = buffer;
    this.leavingRows = new RowReader(buffer.createCursor());
    this.enteringRows = new RowReader(buffer.createCursor());
  }

  /** Returns the function of {@code call}, or null if it has no incremental state. */
  static @Nullable WindowFunction tryCreate(
      WindowCall call, FrameFinder frames, WindowBuffer buffer, QueryContext query) {
    long queuedRowCount = frames.keepsStart() ? 0 : frames.getMaxRowCount();
    IncrementalState state = null;
    if (IncrementalSum.canCompute(call)) {
      state = new IncrementalSum(call);
    } else if (IncrementalMoments.canCompute(call) && !frames.spansPartition()) {
      state = new IncrementalMoments(call);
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
      if (prefixSums != null
          && end >= block.startRow
          && end <= block.endRow
          && prefixSums.tryLoadBlock(block, value)) {
        int lastOffset = prefixSums.appendResults(block, frames, offset + 1, results) - 1;
        if (lastOffset > offset) {
          offset = lastOffset;
          start = frames.getStarts()[offset];
          end = Math.max(start, frames.getEnds()[offset]);
        }
      }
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
    for (; start < newStart; start++) {
      int index = leavingRows.findIndex(start);
      if (index >= 0) {
        state.removeValue(leavingRows.values, index);
      } else if (index == SUSPENDED) {
        return false;
      }
    }
    for (; end < newEnd; end++) {
      int index = enteringRows.findIndex(end);
      if (index >= 0) {
        state.addValue(enteringRows.values, index);
      } else if (index == SUSPENDED) {
        return false;
      }
    }
    return true;
  }

  /** Reads the values of ascending rows. */
  private final class RowReader {
    private final WindowBuffer.Cursor cursor;
    private @Nullable WindowBlock block;
    private long endRow;
    FlatVector values = new Int64Vector();

    RowReader(WindowBuffer.Cursor cursor) {
      this.cursor = cursor;
    }

    /** Returns the index in {@link #values} of {@code row}, or else IGNORED or SUSPENDED. */
    int findIndex(long row) {
      WindowBlock current = row < endRow ? block : enterBlock(row);
      if (current == null) {
        return SUSPENDED;
      }
      int offset = current.getOffset(row);
      int index = value.getIndex(current, offset);
      return values.isNull(index)
              || (filter != null
                  && (filter.isNull(current, offset) || filter.getLong(current, offset) == 0))
          ? IGNORED
          : index;
    }

    private @Nullable WindowBlock enterBlock(long row) {
      WindowBlock next = cursor.moveTo(row);
      if (next == null || !buffer.chargeCost(next.getRowCount())) {
        return null;
      }
      block = next;
      endRow = next.endRow;
      values = value.getValues(next);
      return next;
    }
  }
}
