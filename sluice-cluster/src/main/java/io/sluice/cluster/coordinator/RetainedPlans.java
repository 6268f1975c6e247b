package io.sluice.cluster.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.placement.CachedQuery;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Reserves the plans of a coordinator's unfinished queries, which keep them after the plan cache
 * has evicted them. A shared plan counts once, toward the tenant of its first query. Thread-safe.
 */
final class RetainedPlans {
  /** This part of a tenant's limit is not reserved, so small plans run beside a full catalog. */
  private static final int UNRESERVED_DIVISOR = 16;

  /**
   * Beyond the total limit, a tenant may hold this fraction of what remains of twice its own limit.
   * Other tenants' idle cursors therefore leave room for its small plans.
   */
  private static final int MARGIN_DIVISOR = 32;

  private static final class Entry {
    final CachedQuery plan;
    final String tenant;
    final long bytes;
    int queryCount;

    Entry(CachedQuery plan, String tenant, long bytes) {
      this.plan = plan;
      this.tenant = tenant;
      this.bytes = bytes;
    }
  }

  private final long tenantLimitBytes;
  private final long totalLimitBytes;
  private final QueueMemory memory;

  @GuardedBy("this")
  private final IdentityHashMap<CachedQuery, Entry> entriesByPlan = new IdentityHashMap<>();

  @GuardedBy("this")
  private final Map<Long, Entry> entriesByQueryId = new HashMap<>();

  @GuardedBy("this")
  private final Map<String, Long> bytesByTenant = new HashMap<>();

  @GuardedBy("this")
  private long totalBytes;

  /** Creates limits of {@code tenantLimitBytes} for each tenant, and half as much again for all. */
  RetainedPlans(MemoryPool pool, long tenantLimitBytes) {
    this.tenantLimitBytes = tenantLimitBytes;
    this.totalLimitBytes = tenantLimitBytes * 3 / 2;
    this.memory = new QueueMemory(pool, tenantLimitBytes);
  }

  /** Makes {@code plan} that of the query, in place of any other, or throws a retryable error. */
  synchronized void retainPlan(long queryId, String tenant, CachedQuery plan, long planBytes) {
    releasePlan(queryId);
    Entry entry = entriesByPlan.get(plan);
    if (entry == null) {
      chargeBytes(tenant, planBytes);
      entry = new Entry(plan, tenant, planBytes);
      entriesByPlan.put(plan, entry);
    }
    entry.queryCount++;
    entriesByQueryId.put(queryId, entry);
  }

  synchronized void releasePlan(long queryId) {
    if (entriesByQueryId.remove(queryId) instanceof Entry entry && --entry.queryCount == 0) {
      entriesByPlan.remove(entry.plan);
      bytesByTenant.computeIfPresent(
          entry.tenant, (_, bytes) -> bytes == entry.bytes ? null : bytes - entry.bytes);
      totalBytes -= entry.bytes;
      tryReserveBytes(totalBytes);
    }
  }

  @GuardedBy("this")
  private void chargeBytes(String tenant, long planBytes) {
    long tenantBytes = bytesByTenant.getOrDefault(tenant, 0L);
    if (tenantBytes > 0 && tenantBytes + planBytes > tenantLimitBytes) {
      throw createLimitError("tenant " + tenant, tenantLimitBytes, planBytes);
    } else if (totalBytes > 0
        && totalBytes + planBytes > totalLimitBytes
        && tenantBytes + planBytes > (2 * tenantLimitBytes - totalBytes) / MARGIN_DIVISOR) {
      throw createLimitError("the coordinator", totalLimitBytes, planBytes);
    } else if (!tryReserveBytes(totalBytes + planBytes) && totalBytes > 0) {
      throw new QueryException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the memory pool cannot provide plan_bytes=%d beside the plans of unfinished queries"
              .formatted(planBytes));
    }
    bytesByTenant.put(tenant, tenantBytes + planBytes);
    totalBytes += planBytes;
  }

  private boolean tryReserveBytes(long bytes) {
    return memory.tryCoverBytes(Math.max(0, bytes - tenantLimitBytes / UNRESERVED_DIVISOR));
  }

  private static QueryException createLimitError(String owner, long limitBytes, long planBytes) {
    return new QueryException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the plans of the unfinished queries of %s exceed limit_bytes=%d: plan_bytes=%d"
            .formatted(owner, limitBytes, planBytes));
  }
}
