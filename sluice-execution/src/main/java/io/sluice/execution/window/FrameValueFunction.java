package io.sluice.execution.window;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Layout;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.window.WindowBlock.Position;
import io.sluice.plan.Expressions;
import io.sluice.plan.WindowCall;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code first_value}, {@code last_value} and {@code nth_value}. */
final class FrameValueFunction implements WindowFunction {
  private static final long NO_ROW = -1;

  private final Argument value;
  private final Argument ordinal;
  private final boolean fromEnd;
  private final List<FrameFinder> parts;
  private final WindowBuffer buffer;
  private final WindowBuffer.Cursor cursor;
  private final Supplier<OffsetPrefetch> prefetchFactory;

  /** Exists once an ordinal that differs by row has led to a spilled block. */
  private @Nullable OffsetPrefetch prefetch;

  /**
   * Frames are found only for the current block, so a pass of the prefetch predicts them: each
   * starts this many rows from its row, but not before {@link #minFrameStart} or its partition.
   */
  private long frameStartDistance;

  private long minFrameStart;

  FrameValueFunction(
      WindowCall call, List<FrameFinder> parts, WindowBuffer buffer, QueryContext query) {
    this.value = new Argument(call.arguments().getFirst(), buffer, query);
    this.ordinal =
        new Argument(
            call.arguments().size() > 1 ? call.arguments().get(1) : Expressions.createBigint(1),
            buffer,
            query);
    this.fromEnd = call.name().equals("last_value");
    this.parts = parts;
    this.buffer = buffer;
    this.cursor = buffer.createCursor();
    this.prefetchFactory =
        () -> new OffsetPrefetch(value, call.type(), this::predictRow, buffer, query);
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    while (target.needsResult(block)) {
      int offset = target.getEndOffset();
      if (!buffer.chargeCost(1)
          || (prefetch != null && !prefetch.completePass())
          || !FrameFinder.findParts(parts, block, offset)) {
        return false;
      }
      long row = ordinal.isNull(block, offset) ? NO_ROW : findRow(readOrdinal(block, offset));
      if (row == NO_ROW) {
        target.appendNull();
        continue;
      }
      if (prefetch != null
          && row == predictRow(block, offset)
          && prefetch.tryAppendValue(block.startRow + offset, target)) {
        continue;
      }
      if (!ordinal.isConstant()
          && cursor.findCurrentBlock(row) == null
          && buffer.isSpilled(row)
          && tryStartPrefetch(block, offset)) {
        continue;
      }
      WindowBlock source = cursor.moveTo(row);
      if (source == null) {
        return false;
      }
      if (parts.size() == 1
          && ordinal.isConstant()
          && value.findColumn(source) instanceof ColumnVector column
          && (column.getLayout() != Layout.BYTES || column instanceof DictionaryVector)) {
        appendRowsOf(source, column, block, target);
      } else {
        value.appendValue(source, source.getOffset(row), target);
      }
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    long row = Long.MAX_VALUE;
    for (FrameFinder part : parts) {
      row =
          Math.min(
              row,
              Math.min(part.getFirstNeededRow(), fromEnd ? part.getEnd() - 1 : part.getStart()));
    }
    return row;
  }

  @Override
  public void close() {
    if (prefetch != null) {
      prefetch.close();
    }
  }

  private boolean tryStartPrefetch(WindowBlock block, int offset) {
    prefetch = prefetch == null ? prefetchFactory.get() : prefetch;
    if (!prefetch.tryStartPass(block.startRow + offset)) {
      return false;
    }
    minFrameStart = parts.getFirst().getStart();
    frameStartDistance =
        minFrameStart == block.getPosition(Position.PARTITION_START, offset)
            ? -FrameEdge.MAX_OFFSET
            : minFrameStart - block.startRow - offset;
    return true;
  }

  private long predictRow(WindowBlock block, int offset) {
    if (ordinal.isNull(block, offset) || ordinal.getLong(block, offset) <= 0) {
      return NO_ROW;
    }
    long minStart = Math.max(minFrameStart, block.getPosition(Position.PARTITION_START, offset));
    return Math.max(minStart, block.startRow + offset + frameStartDistance)
        + Math.min(ordinal.getLong(block, offset), FrameEdge.MAX_OFFSET)
        - 1;
  }

  /**
   * Appends the next results for as long as their frames are known and they come from {@code
   * source}.
   */
  private void appendRowsOf(
      WindowBlock source, ColumnVector column, WindowBlock block, WindowResults target) {
    FrameFinder frames = parts.getFirst();
    int start = target.getEndOffset();
    int maxCount = block.getOffset(frames.getKnownEndRow()) - start;
    long number = readOrdinal(block, start);
    long[] starts = frames.getStarts();
    long[] ends = frames.getEnds();
    int[] rows = target.getRowBuffer(block.getRowCount());
    int count = 0;
    for (; count < maxCount; count++) {
      long row = fromEnd ? ends[start + count] - number : starts[start + count] + number - 1;
      if (number > ends[start + count] - starts[start + count]) {
        rows[count] = -1;
      } else if (row < source.endRow) {
        rows[count] = source.getOffset(row);
      } else {
        break;
      }
    }
    target.appendRows(column, count);
    buffer.chargeCost(count);
  }

  /** Returns the row with the one-based {@code number} in the frame, or {@link #NO_ROW}. */
  private long findRow(long number) {
    long remainingCount = number;
    for (int index = 0; index < parts.size(); index++) {
      FrameFinder part = parts.get(fromEnd ? parts.size() - 1 - index : index);
      if (remainingCount <= part.getEnd() - part.getStart()) {
        return fromEnd ? part.getEnd() - remainingCount : part.getStart() + remainingCount - 1;
      }
      remainingCount -= part.getEnd() - part.getStart();
    }
    return NO_ROW;
  }

  private long readOrdinal(WindowBlock block, int offset) {
    long number = ordinal.getLong(block, offset);
    if (number <= 0) {
      throw new QueryException(
          SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
          "argument of nth_value must be greater than zero: n=" + number);
    }
    return number;
  }
}
