package io.sluice.plan.catalog;

import io.sluice.columnar.Value;

/**
 * Estimates for one column of a table, from Parquet footers.
 *
 * @param min a lower bound of the non-NULL values, or NULL if unknown
 * @param max an upper bound likewise
 * @param distinctCount at least 1
 */
public record ColumnStatistics(Value min, Value max, double nullFraction, long distinctCount) {}
