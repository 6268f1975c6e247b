package io.sluice.bench.fuzz;

import io.sluice.bench.result.QueryResult;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A generated query.
 *
 * @param types the types of the leading columns; any others are compared as text
 * @param ordered whether the query orders by all its exact columns
 * @param timeZone the session's zone
 */
record FuzzQuery(
    String sql, List<ValueType> types, boolean ordered, Reference reference, String timeZone) {
  /** The engines that define the rows of a query. */
  enum Reference {
    DUCKDB_OR_POSTGRES,
    POSTGRES,
    /** PostgreSQL also defines whether the query fails, since it evaluates every expression. */
    POSTGRES_WITH_ERRORS,
    /** The rows depend on how ties are broken, so only the target's plans must agree. */
    NONE
  }

  /** These enclose SQL that only PostgreSQL gets. For the other engines it is a comment. */
  static final String POSTGRES_START = "/*postgres ";

  static final String POSTGRES_END = " postgres*/";

  private static final double TOLERANCE = 1e-9;

  String buildPostgresSql() {
    return sql.replace(POSTGRES_START, "")
        .replace(POSTGRES_END, "")
        .replace("approx_count_distinct(", "count(DISTINCT ");
  }

  /** Describes the first difference between two results, or returns null if they agree. */
  @Nullable String findDifference(QueryResult expected, QueryResult actual) {
    if (expected.rowCount() != actual.rowCount()) {
      return "expected row_count=%d, but got %d".formatted(expected.rowCount(), actual.rowCount());
    }
    if (ordered
        ? expected.orderedDigest() == actual.orderedDigest()
        : expected.checksum() == actual.checksum()) {
      return null;
    }
    List<@Nullable String[]> expectedRows = expected.decodeRows();
    List<@Nullable String[]> actualRows = actual.decodeRows();
    for (int row = 0; ordered && row < expectedRows.size(); row++) {
      if (compareRows(expectedRows.get(row), actualRows.get(row), false) != 0) {
        return describeRows(row, expectedRows, actualRows);
      }
    }
    Comparator<@Nullable String[]> exactOrder = (left, right) -> compareRows(left, right, false);
    Comparator<@Nullable String[]> order =
        exactOrder.thenComparing((left, right) -> compareRows(left, right, true));
    expectedRows.sort(order);
    actualRows.sort(order);
    for (int row = 0; row < expectedRows.size(); row++) {
      if (!matchRows(expectedRows.get(row), actualRows.get(row))) {
        return describeRows(row, expectedRows, actualRows);
      }
    }
    return null;
  }

  private ValueType getType(int column) {
    return column < types.size() ? types.get(column) : ValueType.TEXT;
  }

  private boolean matchRows(@Nullable String[] expected, @Nullable String[] actual) {
    for (int column = 0; column < expected.length; column++) {
      String left = expected[column];
      String right = actual[column];
      if (compareValues(getType(column), left, right) != 0
          && (getType(column) != ValueType.APPROX
              || left == null
              || right == null
              || Math.abs(Double.parseDouble(left) - Double.parseDouble(right))
                  > TOLERANCE * Math.max(1, Math.abs(Double.parseDouble(left))))) {
        return false;
      }
    }
    return true;
  }

  /** Compares either the exact or the approximate columns. */
  private int compareRows(@Nullable String[] left, @Nullable String[] right, boolean approximate) {
    int order = 0;
    for (int column = 0; column < left.length && order == 0; column++) {
      if ((getType(column) == ValueType.APPROX) == approximate) {
        order = compareValues(getType(column), left[column], right[column]);
      }
    }
    return order;
  }

  private static int compareValues(ValueType type, @Nullable String left, @Nullable String right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    }
    return type.isNumeric() && !left.equals(right)
        ? new BigDecimal(left).compareTo(new BigDecimal(right))
        : left.compareTo(right);
  }

  private static String describeRows(
      int row, List<@Nullable String[]> expected, List<@Nullable String[]> actual) {
    return "row %d: expected %s, but got %s"
        .formatted(row, Arrays.toString(expected.get(row)), Arrays.toString(actual.get(row)));
  }
}
