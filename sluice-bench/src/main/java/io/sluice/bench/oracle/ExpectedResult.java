package io.sluice.bench.oracle;

import io.sluice.bench.result.QueryResult;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB's result for one statement, and the rules for comparing another result with it.
 *
 * <p>Under ORDER BY, a result with an end marker comes from Sluice, which breaks ties by the
 * remaining output columns, so it must match row by row. Other engines may permute rows with equal
 * sort keys, and may choose any of the rows that tie at a LIMIT. Without ORDER BY all rows tie.
 */
public final class ExpectedResult {
  private final QueryResult expected;
  private final List<ValueComparison> comparisons;
  private final List<Integer> allColumns;
  private final Ordering ordering;
  private final long elapsedNanos;

  ExpectedResult(
      QueryResult expected,
      List<ValueComparison> comparisons,
      Ordering ordering,
      long elapsedNanos) {
    this.expected = expected;
    this.comparisons = comparisons;
    this.ordering = ordering;
    this.elapsedNanos = elapsedNanos;
    // Exact columns come first, so that rounding errors do not change the order of tied rows.
    this.allColumns =
        IntStream.range(0, comparisons.size())
            .boxed()
            .sorted(Comparator.comparing(comparisons::get))
            .toList();
  }

  /** Returns whether the statement has an ORDER BY clause. */
  public boolean isOrdered() {
    return !List.of().equals(ordering.keyColumns());
  }

  /** Returns DuckDB's time to execute the statement and fetch its rows. */
  public long getElapsedNanos() {
    return elapsedNanos;
  }

  /** Describes the first difference, or returns null if {@code actual} is a correct result. */
  public @Nullable String findDifference(QueryResult actual) {
    if (actual.rowCount() != expected.rowCount()
        || actual.columnCount() != expected.columnCount()) {
      return "expected row_count=%d column_count=%d, got row_count=%d column_count=%d"
          .formatted(
              expected.rowCount(), expected.columnCount(), actual.rowCount(), actual.columnCount());
    }
    List<Integer> keyColumns = ordering.keyColumns();
    boolean unordered = keyColumns != null && keyColumns.isEmpty();
    if (unordered
        ? actual.checksum() == expected.checksum()
        : actual.orderedDigest() == expected.orderedDigest()) {
      return null;
    }
    if (actual.encodedRows() == null || expected.encodedRows() == null) {
      return "hashes differ and the rows were not retained; compare them with bench verify";
    }
    if (keyColumns == null || (actual.hasEndMarker() && !unordered)) {
      return compareRows(expected.decodeRows(), actual.decodeRows(), allColumns, 0);
    }
    try {
      return compareTieGroups(expected.decodeRows(), actual.decodeRows(), keyColumns);
    } catch (NumberFormatException exception) {
      return "a numeric column contains other text: " + exception.getMessage();
    }
  }

  private @Nullable String compareTieGroups(
      List<@Nullable String[]> expectedRows,
      List<@Nullable String[]> actualRows,
      List<Integer> keyColumns) {
    String difference = null;
    int start = 0;
    while (difference == null && start < expectedRows.size()) {
      int end = start + 1;
      while (end < expectedRows.size()
          && matchColumns(expectedRows.get(start), expectedRows.get(end), keyColumns)) {
        end++;
      }
      List<@Nullable String[]> expectedGroup = expectedRows.subList(start, end);
      List<@Nullable String[]> actualGroup = actualRows.subList(start, end);
      expectedGroup.sort(this::orderRows);
      actualGroup.sort(this::orderRows);
      boolean mayBeTruncated = end == expectedRows.size() && ordering.rowLimit() == end;
      difference =
          compareRows(expectedGroup, actualGroup, mayBeTruncated ? keyColumns : allColumns, start);
      start = end;
    }
    return difference;
  }

  private @Nullable String compareRows(
      List<@Nullable String[]> expectedRows,
      List<@Nullable String[]> actualRows,
      List<Integer> columns,
      int firstRowIndex) {
    for (int index = 0; index < expectedRows.size(); index++) {
      if (!matchColumns(expectedRows.get(index), actualRows.get(index), columns)) {
        return "row %d: expected %s, got %s"
            .formatted(
                firstRowIndex + index,
                Arrays.toString(expectedRows.get(index)),
                Arrays.toString(actualRows.get(index)));
      }
    }
    return null;
  }

  private boolean matchColumns(
      @Nullable String[] left, @Nullable String[] right, List<Integer> columns) {
    for (int column : columns) {
      if (!comparisons.get(column).matchValues(left[column], right[column])) {
        return false;
      }
    }
    return true;
  }

  private int orderRows(@Nullable String[] left, @Nullable String[] right) {
    for (int column : allColumns) {
      int order = comparisons.get(column).compareValues(left[column], right[column]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
