package io.sluice.storage.scan;

import io.sluice.columnar.Column;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.RowFilter;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.source.RowGroupIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The constraints of one scan, in the form in which segments evaluate them. Immutable. */
public final class ScanConditions {
  private final List<Column> columns;
  private final List<ColumnConstraint> constraints;

  /** By scan column, the intersection of all constraints that are integer ranges. */
  private final @Nullable Int64Range[] ranges;

  private final List<ColumnConstraint> otherConstraints = new ArrayList<>(0);

  /** Creates the conditions of a scan of {@code columns}, which include all constrained ones. */
  public ScanConditions(List<Column> columns, List<ColumnConstraint> constraints) {
    this.columns = columns;
    this.constraints = constraints;
    this.ranges = new Int64Range[columns.size()];
    for (ColumnConstraint constraint : constraints) {
      Int64Range range = Int64Range.fromConstraint(constraint);
      if (range == null) {
        otherConstraints.add(constraint);
      } else {
        int position = findPosition(constraint.getColumn());
        Int64Range known = ranges[position];
        ranges[position] = known == null ? range : known.intersectRange(range);
      }
    }
  }

  /**
   * Adds to {@code filters} what remains to be tested in the rows of {@code run}, cheapest first.
   */
  public void collectFilters(RowRun run, List<RowFilter> filters) {
    EncodedColumn[] encoded = run.getColumns();
    for (int position = 0; position < ranges.length; position++) {
      Int64Range range = ranges[position];
      if (range != null && !encoded[position].isSorted()) {
        addFilter(encoded[position].createFilter(range), filters);
      }
    }
    for (ColumnConstraint constraint : otherConstraints) {
      EncodedColumn column = encoded[findPosition(constraint.getColumn())];
      if (constraint.getComparison() != ScanPredicate.Comparison.IS_NOT_NULL
          || column.mayHaveNulls()) {
        addFilter(column.createFilter(constraint), filters);
      }
    }
    addFilter(Objects.requireNonNullElse(run.getRows().mask(), RowFilter.ALL), filters);
    ColumnConstraint tenant = run.getRows().tenantConstraint();
    if (tenant != null) {
      addFilter(encoded[findPosition(tenant.getColumn())].createFilter(tenant), filters);
    }
  }

  /**
   * Returns whether binary search in a sorted column at {@code position} enforces all its
   * inequalities, so that no row within a narrowed run depends on their operands.
   */
  public boolean narrowsAllInequalities(int position) {
    return otherConstraints.stream()
        .filter(constraint -> findPosition(constraint.getColumn()) == position)
        .noneMatch(constraint -> constraint.getComparison().isInequality());
  }

  /** Enforces the ranges on the sorted columns of {@code run} by binary search. */
  void narrowRun(RowRun run) {
    Interval rows = new Interval(run.startRow, run.endRow);
    for (int position = 0; position < ranges.length; position++) {
      if (ranges[position] instanceof Int64Range range) {
        rows = run.getColumns()[position].findRows(range, rows);
      }
    }
    run.startRow = rows.start();
    run.endRow = rows.end();
  }

  /** Returns the range to which the scan column at {@code position} is restricted, if any. */
  public @Nullable Int64Range findRange(int position) {
    return ranges[position];
  }

  /** Returns false only if the block bounds of {@code encoded} rule out all {@code rows}. */
  public boolean mayMatchBounds(EncodedColumn[] encoded, Interval rows) {
    for (int position = 0; position < ranges.length; position++) {
      if (ranges[position] instanceof Int64Range range
          && (encoded[position].getUpperBound(rows.start(), rows.end() - 1) < range.low()
              || encoded[position].getLowerBound(rows.start(), rows.end() - 1) > range.high())) {
        return false;
      }
    }
    return true;
  }

  boolean hasOnlyRange(int position) {
    return otherConstraints.stream()
        .noneMatch(constraint -> findPosition(constraint.getColumn()) == position);
  }

  /** Returns the constraints that list the values which they accept. */
  public List<ColumnConstraint> listEnumerations() {
    return constraints.stream().filter(ColumnConstraint::isEnumeration).toList();
  }

  public List<Column> getColumns() {
    return columns;
  }

  /** Returns false only if the statistics of all row groups together rule out every row. */
  boolean mayMatchFiles(RowGroupIndex index) {
    return constraints.stream()
        .allMatch(constraint ->
            constraint.mayMatchRun(
                index.getSummary(index.getLayout().getColumnIndex(constraint.getColumn())).bounds(),
                0));
  }

  /** Clears the row groups whose trusted or verified statistics rule out every row. */
  void pruneRowGroups(RowGroupIndex index, BitSet rowGroups) {
    constraints.forEach(constraint -> index.pruneRowGroups(constraint, rowGroups));
  }

  /** Returns the position of a column whose statistics rule out every row, or -1. */
  int findExcludingPosition(RowGroupIndex index, int rowGroup) {
    for (ColumnConstraint constraint : constraints) {
      if (index.claimsNoMatch(constraint, rowGroup)) {
        return findPosition(constraint.getColumn());
      }
    }
    return -1;
  }

  public int findPosition(Column column) {
    for (int position = 0; position < columns.size(); position++) {
      if (columns.get(position).name().equals(column.name())) {
        return position;
      }
    }
    throw new IllegalArgumentException("scan does not read column " + column.name());
  }

  private static void addFilter(RowFilter filter, List<RowFilter> filters) {
    if (filter != RowFilter.ALL) {
      filters.add(filter == RowFilter.NONE ? 0 : filters.size(), filter);
    }
  }
}
