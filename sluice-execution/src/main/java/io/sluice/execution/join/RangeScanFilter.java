package io.sluice.execution.join;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.ScanFilter;
import java.util.function.IntFunction;

/**
 * The extreme right value of a {@link RangeBound}, beyond which no left row has a match. Immutable
 * after the build, and independent of the table's memory.
 */
final class RangeScanFilter implements ScanFilter {
  private final boolean isUpperBound;
  private long extreme;

  /** Creates the filter of {@code bound}, which is complete once {@code schedule} has run. */
  RangeScanFilter(
      RangeBound bound,
      int leftColumnCount,
      JoinTable table,
      QueryContext query,
      BuildSchedule schedule) {
    FastPath.JOIN_RANGE_FILTERS.recordUse();
    isUpperBound = bound.rightIsGreater();
    extreme = isUpperBound ? Long.MIN_VALUE : Long.MAX_VALUE;
    var operand =
        new OperandEvaluator(bound.right(), bound.getPassingValue(true), query, table.getArena());
    schedule.addResumablePhase(
        table.getRowCount(),
        table.getStepRowCount(),
        (start, end) -> {
          IntFunction<ColumnVector> columns =
              index ->
                  RightColumns.gatherColumn(
                      table.getRows().getColumn(index - leftColumnCount), start, end);
          boolean isComplete = operand.tryEvaluateRows(columns, end - start);
          if (isComplete) {
            includeValues(operand.getValues(), end - start);
          }
          return isComplete;
        });
  }

  @Override
  public long getLowerBound() {
    return isUpperBound ? Long.MIN_VALUE : extreme;
  }

  @Override
  public long getUpperBound() {
    return isUpperBound ? extreme : Long.MAX_VALUE;
  }

  @Override
  public boolean acceptsNulls() {
    return false;
  }

  private void includeValues(Int64Vector values, int rowCount) {
    long[] words = values.getValues();
    for (int row = 0; row < rowCount; row++) {
      if (!values.isNull(row)) {
        extreme = isUpperBound ? Math.max(extreme, words[row]) : Math.min(extreme, words[row]);
      }
    }
  }
}
