package io.sluice.execution.window;

import io.sluice.columnar.ColumnVector;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.window.WindowBlock.Position;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.WindowCall;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code lag} and {@code lead}. */
final class OffsetFunction implements WindowFunction {
  private final Argument value;
  private final Argument rowOffset;
  private final Argument defaultValue;
  private final int direction;
  private final WindowBuffer buffer;
  private final WindowBuffer.Cursor cursor;
  private final Supplier<OffsetPrefetch> prefetchFactory;

  /** Exists once an offset that differs by row has led to a spilled block. */
  private @Nullable OffsetPrefetch prefetch;

  OffsetFunction(WindowCall call, WindowBuffer buffer, QueryContext query) {
    List<Expression> arguments = call.arguments();
    this.value = new Argument(arguments.getFirst(), buffer, query);
    this.rowOffset =
        new Argument(
            arguments.size() > 1 ? arguments.get(1) : Expressions.createBigint(1), buffer, query);
    this.defaultValue =
        new Argument(
            arguments.size() > 2 ? arguments.get(2) : Expressions.createNull(call.type()),
            buffer,
            query);
    this.direction = call.name().equals("lag") ? -1 : 1;
    this.buffer = buffer;
    this.cursor = buffer.createCursor();
    this.prefetchFactory =
        () ->
            new OffsetPrefetch(
                value,
                call.type(),
                (block, offset) ->
                    rowOffset.isNull(block, offset) ? -1 : getSourceRow(block, offset),
                buffer,
                query);
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    while (target.needsResult(block)) {
      int offset = target.getEndOffset();
      if (!buffer.chargeCost(1) || (prefetch != null && !prefetch.completePass())) {
        return false;
      }
      if (prefetch != null && prefetch.tryAppendValue(block.startRow + offset, target)) {
        continue;
      }
      if (rowOffset.isNull(block, offset)) {
        target.appendNull();
        continue;
      }
      long partitionStart = block.getPosition(Position.PARTITION_START, offset);
      long row = getSourceRow(block, offset);
      if (row >= block.startRow
          && row < block.endRow
          && defaultValue.isConstant()
          && defaultValue.isNull(block, offset)
          && rowOffset.isConstant()
          && value.findColumn(block) instanceof ColumnVector column) {
        appendShiftedRows(block, column, block.getOffset(row) - offset, target);
        continue;
      }
      if (row < partitionStart || buffer.isBeyondEnd(row)) {
        defaultValue.appendValue(block, offset, target);
        continue;
      }
      if (!rowOffset.isConstant()
          && cursor.findCurrentBlock(row) == null
          && buffer.isSpilled(row)) {
        if (prefetch == null) {
          prefetch = prefetchFactory.get();
        }
        if (prefetch.tryStartPass(block.startRow + offset)) {
          continue;
        }
      }
      WindowBlock source = cursor.moveTo(row);
      if (source == null) {
        return false;
      }
      if (source.getPosition(Position.PARTITION_START, source.getOffset(row)) == partitionStart) {
        value.appendValue(source, source.getOffset(row), target);
      } else {
        defaultValue.appendValue(block, offset, target);
      }
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    int lastOffset = block.getRowCount() - 1;
    long partitionStart = block.getPosition(Position.PARTITION_START, lastOffset);
    return rowOffset.isConstant()
        ? Math.max(partitionStart, getSourceRow(block, lastOffset))
        : partitionStart;
  }

  @Override
  public void close() {
    if (prefetch != null) {
      prefetch.close();
    }
  }

  /** Appends all further results whose source row is in {@code block} too. */
  private void appendShiftedRows(
      WindowBlock block, ColumnVector column, int distance, WindowResults target) {
    int start = target.getEndOffset();
    int count = block.getRowCount() - start - Math.max(distance, 0);
    int[] rows = target.getRowBuffer(block.getRowCount());
    long[] partitions = block.getPositions(Position.PARTITION_START);
    for (int index = 0; index < count; index++) {
      int source = start + index + distance;
      rows[index] = source | -(Long.signum(partitions[source] - partitions[start + index]) & 1);
    }
    target.appendRows(column, count);
    buffer.chargeCost(count);
  }

  private long getSourceRow(WindowBlock block, int offset) {
    long distance =
        Math.clamp(rowOffset.getLong(block, offset), -FrameEdge.MAX_OFFSET, FrameEdge.MAX_OFFSET);
    return block.startRow + offset + direction * distance;
  }
}
