package io.sluice.cluster.balance;

import io.sluice.columnar.Value;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.TenantSizes;
import io.sluice.storage.source.TenantBuckets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The weights of all rows of a catalog. Each of their two components adds up to the worker count.
 *
 * @param tenants those that are large enough to be known by name
 * @param otherTenants by bucket
 * @param isLoadMeasured if not, a tenant's traffic is assumed to be proportional to its size
 */
record Demand(
    Map<Value, Weight> tenants,
    List<Weight> otherTenants,
    double bytesPerWorker,
    double rowsPerWorker,
    boolean isLoadMeasured) {
  /** In fewer queries, the measured load of a worker is uncertain by over a tenth. */
  private static final long MIN_QUERY_COUNT = 10_000;

  private static final int ASSUMED_TENANTS_PER_BUCKET = 8;

  /**
   * Footers are taken to miss a tenant's size if its queries scan this many times their estimate.
   */
  private static final int MIN_UNDERESTIMATE_FACTOR = 4;

  private static final int MAX_CORRECTED_TENANT_COUNT = 128;

  static Demand estimateDemand(
      CatalogSnapshot catalog, Map<Value, TenantTraffic.Totals> traffic, int workerCount) {
    return weighTenants(
        correctSizes(TenantSizes.estimateSizes(catalog), catalog, traffic), traffic, workerCount);
  }

  static Demand weighTenants(
      TenantSizes sizes, Map<Value, TenantTraffic.Totals> traffic, int workerCount) {
    boolean isLoadMeasured =
        traffic.values().stream().mapToLong(TenantTraffic.Totals::queryCount).sum()
            >= MIN_QUERY_COUNT;
    Map<Value, Weight> tenants = new LinkedHashMap<>();
    sizes
        .bytesByTenant()
        .forEach((tenant, bytes) ->
            tenants.put(tenant, new Weight(bytes, isLoadMeasured ? 0 : bytes * bytes)));
    List<Weight> others = new ArrayList<>();
    for (double bytes : sizes.otherBytesByBucket()) {
      others.add(
          new Weight(bytes, isLoadMeasured ? 0 : bytes * bytes / ASSUMED_TENANTS_PER_BUCKET));
    }
    if (isLoadMeasured) {
      traffic.forEach((tenant, totals) -> {
        Weight work = new Weight(0, totals.getWork());
        if (tenants.computeIfPresent(tenant, (_, known) -> known.addWeight(work)) == null) {
          int bucket = TenantBuckets.getBucket(tenant);
          others.set(bucket, others.get(bucket).addWeight(work));
        }
      });
    }
    Weight mean =
        Stream.concat(tenants.values().stream(), others.stream())
            .reduce(new Weight(1, 1), Weight::addWeight)
            .divideBy(workerCount);
    UnaryOperator<Weight> normalizer =
        weight -> new Weight(weight.bytes() / mean.bytes(), weight.load() / mean.load());
    tenants.replaceAll((_, weight) -> normalizer.apply(weight));
    others.replaceAll(normalizer);
    return new Demand(
        tenants, others, mean.bytes(), (double) sizes.rowCount() / workerCount, isLoadMeasured);
  }

  /** In files that mix the tenants, only queries show which of them are large. */
  private static TenantSizes correctSizes(
      TenantSizes sizes, CatalogSnapshot catalog, Map<Value, TenantTraffic.Totals> traffic) {
    Map<Value, Double> bytesByTenant = new LinkedHashMap<>(sizes.bytesByTenant());
    traffic.entrySet().stream()
        .filter(entry -> computeUnderestimateFactor(entry.getValue()) >= MIN_UNDERESTIMATE_FACTOR)
        .sorted(Comparator.comparingDouble(entry -> -entry.getValue().getWork()))
        .limit(MAX_CORRECTED_TENANT_COUNT)
        .forEach(entry ->
            bytesByTenant.merge(
                entry.getKey(),
                computeUnderestimateFactor(entry.getValue())
                    * TenantSizes.estimateTenantBytes(catalog, entry.getKey()),
                Math::max));
    double movedBytes = sumBytes(bytesByTenant) - sumBytes(sizes.bytesByTenant());
    double remainingShare =
        Math.max(0.1, 1 - movedBytes / (1 + Arrays.stream(sizes.otherBytesByBucket()).sum()));
    return new TenantSizes(
        bytesByTenant,
        Arrays.stream(sizes.otherBytesByBucket()).map(bytes -> bytes * remainingShare).toArray(),
        sizes.rowCount());
  }

  private static double computeUnderestimateFactor(TenantTraffic.Totals totals) {
    return (double) totals.scannedRowCount()
        / (double) (totals.estimatedRowCount() + TenantTraffic.ATTEMPT_COST_ROWS);
  }

  private static double sumBytes(Map<Value, Double> bytesByTenant) {
    return bytesByTenant.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
