package io.sluice.execution.window;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;

/**
 * An aggregate that adds rows as the end of the frame moves, and starts over when its start moves.
 * That is linear for frames that begin at the partition's start. Otherwise it serves the functions
 * without mergeable states, whose results are as large as their frames anyway.
 */
final class GrowingAggregate implements WindowFunction {
  private static final int RESULT_COST = 4;

  private final RangeAggregator range;
  private final FrameFinder frames;

  private final WindowBuffer buffer;

  /** Whether the last result in the current block is that of {@code range}. */
  private boolean hasResult;

  GrowingAggregate(RangeAggregator range, FrameFinder frames, WindowBuffer buffer) {
    this.range = range;
    this.frames = frames;

    this.buffer = buffer;
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    FlatVector results = target.getValues();
    for (int offset = target.getEndOffset(); target.needsResult(block); offset++) {
      if (!frames.findFrame(block, offset)) {
        return false;
      }
      if (frames.getStart() != range.getStart()) {
        range.resetGroups(1, frames.getStart());
        hasResult = false;
      }
      if (hasResult && results.getRowCount() > 0 && frames.getEnd() == range.getEnd()) {
        repeatLastRow(results);
        continue;
      }
      hasResult = false;
      long previousBytes = results.getUsedBytes();
      if (!range.extendRange(frames.getEnd())) {
        return false;
      }
      range.getAggregator().appendResults(0, 1, results);
      hasResult = true;
      if (!buffer.chargeCost(
          RESULT_COST + (int) (results.getUsedBytes() - previousBytes) / Long.BYTES)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return Math.min(
        frames.getFirstNeededRow(), frames.keepsStart() ? range.getEnd() : range.getStart());
  }

  @Override
  public void close() {
    range.close();
  }

  private static void repeatLastRow(FlatVector results) {
    int row = results.getRowCount() - 1;
    if (results instanceof Int64Vector longs && !longs.isNull(row)) {
      longs.appendLong(longs.getLong(row));
    } else {
      results.appendRow(results, row);
    }
  }
}
