package io.sluice.execution.window;

import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.window.WindowBlock.Position;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.WindowCall;
import java.util.List;

/** {@code lag} and {@code lead}. */
final class OffsetFunction implements WindowFunction {
  private final Argument value;
  private final Argument rowOffset;
  private final Argument defaultValue;
  private final int direction;
  private final WindowBuffer buffer;
  private final WindowBuffer.Cursor cursor;

  OffsetFunction(WindowCall call, WindowBuffer buffer, QueryContext query) {
    List<Expression> arguments = call.arguments();
    this.value = new Argument(arguments.getFirst(), query);
    this.rowOffset =
        new Argument(arguments.size() > 1 ? arguments.get(1) : Expressions.createBigint(1), query);
    this.defaultValue =
        new Argument(
            arguments.size() > 2 ? arguments.get(2) : Expressions.createNull(call.type()), query);
    this.direction = call.name().equals("lag") ? -1 : 1;
    this.buffer = buffer;
    this.cursor = buffer.createCursor();
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    for (int offset = target.getEndOffset(); target.needsResult(block); offset++) {
      if (!buffer.chargeCost(1)) {
        return false;
      }
      if (rowOffset.isNull(block, offset)) {
        target.appendNull();
        continue;
      }
      long partitionStart = block.getPosition(Position.PARTITION_START, offset);
      long row = getSourceRow(block, offset);
      if (row < partitionStart || buffer.isBeyondEnd(row)) {
        defaultValue.appendValue(block, offset, target);
        continue;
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

  private long getSourceRow(WindowBlock block, int offset) {
    long distance =
        Math.clamp(rowOffset.getLong(block, offset), -FrameEdge.MAX_OFFSET, FrameEdge.MAX_OFFSET);
    return block.startRow + offset + direction * distance;
  }
}
