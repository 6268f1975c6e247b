package io.sluice.storage.catalog;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.storage.source.ColumnBounds;
import io.sluice.storage.source.ColumnSummary;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.source.TenantBuckets;
import java.util.List;
import java.util.stream.LongStream;

/** What a coordinator keeps of one manifest in order to prune it and to estimate row counts. */
final class ManifestSummary implements ManifestTree.Node {
  /** Integer tenant ranges up to this wide are enumerated to attribute rows to buckets. */
  private static final int MAX_ENUMERATED_TENANTS = 64;

  /** The assumed number of tenants in a row group whose statistics do not tell. */
  private static final int DEFAULT_TENANT_COUNT = 100;

  private final Manifest manifest;
  private final RowGroupIndex index;
  private final long ordinal;
  private final long maxTime;
  private final float[] bucketRowCounts;

  /** {@code ordinal} orders the manifests of equal times, and differs for all of a table's. */
  ManifestSummary(Manifest manifest, RowGroupIndex index, long ordinal) {
    int timeColumn = index.getLayout().timeColumnIndex();
    Value max =
        timeColumn < 0 ? Values.NULL : index.getSummary(timeColumn).bounds().getMaxes().getValue(0);
    this.maxTime = max.isNull() ? 0 : max.toLong();
    this.ordinal = ordinal;
    this.manifest = manifest;
    this.index = index.retainClusteringBounds();
    this.bucketRowCounts =
        index.getLayout().tenantColumnIndex() < 0 ? new float[0] : distributeRows(index);
  }

  Manifest getManifest() {
    return manifest;
  }

  RowGroupIndex getIndex() {
    return index;
  }

  /** Returns the bounds of a column in the whole manifest, as one run. */
  ColumnBounds getBounds(int columnIndex) {
    return index.getSummary(columnIndex).bounds();
  }

  /**
   * Returns the manifest's latest time, or 0 if it is unknown. Splits list manifests in this order.
   */
  long getMaxTime() {
    return maxTime;
  }

  long getOrdinal() {
    return ordinal;
  }

  @Override
  public ColumnSummary getSummary(int columnIndex) {
    return index.getSummary(columnIndex);
  }

  @Override
  public long getRowCount() {
    return index.getRowCount();
  }

  float getBucketRowCount(int bucket) {
    return bucketRowCounts[bucket];
  }

  /** Estimates the share of the manifest's rows whose time lies in {@code timeRange}. */
  double estimateTimeFraction(Int64Range timeRange) {
    int timeColumn = index.getLayout().timeColumnIndex();
    return timeColumn < 0 ? 1 : timeRange.estimateFraction(getBounds(timeColumn), 0);
  }

  /**
   * Estimates a tenant's rows in {@code timeRange}, or returns -1 if the manifest cannot hold any.
   */
  double estimateTenantRows(FlatVector tenants, int row, Int64Range timeRange) {
    TableLayout layout = index.getLayout();
    ColumnBounds manifestBounds = getBounds(layout.tenantColumnIndex());
    if (!manifestBounds.mayContain(0, tenants, row)) {
      return -1;
    } else if (!index.isClustered()) {
      return index.getRowCount()
          * estimateTimeFraction(timeRange)
          / estimateTenantCount(manifestBounds, 0);
    }
    double[] rowCount = {-1};
    index.findTenantRowGroups(
        tenants,
        row,
        rowGroup -> {
          double fraction =
              layout.timeColumnIndex() < 0
                  ? 1
                  : timeRange.estimateFraction(index.getBounds(layout.timeColumnIndex()), rowGroup);
          double tenantCount = estimateTenantCount(index.getTenantBounds(), rowGroup);
          rowCount[0] =
              Math.max(0, rowCount[0]) + index.getRowCount(rowGroup) * fraction / tenantCount;
        });
    return rowCount[0];
  }

  /** Returns the tenants that {@code rowGroup} may hold, or none if they are many or unknown. */
  static List<Value> enumerateTenants(ColumnBounds bounds, int rowGroup) {
    Value min = bounds.getMins().getValue(rowGroup);
    if (bounds.isConstant(rowGroup)) {
      return List.of(min);
    }
    double width = getIntegerWidth(bounds, rowGroup);
    return width > MAX_ENUMERATED_TENANTS
        ? List.of()
        : LongStream.range(0, (long) width)
            .mapToObj(offset -> Value.fromLong(min.toLong() + offset))
            .toList();
  }

  private double estimateTenantCount(ColumnBounds bounds, int run) {
    if (bounds.isConstant(run)) {
      return 1;
    }
    long knownCount = index.getSummary(index.getLayout().tenantColumnIndex()).maxDistinctCount();
    double width = getIntegerWidth(bounds, run);
    return Math.max(
        2, Math.min(width <= knownCount ? width : DEFAULT_TENANT_COUNT, (double) knownCount));
  }

  /** Returns the number of integers within the bounds of {@code run}, or infinity. */
  private static double getIntegerWidth(ColumnBounds bounds, int run) {
    return bounds.isKnown(run) && bounds.getMins() instanceof Int64Vector mins
        ? Math.abs((double) (((Int64Vector) bounds.getMaxes()).getLong(run) - mins.getLong(run)))
            + 1
        : Double.POSITIVE_INFINITY;
  }

  private static float[] distributeRows(RowGroupIndex index) {
    float[] rowCounts = new float[TenantBuckets.COUNT];
    ColumnBounds bounds = index.getTenantBounds();
    float unattributedCount = 0;
    for (int rowGroup = 0; rowGroup < index.getRowGroupCount(); rowGroup++) {
      float rowCount = index.getRowCount(rowGroup);
      List<Value> tenants = enumerateTenants(bounds, rowGroup);
      tenants.forEach(
          tenant -> rowCounts[TenantBuckets.getBucket(tenant)] += rowCount / tenants.size());
      unattributedCount += tenants.isEmpty() ? rowCount : 0;
    }
    for (int bucket = 0; bucket < rowCounts.length; bucket++) {
      rowCounts[bucket] += unattributedCount / rowCounts.length;
    }
    return rowCounts;
  }
}
