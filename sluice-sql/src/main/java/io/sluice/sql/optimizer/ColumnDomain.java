package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import org.jspecify.annotations.Nullable;

/**
 * The values that a column takes before any filter.
 *
 * @param distinctCount an estimate that errs on the high side
 * @param minimum the least value as a number, or NaN if it is unknown or not numeric
 */
record ColumnDomain(double distinctCount, double minimum, double maximum, double nullFraction) {
  static final ColumnDomain UNKNOWN =
      new ColumnDomain(Double.POSITIVE_INFINITY, Double.NaN, Double.NaN, 0.05);

  static ColumnDomain createWithCount(double distinctCount) {
    return new ColumnDomain(distinctCount, Double.NaN, Double.NaN, UNKNOWN.nullFraction);
  }

  /** Returns {@code value} on a scale that is linear for its type, or NaN if there is none. */
  static double convertToNumber(DataType type, @Nullable Value value) {
    if (value instanceof Value.Int64(long word)) {
      return type.isFloatingPoint() ? value.toDouble() : (double) word;
    }
    return Double.NaN;
  }

  ColumnDomain limitDistinctCount(double limit) {
    return new ColumnDomain(Math.min(distinctCount, limit), minimum, maximum, nullFraction);
  }

  /** Returns the share of values below {@code number}, assuming a uniform spread, or NaN. */
  double getShareBelow(double number) {
    double share = (number - minimum) / (maximum - minimum);
    return Double.isNaN(share) ? share : Math.clamp(share, 0, 1);
  }
}
