package io.sluice.storage.catalog;

import io.sluice.columnar.Column;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.ColumnSummary;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.source.SourceSet;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.source.TenantBuckets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One table's schema and files at one moment. Immutable. */
public final class TableSnapshot {
  /** A longer list of tenants is scanned by bucket. */
  private static final int MAX_TENANT_SPLITS = 256;

  private final String name;
  private final TableLayout layout;
  private final int tenantColumnIndex;
  private final List<SourceSetSummary> sets;
  private final SourceSetTree tree;
  private final long rowCount;
  private final List<ColumnStatistics> statistics = new ArrayList<>();
  private final @Nullable QueryException failure;

  /**
   * Creates a snapshot. A table too small to cluster has a {@code tenantColumnIndex} although its
   * layout has none.
   *
   * @param failure the reason why the table cannot be scanned, such as a corrupt file
   */
  TableSnapshot(
      String name,
      TableLayout layout,
      int tenantColumnIndex,
      List<SourceSetSummary> sets,
      @Nullable QueryException failure) {
    this.name = name;
    this.layout = layout;
    this.tenantColumnIndex = tenantColumnIndex;
    this.sets = sets;
    this.tree = new SourceSetTree(layout, sets);
    this.failure = failure;
    this.rowCount = sets.stream().mapToLong(set -> set.getIndex().getRowCount()).sum();
    for (int index = 0; index < layout.columns().size(); index++) {
      int column = index;
      List<ColumnSummary> summaries =
          sets.stream().map(set -> set.getIndex().getSummary(column)).toList();
      statistics.add(ColumnStatistics.mergeSummaries(layout.getType(column), summaries, rowCount));
    }
  }

  public String getName() {
    return name;
  }

  public List<Column> getColumns() {
    return layout.columns();
  }

  /** Returns the position of the column that identifies the tenant, or -1. */
  public int getTenantColumnIndex() {
    return tenantColumnIndex;
  }

  /** Returns the position of the column by which each tenant's rows are sorted, or -1. */
  public int getTimeColumnIndex() {
    return layout.timeColumnIndex();
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the reason why the table cannot be scanned, or null. */
  public @Nullable QueryException getFailure() {
    return failure;
  }

  public ColumnStatistics getStatistics(int columnIndex) {
    return statistics.get(columnIndex);
  }

  /**
   * Returns splits that cover every row which satisfies all {@code constraints}: one for each
   * listed tenant, else one for each tenant bucket, or one for each source set of an unclustered
   * table.
   *
   * @throws QueryException if one of the table's files is unreadable
   */
  public List<Split> selectSplits(List<ColumnConstraint> constraints) {
    checkReadable();
    int[] columnIndexes = new int[constraints.size()];
    Int64Range timeRange = Int64Range.ALL;
    FlatVector tenants = null;
    for (int index = 0; index < columnIndexes.length; index++) {
      ColumnConstraint constraint = constraints.get(index);
      columnIndexes[index] = layout.getColumnIndex(constraint.getColumn());
      if (columnIndexes[index] == layout.timeColumnIndex()) {
        Int64Range range = Int64Range.fromConstraint(constraint);
        timeRange = range == null ? timeRange : timeRange.intersectRange(range);
      } else if (columnIndexes[index] == tenantColumnIndex
          && constraint.isEnumeration()
          && constraint.getOperands().getRowCount()
              <= (tenants == null ? MAX_TENANT_SPLITS : tenants.getRowCount())) {
        tenants = constraint.getOperands();
      }
    }
    List<SourceSetSummary> selected = tree.selectSets(constraints, columnIndexes);
    if (selected.isEmpty() || layout.tenantColumnIndex() < 0) {
      return splitBySourceSet(selected, tenants);
    }
    return tenants == null
        ? splitByBucket(selected, timeRange)
        : splitByTenant(selected, tenants, timeRange, constraints, columnIndexes);
  }

  List<SourceSetSummary> getSourceSets() {
    return sets;
  }

  boolean isReadable() {
    return failure == null;
  }

  void checkReadable() {
    if (failure != null) {
      throw new QueryException(failure.getSqlState(), failure.getMessage(), failure);
    }
  }

  /** A query for one tenant reads a small table on that tenant's worker. */
  private List<Split> splitBySourceSet(
      List<SourceSetSummary> selected, @Nullable FlatVector tenants) {
    List<Split> splits = new ArrayList<>(selected.size());
    for (SourceSetSummary set : selected) {
      long key = set.getSourceSet().id();
      long setRowCount = set.getIndex().getRowCount();
      if (tenants != null && tenants.getRowCount() == 1) {
        key = TenantBuckets.getPlacementKey(TenantBuckets.getBucket(tenants.getValue(0)));
        setRowCount /= getStatistics(tenantColumnIndex).distinctCount();
      }
      splits.add(new Split(List.of(set.getSourceSet()), null, Split.ALL_BUCKETS, setRowCount, key));
    }
    return splits;
  }

  /**
   * A tenant that another constraint excludes gets no split, so that the placement of a restricted
   * session's query reveals nothing about the tenants that it names.
   */
  private boolean isExcludedTenant(
      FlatVector tenants, int row, List<ColumnConstraint> constraints, int[] columnIndexes) {
    for (int index = 0; index < columnIndexes.length; index++) {
      if (columnIndexes[index] == tenantColumnIndex
          && !constraints.get(index).matchesRow(tenants, row)) {
        return true;
      }
    }
    return false;
  }

  private List<Split> splitByTenant(
      List<SourceSetSummary> selected,
      FlatVector tenants,
      Int64Range timeRange,
      List<ColumnConstraint> constraints,
      int[] columnIndexes) {
    List<Split> splits = new ArrayList<>(tenants.getRowCount());
    for (int row = 0; row < tenants.getRowCount(); row++) {
      if (isExcludedTenant(tenants, row, constraints, columnIndexes)) {
        continue;
      }
      List<SourceSet> tenantSets = new ArrayList<>(selected.size());
      double tenantRowCount = 0;
      for (SourceSetSummary set : selected) {
        double setRowCount = set.estimateTenantRows(tenants, row, timeRange);
        if (setRowCount >= 0) {
          tenantSets.add(set.getSourceSet());
          tenantRowCount += setRowCount;
        }
      }
      if (!tenantSets.isEmpty()) {
        Value tenant = tenants.getValue(row);
        int bucket = TenantBuckets.getBucket(tenant);
        long key = TenantBuckets.getPlacementKey(bucket);
        splits.add(new Split(tenantSets, tenant, bucket, Math.round(tenantRowCount), key));
      }
    }
    return splits;
  }

  private static List<Split> splitByBucket(List<SourceSetSummary> selected, Int64Range timeRange) {
    List<SourceSet> sourceSets = new ArrayList<>(selected.size());
    double[] rowCounts = new double[TenantBuckets.COUNT];
    for (SourceSetSummary set : selected) {
      sourceSets.add(set.getSourceSet());
      double fraction = set.estimateTimeFraction(timeRange);
      for (int bucket = 0; bucket < rowCounts.length; bucket++) {
        rowCounts[bucket] += fraction * set.getBucketRowCount(bucket);
      }
    }
    List<Split> splits = new ArrayList<>(rowCounts.length);
    for (int bucket = 0; bucket < rowCounts.length; bucket++) {
      long key = TenantBuckets.getPlacementKey(bucket);
      splits.add(new Split(sourceSets, null, bucket, Math.round(rowCounts[bucket]), key));
    }
    return splits;
  }
}
