package io.sluice.storage.catalog;

import io.sluice.columnar.Value;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.source.TenantBuckets;
import java.util.Arrays;
import java.util.Map;

/** The share of a table's rows that each tenant and bucket has, by its log. Immutable. */
final class TenantEstimates {
  private final Map<Value, Long> countsByTenant;
  private final double rowCount;
  private final double otherRowCount;
  private final double[] bucketRowCounts = new double[TenantBuckets.COUNT];

  TenantEstimates(TableManifest log) {
    this.countsByTenant = log.tenantRowCounts().countsByTenant();
    long knownRowCount = countsByTenant.values().stream().mapToLong(Long::longValue).sum();
    this.rowCount = (double) Math.max(1, Math.max(knownRowCount, log.rowIdLimit()));
    this.otherRowCount = rowCount - (double) knownRowCount;

    Arrays.fill(bucketRowCounts, otherRowCount / TenantBuckets.COUNT);
    countsByTenant.forEach(
        (tenant, count) -> bucketRowCounts[TenantBuckets.getBucket(tenant)] += (double) count);
  }

  /** {@code tenantCount} estimates the table's distinct tenants. */
  double estimateTenantShare(Value tenant, double tenantCount) {
    double otherTenantCount = Math.max(TenantBuckets.COUNT, tenantCount - countsByTenant.size());
    return (countsByTenant.get(tenant) instanceof Long count
            ? (double) count
            : otherRowCount / otherTenantCount)
        / rowCount;
  }

  double estimateBucketShare(int bucket) {
    return bucketRowCounts[bucket] / rowCount;
  }
}
