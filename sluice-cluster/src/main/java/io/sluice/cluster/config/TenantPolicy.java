package io.sluice.cluster.config;

import java.util.Map;

/**
 * The shares and limits of tenants. All nodes of a cluster need the same policy. In the limits, the
 * key {@link #ANY_TENANT} applies to each tenant that has no entry of its own.
 *
 * @param weights each tenant's share of the CPU within a priority level; the default is 1
 * @param concurrencyLimits the queries that a tenant may run at once, over all coordinators
 * @param memoryLimits the bytes that a tenant's queries may hold together on each worker
 */
public record TenantPolicy(
    Map<String, Double> weights,
    Map<String, Long> concurrencyLimits,
    Map<String, Long> memoryLimits) {
  public static final String ANY_TENANT = "*";
  public static final TenantPolicy DEFAULT = new TenantPolicy(Map.of(), Map.of(), Map.of());

  public double getWeight(String tenant) {
    return weights.getOrDefault(tenant, 1.0);
  }

  /** Returns the concurrency limit of {@code tenant}, or {@link QueryLimits#NO_LIMIT}. */
  public long getConcurrencyLimit(String tenant) {
    return getLimit(concurrencyLimits, tenant);
  }

  /** Returns the memory limit of {@code tenant} in bytes, or {@link QueryLimits#NO_LIMIT}. */
  public long getMemoryLimit(String tenant) {
    return getLimit(memoryLimits, tenant);
  }

  private static long getLimit(Map<String, Long> limits, String tenant) {
    if (limits.isEmpty()) {
      return QueryLimits.NO_LIMIT;
    }
    return limits.getOrDefault(tenant, limits.getOrDefault(ANY_TENANT, QueryLimits.NO_LIMIT));
  }
}
