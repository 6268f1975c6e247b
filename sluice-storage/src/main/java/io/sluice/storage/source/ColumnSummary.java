package io.sluice.storage.source;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Values;

/**
 * What is known of one column in all row groups of an index.
 *
 * @param bounds one run
 * @param nullCount a lower bound
 * @param maxDistinctCount the most distinct values that one row group is estimated to have
 * @param summedDistinctCount those estimates summed over the row groups
 * @param isAscending whether most row groups begin where the previous one ends
 * @param byteCount the uncompressed size in the files
 */
public record ColumnSummary(
    ColumnBounds bounds,
    long nullCount,
    long maxDistinctCount,
    long summedDistinctCount,
    boolean isAscending,
    long byteCount) {
  /** Describes a column that the table lacked when it had only these rows. */
  static ColumnSummary describeAbsentColumn(DataType type, int rowCount, boolean mayHaveValues) {
    ColumnBounds bounds = new ColumnBounds(type, 1);
    bounds.appendRun(
        mayHaveValues
            ? ChunkStatistics.UNKNOWN
            : ChunkStatistics.describeConstant(Values.NULL, rowCount),
        rowCount);
    return new ColumnSummary(bounds, mayHaveValues ? 0 : rowCount, 1, 1, false, 0);
  }

  ColumnSummary withoutBounds(DataType type) {
    ColumnBounds unknown = new ColumnBounds(type, 1);
    unknown.appendRun(ChunkStatistics.UNKNOWN, 1);
    return new ColumnSummary(
        unknown, nullCount, maxDistinctCount, summedDistinctCount, isAscending, byteCount);
  }

  ColumnSummary appendSummary(ColumnSummary next) {
    ColumnBounds runs = bounds.concatenateRuns(next.bounds);
    return new ColumnSummary(
        runs.mergeRuns(),
        nullCount + next.nullCount,
        Math.max(maxDistinctCount, next.maxDistinctCount),
        summedDistinctCount + next.summedDistinctCount,
        byteCount >= next.byteCount ? isAscending : next.isAscending,
        byteCount + next.byteCount);
  }
}
