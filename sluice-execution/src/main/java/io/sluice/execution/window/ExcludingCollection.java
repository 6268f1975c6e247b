package io.sluice.execution.window;

import io.sluice.columnar.FlatVector;
import io.sluice.execution.operator.QueryContext;
import java.util.List;

/** An aggregate without mergeable states, such as {@code array_agg}, over frames with EXCLUDE. */
final class ExcludingCollection implements WindowFunction {
  private final List<FrameFinder> parts;
  private final RangeAggregator range;
  private final WindowBuffer buffer;

  /** Whether {@code range} belongs to the row whose result is next. */
  private boolean rowStarted;

  ExcludingCollection(
      WindowAggregate aggregate, List<FrameFinder> parts, WindowBuffer buffer, QueryContext query) {
    this.parts = parts;
    this.range = new RangeAggregator(aggregate, buffer, query);
    this.buffer = buffer;
  }

  @Override
  public boolean appendResults(WindowBlock block, WindowResults target) {
    FlatVector results = target.getValues();
    for (int offset = target.getEndOffset(); target.needsResult(block); offset++) {
      if (!rowStarted) {
        if (!buffer.chargeCost(1) || !FrameFinder.findParts(parts, block, offset)) {
          return false;
        }
        range.resetGroups(1, 0);
        rowStarted = true;
      }
      for (FrameFinder part : parts) {
        range.skipRowsBefore(part.getStart());
        if (!range.extendRange(part.getEnd())) {
          return false;
        }
      }
      long previousBytes = results.getUsedBytes();
      range.getAggregator().appendResults(0, 1, results);
      buffer.chargeCost((int) (results.getUsedBytes() - previousBytes) / Long.BYTES);
      rowStarted = false;
    }
    return true;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return parts.stream()
        .mapToLong(part -> Math.min(part.getFirstNeededRow(), part.getStart()))
        .min()
        .orElseThrow();
  }

  @Override
  public void close() {
    range.close();
  }
}
