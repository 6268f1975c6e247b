package io.sluice.execution.reuse;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.operator.FastPath;
import io.sluice.storage.segment.CompactVector;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.source.Int64Range;
import java.util.ArrayList;
import java.util.List;

/** Ranges that contain all values that some batches have had in one integer column. */
final class TouchedRanges {
  private static final int MAX_RANGE_COUNT = 64;

  private final List<Int64Range> ranges = new ArrayList<>();

  /** Whether some values may lie outside the ranges. */
  private boolean hasUnknownValues;

  void addValues(ColumnVector values) {
    if (!(values instanceof Int64Vector integers)
        || integers.mayHaveNulls()
        || ranges.size() == MAX_RANGE_COUNT) {
      hasUnknownValues = true;
      return;
    }
    long low = integers.getLowerBound();
    long high = integers.getUpperBound();
    if (!ranges.isEmpty() && overlapsRange(ranges.getLast(), low, high)) {
      Int64Range last = ranges.removeLast();
      ranges.add(new Int64Range(Math.min(low, last.low()), Math.max(high, last.high())));
    } else {
      ranges.add(new Int64Range(low, high));
    }
  }

  /**
   * Returns false only if no batch has had any of the {@code rowCount} values of {@code vector}.
   */
  boolean mayIntersect(CompactVector vector, int rowCount) {
    if (hasUnknownValues || !(vector instanceof CompactVector.Packed(EncodedColumn column))) {
      return true;
    }
    long low = column.getLowerBound(0, rowCount - 1);
    long high = column.getUpperBound(0, rowCount - 1);
    for (Int64Range range : ranges) {
      if (overlapsRange(range, low, high)) {
        return true;
      }
    }
    FastPath.BASE_STATE_KEY_RANGES.recordUse();
    return false;
  }

  private static boolean overlapsRange(Int64Range range, long low, long high) {
    return range.low() <= high && low <= range.high();
  }
}
