package io.sluice.execution.window;

import io.sluice.columnar.FlatVector;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.window.WindowBlock.Position;
import io.sluice.plan.WindowCall;

/** {@link WindowCall#LAST_MARKED}. It keeps one value from earlier blocks, and so none of them. */
final class LastMarkedFunction implements WindowFunction {
  private final Argument value;
  private final Argument mark;

  /** The value of {@link #markedRow} if that is in an earlier block. Results may refer to it. */
  private FlatVector carried;

  private FlatVector nextCarried;
  private long markedRow = -1;
  private boolean hasNextCarried;

  LastMarkedFunction(WindowCall call, QueryContext query) {
    this.value = new Argument(call.arguments().getFirst(), query);
    this.mark = new Argument(call.arguments().getLast(), query);
    this.carried = call.type().createVector();
    this.nextCarried = call.type().createVector();
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    if (hasNextCarried) {
      FlatVector previous = carried;
      carried = nextCarried;
      nextCarried = previous;
      hasNextCarried = false;
    }
    long[] partitionStarts = block.getPositions(Position.PARTITION_START);
    for (int offset = target.getEndOffset(); target.needsResult(block); offset++) {
      if (mark.getLong(block, offset) != 0) {
        markedRow = block.startRow + offset;
      }
      if (markedRow < partitionStarts[offset]) {
        target.appendNull();
      } else if (markedRow < block.startRow) {
        target.appendRow(carried, 0);
      } else {
        value.appendValue(block, block.getOffset(markedRow), target);
      }
    }
    if (target.getEndOffset() == block.getRowCount() && markedRow >= block.startRow) {
      nextCarried.clear();
      nextCarried.appendRow(
          value.getValues(block), value.getIndex(block, block.getOffset(markedRow)));
      hasNextCarried = true;
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return block.endRow;
  }
}
