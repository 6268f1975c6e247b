package io.sluice.storage.source;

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
