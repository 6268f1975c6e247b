package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.AccessScope;
import io.sluice.cluster.api.NodeMonitor.Metric;
import io.sluice.cluster.api.TenantSnapshot;
import io.sluice.runtime.io.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The counters of each tenant. Queries can name any tenant, so their number is bounded: at the
 * limit idle tenants are removed, and further ones share one entry. Thread-safe.
 */
final class TenantRegistry {
  private static final String OTHER_TENANTS = "(other)";
  private static final int MAX_NAME_LENGTH = 256;
  private static final long EVICTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int maxTenantCount;
  private final Clock clock;
  private final Map<String, TenantCounters> tenants = new ConcurrentHashMap<>();
  private volatile long nextEvictionNanos;

  TenantRegistry(int maxTenantCount, Clock clock) {
    this.maxTenantCount = maxTenantCount;
    this.clock = clock;
    this.nextEvictionNanos = clock.getNanos();
  }

  /** Counts an active query of {@code tenant}, and returns the counters for its usage. */
  TenantCounters startQuery(String tenant) {
    TenantCounters counters = tenants.get(tenant);
    if (counters == null) {
      counters = addTenant(tenant);
    }
    counters.recordStart();
    return counters;
  }

  /** Returns the tenants with recent queries that {@code requester} may see. */
  List<TenantSnapshot> listTenants(AccessScope requester) {
    long nowNanos = clock.getNanos();
    String tenant = requester.tenant();
    Stream<TenantCounters> visible =
        tenant == null
            ? tenants.values().stream()
            : Stream.ofNullable(tenant.equals(OTHER_TENANTS) ? null : tenants.get(tenant));
    return visible
        .filter(counters -> !counters.isIdle(nowNanos))
        .map(counters -> counters.takeSnapshot(nowNanos))
        .toList();
  }

  List<Metric> collectMetrics() {
    long nowNanos = clock.getNanos();
    return Arrays.stream(TenantCounters.Counter.values())
        .flatMap(counter ->
            tenants.values().stream().map(counters -> counters.createMetric(counter, nowNanos)))
        .toList();
  }

  private TenantCounters addTenant(String tenant) {
    long nowNanos = clock.getNanos();
    if (tenants.size() >= maxTenantCount && nowNanos - nextEvictionNanos >= 0) {
      nextEvictionNanos = nowNanos + EVICTION_INTERVAL_NANOS;
      tenants.values().removeIf(counters -> counters.isIdle(nowNanos));
    }
    boolean isTracked = tenants.size() < maxTenantCount && tenant.length() <= MAX_NAME_LENGTH;
    return tenants.computeIfAbsent(
        isTracked ? tenant : OTHER_TENANTS, name -> new TenantCounters(name, nowNanos));
  }
}
