package io.sluice.execution.window;

import io.sluice.columnar.FlatVector;
import io.sluice.execution.operator.QueryContext;
import io.sluice.plan.Expressions;
import io.sluice.plan.WindowCall;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/** {@code first_value}, {@code last_value} and {@code nth_value}. */
final class FrameValueFunction implements WindowFunction {
  private final Argument value;
  private final Argument ordinal;
  private final boolean fromEnd;
  private final FrameFinder frames;
  private final WindowBuffer buffer;
  private final WindowBuffer.Cursor cursor;

  FrameValueFunction(WindowCall call, FrameFinder frames, WindowBuffer buffer, QueryContext query) {
    this.value = new Argument(call.arguments().getFirst(), query);
    this.ordinal =
        new Argument(
            call.arguments().size() > 1 ? call.arguments().get(1) : Expressions.createBigint(1),
            query);
    this.fromEnd = call.name().equals("last_value");
    this.frames = frames;
    this.buffer = buffer;
    this.cursor = buffer.createCursor();
  }

  @Override
  public boolean appendResults(WindowBlock block, FlatVector results) {
    for (int offset = results.getRowCount(); offset < block.getRowCount(); offset++) {
      if (!buffer.chargeCost(3) || !frames.findFrame(block, offset)) {
        return false;
      }
      if (ordinal.isNull(block, offset)
          || readOrdinal(block, offset) > frames.getEnd() - frames.getStart()) {
        results.appendNull();
        continue;
      }
      long row = fromEnd ? frames.getEnd() - 1 : frames.getStart() + readOrdinal(block, offset) - 1;
      WindowBlock source = cursor.moveTo(row);
      if (source == null) {
        return false;
      }
      value.appendValue(source, source.getOffset(row), results);
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return Math.min(frames.getFirstNeededRow(), fromEnd ? frames.getEnd() - 1 : frames.getStart());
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
