package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Column;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.plan.catalog.ColumnStatistics;
import io.sluice.plan.catalog.TableMetadata;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.iceberg.UnreadableCommitException;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.source.TenantBuckets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table's schema and files at one moment. Immutable. */
public final class TableSnapshot implements TableMetadata {
  /** A longer list of tenants is scanned by bucket. */
  private static final int MAX_TENANT_SPLITS = 256;

  /** The parts of a manifest that a scan reads from their files. */
  private record Selection(ManifestSummary summary, Manifest manifest) {
    double computeRowShare() {
      return manifest == summary.getManifest()
          ? 1
          : (double) manifest.countRows() / summary.getIndex().getRowCount();
    }
  }

  private final String name;
  private final long locationId;
  private final TableLayout layout;
  private final int tenantColumnIndex;
  private final ManifestTree tree;
  private final ManifestTree upcomingTree;
  private final TimeColumnSelector timeColumn;
  private final long schemaHash;
  private final List<ColumnStatistics> statistics = new ArrayList<>();
  private final @Nullable QueryException failure;

  /**
   * Creates a snapshot. A table too small to cluster has a {@code tenantColumnIndex} although its
   * layout has none.
   *
   * @param upcomingTree of files that no scan reads yet, but that workers should load
   * @param failure the reason why the table cannot be scanned, such as a corrupt file
   */
  TableSnapshot(
      String name,
      long locationId,
      TableLayout layout,
      int tenantColumnIndex,
      ManifestTree tree,
      ManifestTree upcomingTree,
      TimeColumnSelector timeColumn,
      @Nullable QueryException failure) {
    this.timeColumn = timeColumn;
    this.name = name;
    this.locationId = locationId;
    this.layout = layout;
    this.tenantColumnIndex = tenantColumnIndex;
    this.tree = tree;
    this.upcomingTree = upcomingTree;
    this.failure = failure;
    this.schemaHash = VectorHasher.hashValue(Value.fromText(name + layout.columns()));
    for (int index = 0; index < layout.columns().size(); index++) {
      statistics.add(tree.estimateStatistics(index));
    }
  }

  /**
   * Returns how this snapshot's parts differ from those of {@code previous}: all are added if that
   * is null. Any two snapshots can be compared. For two of one table and schema, the time is in
   * proportion to the manifests that differ.
   */
  public PartChanges findChangesSince(@Nullable TableSnapshot previous) {
    return PartChanges.compareParts(
        ManifestTree.compareTrees(
            previous == null ? List.of() : List.of(previous.tree), List.of(tree)));
  }

  /** Compares all manifests of two snapshots, including those of upcoming files. */
  static ManifestTree.Difference compareManifests(
      @Nullable TableSnapshot previous, @Nullable TableSnapshot next) {
    return ManifestTree.compareTrees(
        previous == null ? List.of() : previous.listTrees(),
        next == null ? List.of() : next.listTrees());
  }

  private List<ManifestTree> listTrees() {
    return List.of(tree, upcomingTree);
  }

  /** See {@link TableDefinition#getLocationId}. An unreadable table has one too. */
  public long getLocationId() {
    return locationId;
  }

