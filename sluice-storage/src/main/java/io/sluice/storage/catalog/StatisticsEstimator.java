package io.sluice.storage.catalog;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.catalog.ColumnStatistics;
import io.sluice.storage.source.ColumnBounds;
import io.sluice.storage.source.ColumnSummary;
import java.util.ArrayList;
import java.util.List;

/** Derives the statistics of a column from the summaries of its files. */
final class StatisticsEstimator {

  /** Values are taken to recur in all row groups if each has this many rows per distinct value. */
  private static final int SATURATION_ROWS_PER_VALUE = 8;

  private StatisticsEstimator() {}

  /** Returns the summary of all rows of {@code summaries}, with one run of bounds for each. */
  static ColumnSummary coverSummaries(DataType type, List<ColumnSummary> summaries) {
    long nullCount = 0;
    long maxDistinctCount = 0;
    long summedDistinctCount = 0;
    long byteCount = 0;
    List<ColumnBounds> bounds = new ArrayList<>(summaries.size());
    for (ColumnSummary summary : summaries) {
      nullCount += summary.nullCount();
      maxDistinctCount =
          Math.max(
              maxDistinctCount,
              summary.isAscending() ? summary.summedDistinctCount() : summary.maxDistinctCount());
      summedDistinctCount += summary.summedDistinctCount();
      byteCount += summary.byteCount();
      bounds.add(summary.bounds());
    }
    return new ColumnSummary(
        ColumnBounds.coverParts(type, bounds),
        nullCount,
        maxDistinctCount,
        summedDistinctCount,
        false,
        byteCount);
  }

  static ColumnStatistics estimateStatistics(
      DataType type, List<ColumnSummary> summaries, long rowCount) {
    ColumnSummary total = coverSummaries(type, summaries);
    ColumnBounds bounds = ColumnBounds.coverParts(type, List.of(total.bounds()));
    Value min = bounds.isKnown(0) ? bounds.getMins().getValue(0) : Values.NULL;
    Value max = bounds.isKnown(0) ? bounds.getMaxes().getValue(0) : Values.NULL;
    long nullCount = total.nullCount();
    long distinctCount = Math.min(estimateDistinctCount(total, rowCount), rowCount - nullCount);
    if (min instanceof Value.Int64(long low) && !type.isFloatingPoint()) {
      distinctCount = (long) Math.min((double) distinctCount, (double) max.toLong() - low + 1);
    }
    return new ColumnStatistics(
        min, max, (double) nullCount / Math.max(1, rowCount), Math.max(1, distinctCount));
  }

  private static long estimateDistinctCount(ColumnSummary total, long rowCount) {
    return total.summedDistinctCount() * SATURATION_ROWS_PER_VALUE > rowCount
        ? total.summedDistinctCount()
        : total.maxDistinctCount();
  }
}
