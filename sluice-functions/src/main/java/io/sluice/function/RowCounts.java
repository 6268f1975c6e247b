package io.sluice.function;

import io.sluice.columnar.Value;
import io.sluice.function.kernel.Registry;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/** The values of OFFSET and LIMIT clauses, as functions for those that a subquery computes. */
public final class RowCounts {
  /** Exceeds every row count, and the sum of two does not overflow. */
  private static final long MAX_ROW_COUNT = Long.MAX_VALUE / 2;

  private RowCounts() {}

  /** Returns the number of rows that {@code OFFSET count} skips, or throws 2201X. */
  public static long checkOffset(Value count) {
    return checkCount(count, 0, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);
  }

  /** Returns the number of rows that {@code LIMIT count} keeps, or throws 2201W. */
  public static long checkLimit(Value count) {
    return checkCount(count, Long.MAX_VALUE, "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
  }

  static void registerFunctions(Registry registry) {
    registry.addNonStrictFunction(
        "check.offset(int8) int8",
        row -> row.returnLong(Math.min(checkOffset(row.getValue(0)), MAX_ROW_COUNT)));
    registry.addNonStrictFunction(
        "check.limit(int8) int8",
        row -> row.returnLong(Math.min(checkLimit(row.getValue(0)), MAX_ROW_COUNT)));
  }

  private static long checkCount(
      Value count, long defaultCount, String clause, SqlState negativeState) {
    if (count.isNull()) {
      return defaultCount;
    }
    if (count.toLong() < 0) {
      throw new QueryException(
          negativeState, "%s must not be negative: row_count=%d".formatted(clause, count.toLong()));
    }
    return count.toLong();
  }
}