  /** Returns a hash of the name and the columns. */
  long getSchemaHash() {
    return schemaHash;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public List<Column> getColumns() {
    return layout.columns();
  }

  @Override
  public int getTenantColumnIndex() {
    return tenantColumnIndex;
  }

  /** Returns the position of the column by which each tenant's rows are sorted, or -1. */
  public int getTimeColumnIndex() {
    return layout.timeColumnIndex();
  }

  /** Returns whether the table has files, and its definition has {@code tableId}. */
  public boolean hasDefinition(long tableId) {
    return tree.findNewestManifest() != null && getDefinition().getId() == tableId;
  }

  /** Returns the definition of a table that has files. */
  public TableDefinition getDefinition() {
    return requireNonNull(tree.findNewestManifest()).getManifest().table();
  }

  @Override
  public long getRowCount() {
    return tree.getRowCount();
  }

  /** Returns the reason why the table cannot be scanned, or null. */
  public @Nullable QueryException getFailure() {
    return failure;
  }

  @Override
  public ColumnStatistics getStatistics(int columnIndex) {
    return statistics.get(columnIndex);
  }

  /**
   * Returns splits that cover every row which satisfies all {@code constraints}: one for each
   * listed tenant, else one for each tenant bucket, or one for each manifest of an unclustered
   * table.
   *
   * @throws QueryException if one of the table's files is unreadable
   */
  public List<Split> selectSplits(List<ColumnConstraint> constraints) {
    return selectSplits(analyzeConstraints(constraints), tree, ManifestSummary::getManifest);
  }

  ManifestTree getTree() {
    return tree;
  }

  /** Throws if one of the table's files is unreadable. */
  ScanBounds analyzeConstraints(List<ColumnConstraint> constraints) {
    checkReadable();
    int[] columnIndexes = new int[constraints.size()];
    Int64Range timeRange = Int64Range.ALL;
    FlatVector tenants = null;
    for (int index = 0; index < columnIndexes.length; index++) {
      ColumnConstraint constraint = constraints.get(index);
      columnIndexes[index] = layout.getColumnIndex(constraint.getColumn().findBaseColumn());
      if (constraint.getOperands().getRowCount() == 1) {
        timeColumn.recordRestriction(constraint.getColumn());
      }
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
    return new ScanBounds(constraints, columnIndexes, timeRange, tenants);
  }

  /** Returns the splits of the parts that {@code partSelector} takes from {@code manifests}. */
  List<Split> selectSplits(
      ScanBounds bounds, ManifestTree manifests, Function<ManifestSummary, Manifest> partSelector) {
    List<Selection> selected = new ArrayList<>();
    for (ManifestSummary summary :
        manifests.selectManifests(bounds.constraints(), bounds.columnIndexes())) {
      selected.add(new Selection(summary, partSelector.apply(summary)));
    }
    if (selected.isEmpty() || layout.tenantColumnIndex() < 0) {
      return splitByManifest(selected, bounds);
    }
    return bounds.tenants() instanceof FlatVector tenants
        ? splitByTenant(selected, tenants, bounds)
        : splitByBucket(selected, bounds.timeRange());
  }

  /** Estimates the rows of {@code tenant}, which may have another table's type of tenant. */
  double estimateTenantRows(Value tenant) {
    FlatVector tenants = layout.getType(tenantColumnIndex).createVector();
    if (getStatistics(tenantColumnIndex).min().getClass() != tenant.getClass()) {
      return 0;
    }
    tenants.appendValue(tenant);
    return tree.streamManifests()
        .mapToDouble(summary -> Math.max(0, summary.estimateTenantRows(tenants, 0, Int64Range.ALL)))
        .sum();
  }

  boolean isClusteredByTenant() {
    return layout.tenantColumnIndex() >= 0 && tree.findNewestManifest() != null;
  }

  /** Returns the manifests in the order of their times, including those of upcoming files. */
  public List<Manifest> listManifests() {
    List<Manifest> newestFirst = new ArrayList<>();
    iterateNewestManifests().forEach(summary -> newestFirst.add(summary.getManifest()));
    return newestFirst.reversed();
  }

  /** Returns all manifests, including those of upcoming files, in no particular order. */
  Stream<ManifestSummary> streamManifests() {
    return Stream.concat(tree.streamManifests(), upcomingTree.streamManifests());
  }

  /** Returns the same from the newest on. */
  Iterable<ManifestSummary> iterateNewestManifests() {
    return () -> ManifestTree.iterateNewestFirst(listTrees());
  }

  /**
   * Returns whether the table is unreadable because of an outage of its store. Workers keep its
   * data meanwhile, but not if it is refused or its commit stays unreadable.
   */
  public boolean mayRecover() {
    return failure != null
        && !UnreadableCommitException.isPersistentCauseOf(failure)
        && (failure.getSqlState().isRetryable() || failure.getSqlState() == SqlState.IO_ERROR);
  }

  boolean isReadable() {
    return failure == null;
  }

  void checkReadable() {
    if (failure != null) {
      throw new QueryException(failure.getSqlState(), failure.getMessage(), failure);
    }
  }

  private List<Split> splitByManifest(List<Selection> selected, ScanBounds bounds) {
    List<Split> splits = new ArrayList<>(selected.size());
    for (Selection each : selected) {
      long rowCount = Math.round(each.computeRowShare() * each.summary().getIndex().getRowCount());
      splits.add(
          createUnclusteredSplit(
              List.of(each.manifest()), bounds, rowCount, each.manifest().key(), null));
    }
    return splits;
  }

  /** A query for one tenant reads a small table on that tenant's worker. */
  Split createUnclusteredSplit(
      List<Manifest> manifests,
      ScanBounds bounds,
      long rowCount,
      long placementKey,
      Split.@Nullable Indexed indexed) {
    if (bounds.tenants() instanceof FlatVector tenants && tenants.getRowCount() == 1) {
      return new Split(
          manifests,
          null,
          Split.ALL_BUCKETS,
          (long) ((double) rowCount / getStatistics(tenantColumnIndex).distinctCount()),
          TenantBuckets.getPlacementKey(TenantBuckets.getBucket(tenants.getValue(0))),
          indexed);
    }
    return new Split(manifests, null, Split.ALL_BUCKETS, rowCount, placementKey, indexed);
  }

  /**
   * A tenant that another constraint excludes gets no split, so that the placement of a restricted
   * session's query reveals nothing about the tenants that it names.
   */
  boolean isExcludedTenant(FlatVector tenants, int row, ScanBounds bounds) {
    int[] columnIndexes = bounds.columnIndexes();
    for (int index = 0; index < columnIndexes.length; index++) {
      if (columnIndexes[index] == tenantColumnIndex
          && !bounds.constraints().get(index).matchesRow(tenants, row)) {
        return true;
      }
    }
    return false;
  }

  private List<Split> splitByTenant(
      List<Selection> selected, FlatVector tenants, ScanBounds bounds) {
    List<Split> splits = new ArrayList<>(tenants.getRowCount());
    for (int row = 0; row < tenants.getRowCount(); row++) {
      if (isExcludedTenant(tenants, row, bounds)) {
        continue;
      }
      List<Manifest> tenantManifests = new ArrayList<>(selected.size());
      double tenantRowCount = 0;
      for (Selection each : selected) {
        double manifestRowCount =
            each.summary().estimateTenantRows(tenants, row, bounds.timeRange());
        if (manifestRowCount >= 0) {
          tenantManifests.add(each.manifest());
          tenantRowCount += each.computeRowShare() * manifestRowCount;
        }
      }
      if (!tenantManifests.isEmpty()) {
        Value tenant = tenants.getValue(row);
        int bucket = TenantBuckets.getBucket(tenant);
        long key = TenantBuckets.getPlacementKey(bucket);
        splits.add(new Split(tenantManifests, tenant, bucket, Math.round(tenantRowCount), key));
      }
    }
    return splits;
  }

  private static List<Split> splitByBucket(List<Selection> selected, Int64Range timeRange) {
    List<Manifest> manifests = new ArrayList<>(selected.size());
    double[] rowCounts = new double[TenantBuckets.COUNT];
    for (Selection each : selected) {
      ManifestSummary summary = each.summary();
      manifests.add(each.manifest());
      double fraction = each.computeRowShare() * summary.estimateTimeFraction(timeRange);
      for (int bucket = 0; bucket < rowCounts.length; bucket++) {
        rowCounts[bucket] += fraction * summary.getBucketRowCount(bucket);
      }
    }
    List<Split> splits = new ArrayList<>(rowCounts.length);
    for (int bucket = 0; bucket < rowCounts.length; bucket++) {
      long key = TenantBuckets.getPlacementKey(bucket);
      splits.add(new Split(manifests, null, bucket, Math.round(rowCounts[bucket]), key));
    }
    return splits;
  }
}
