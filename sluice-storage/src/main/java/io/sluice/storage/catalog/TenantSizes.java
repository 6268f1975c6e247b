package io.sluice.storage.catalog;

import io.sluice.columnar.Value;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TenantBuckets;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The estimated size in the cache of the tenants of a catalog, from a sample of its row groups.
 *
 * @param bytesByTenant the tenants that fill row groups of tables with a shard key
 * @param otherBytesByBucket all other rows of tables with tenants
 */
public record TenantSizes(
    Map<Value, Double> bytesByTenant, double[] otherBytesByBucket, long rowCount) {
  private static final int MAX_SAMPLED_ROW_GROUP_COUNT = 1 << 17;

  public static TenantSizes estimateSizes(CatalogSnapshot catalog) {
    List<TableSnapshot> tables =
        catalog.listTables().stream().filter(TableSnapshot::isClusteredByTenant).toList();
    TenantSizes sizes =
        new TenantSizes(
            new LinkedHashMap<>(),
            new double[TenantBuckets.COUNT],
            tables.stream().mapToLong(TableSnapshot::getRowCount).sum());
    long rowGroupCount =
        tables.stream()
            .flatMap(table -> table.streamManifests())
            .mapToLong(summary -> summary.getIndex().getRowGroupCount())
            .sum();
    int stride = (int) (rowGroupCount / MAX_SAMPLED_ROW_GROUP_COUNT) + 1;
    for (TableSnapshot table : tables) {
      sizes.addTable(table, stride, catalog.getShardKeyIndex(table.getName()) >= 0);
    }
    return sizes;
  }

  /** Returns the bytes of {@code tenant} that its queries' row estimates imply. */
  public static double estimateTenantBytes(CatalogSnapshot catalog, Value tenant) {
    return catalog.listTables().stream()
        .filter(table -> catalog.getShardKeyIndex(table.getName()) >= 0)
        .mapToDouble(table -> table.estimateTenantRows(tenant) * estimateRowBytes(table))
        .sum();
  }

  private void addTable(TableSnapshot table, int stride, boolean hasShardKey) {
    double sampledRowBytes = stride * estimateRowBytes(table);
    double unattributedBytes = 0;
    for (ManifestSummary summary : table.streamManifests().toList()) {
      RowGroupIndex index = summary.getIndex();
      for (int rowGroup = Math.floorMod(summary.getManifest().key(), stride);
          rowGroup < index.getRowGroupCount();
          rowGroup += stride) {
        double bytes = sampledRowBytes * index.getRowCount(rowGroup);
        List<Value> tenants = ManifestSummary.enumerateTenants(index.getTenantBounds(), rowGroup);
        if (tenants.isEmpty()) {
          unattributedBytes += bytes;
        } else if (tenants.size() == 1 && hasShardKey) {
          bytesByTenant.merge(tenants.getFirst(), bytes, Double::sum);
        } else {
          tenants.forEach(tenant ->
              otherBytesByBucket[TenantBuckets.getBucket(tenant)] += bytes / tenants.size());
        }
      }
    }
    for (int bucket = 0; bucket < TenantBuckets.COUNT; bucket++) {
      otherBytesByBucket[bucket] += unattributedBytes / TenantBuckets.COUNT;
    }
  }

  /** In a small manifest, page headers would dominate the size. */
  private static double estimateRowBytes(TableSnapshot table) {
    RowGroupIndex largest =
        table
            .streamManifests()
            .map(ManifestSummary::getIndex)
            .max(Comparator.comparingInt(RowGroupIndex::getRowCount))
            .orElseThrow();
    return (double)
        largest.estimateRowBytes(IntStream.range(0, table.getColumns().size()).toArray());
  }
}
