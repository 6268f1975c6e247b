package io.sluice.storage.catalog;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.plan.catalog.ColumnStatistics;
import io.sluice.storage.source.ColumnBounds;
import io.sluice.storage.source.ColumnSummary;
import java.util.Comparator;
import java.util.List;

/** Derives the statistics of a column from the summaries of its files. */
final class StatisticsEstimator {

  /** Values are taken to recur in all row groups if each has this many rows per distinct value. */
  private static final int SATURATION_ROWS_PER_VALUE = 8;

  private StatisticsEstimator() {}

  static ColumnStatistics mergeSummaries(
      DataType type, List<ColumnSummary> summaries, long rowCount) {
    Comparator<Value> order = (left, right) -> ValueOrder.compareValues(type, left, right);
    List<ColumnBounds> bounds =
        summaries.stream().map(ColumnSummary::bounds).filter(run -> !run.hasOnlyNulls(0)).toList();
    boolean isBounded = !bounds.isEmpty() && bounds.stream().allMatch(run -> run.isKnown(0));
    Value min = Values.NULL;
    Value max = Values.NULL;
    if (isBounded) {
      min = bounds.stream().map(run -> run.getMins().getValue(0)).min(order).orElseThrow();
      max = bounds.stream().map(run -> run.getMaxes().getValue(0)).max(order).orElseThrow();
    }
    long nullCount = summaries.stream().mapToLong(ColumnSummary::nullCount).sum();
    long distinctCount = Math.min(estimateDistinctCount(summaries, rowCount), rowCount - nullCount);
    if (min instanceof Value.Int64(long low) && !type.isFloatingPoint()) {
      distinctCount = (long) Math.min((double) distinctCount, (double) max.toLong() - low + 1);
    }
    return new ColumnStatistics(
        min, max, (double) nullCount / Math.max(1, rowCount), Math.max(1, distinctCount));
  }

  private static long estimateDistinctCount(List<ColumnSummary> summaries, long rowCount) {
    long summedCount = summaries.stream().mapToLong(ColumnSummary::summedDistinctCount).sum();
    if (summedCount * SATURATION_ROWS_PER_VALUE > rowCount) {
      return summedCount;
    }
    return summaries.stream()
        .mapToLong(
            each -> each.isAscending() ? each.summedDistinctCount() : each.maxDistinctCount())
        .max()
        .orElse(0);
  }
}
