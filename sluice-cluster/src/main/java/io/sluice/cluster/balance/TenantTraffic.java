package io.sluice.cluster.balance;

import io.sluice.columnar.Value;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one coordinator's recent single-tenant queries have scanned. Thread-safe and
 * approximate.
 */
public final class TenantTraffic {
  /** The fixed cost of an attempt on a worker, in scanned rows. */
  public static final long ATTEMPT_COST_ROWS = 20_000;

  /** Bounds the memory. A busy tenant is among the first to be recorded after each decay. */
  private static final int MAX_TENANT_COUNT = 1 << 13;

  private static final int MAX_TENANT_BYTES = 128;

  /** Sums over a tenant's queries. */
  record Totals(long queryCount, long scannedRowCount, long estimatedRowCount) {
    double getWork() {
      return (double) (queryCount * ATTEMPT_COST_ROWS + scannedRowCount);
    }

    private Totals addTotals(Totals other) {
      return new Totals(
          queryCount + other.queryCount,
          scannedRowCount + other.scannedRowCount,
          estimatedRowCount + other.estimatedRowCount);
    }
  }

  private final Map<Value, Totals> totalsByTenant = new ConcurrentHashMap<>();
  private volatile boolean hasScannedRows;

  /** Records an attempt. {@code tenant} is null unless it reads one tenant. */
  public void recordAttempt(@Nullable Value tenant, long scannedRowCount, long estimatedRowCount) {
    if (scannedRowCount > 0 && !hasScannedRows) {
      hasScannedRows = true;
    }
    if (tenant != null
        && !(tenant instanceof Value.Bytes(byte[] bytes) && bytes.length > MAX_TENANT_BYTES)
        && (totalsByTenant.size() < MAX_TENANT_COUNT || totalsByTenant.containsKey(tenant))) {
      totalsByTenant.merge(
          tenant, new Totals(1, scannedRowCount, estimatedRowCount), Totals::addTotals);
    }
  }

  boolean hasScannedRows() {
    return hasScannedRows;
  }

  Map<Value, Totals> copyTotals() {
    return new HashMap<>(totalsByTenant);
  }

  /** Halves all sums, and makes room for new tenants by dropping the least busy. */
  void decayTotals() {
    totalsByTenant.replaceAll((_, totals) ->
        new Totals(
            totals.queryCount / 2, totals.scannedRowCount / 2, totals.estimatedRowCount / 2));
    copyTotals().entrySet().stream()
        .sorted(Comparator.comparingDouble(entry -> -entry.getValue().getWork()))
        .skip(MAX_TENANT_COUNT / 2)
        .forEach(entry -> totalsByTenant.remove(entry.getKey()));
  }
}
