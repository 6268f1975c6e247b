package io.sluice.storage.source;

/**
 * What is known of one column in a whole source set.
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
    long byteCount) {}
