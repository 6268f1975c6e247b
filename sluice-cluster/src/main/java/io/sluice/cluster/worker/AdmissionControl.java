package io.sluice.cluster.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.NodeSettings;
import io.sluice.cluster.config.QueryLimits;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.protocol.ResourceDemand;
import io.sluice.runtime.memory.MemoryQuota;

/** Creates the claims of all coordinators on one worker's memory and tenant slots. Thread-safe. */
final class AdmissionControl {
  /** The minimums of a tenant's attempts leave most of its memory limit for their growth. */
  private static final int TENANT_LIMIT_DIVISOR = 4;

  private final NodeRuntime runtime;
  private final long queryLimitBytes;
  private final FairSemaphore tenantMinimums;
  private final FairSemaphore tenantSlots;
  private volatile TenantPolicy tenants;

  /** The memory of a tenant's queries refers to its quota, and so keeps the entry. */
  private final Cache<String, MemoryQuota> quotas =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  AdmissionControl(NodeSettings settings, NodeRuntime runtime) {
    this.runtime = runtime;
    tenants = settings.tenants();
    queryLimitBytes = settings.limits().maxMemoryBytes();
    tenantMinimums =
        new FairSemaphore(
            Long.MAX_VALUE, tenant -> tenants.getMemoryLimit(tenant) / TENANT_LIMIT_DIVISOR);
    tenantSlots = new FairSemaphore(Long.MAX_VALUE, tenant -> tenants.getConcurrencyLimit(tenant));
  }

  /** Applies new limits to waiting and future requests. Granted ones are not revoked. */
  void setTenantPolicy(TenantPolicy policy) {
    tenants = policy;
    quotas.asMap().forEach((tenant, quota) -> quota.setLimitBytes(policy.getMemoryLimit(tenant)));
    tenantSlots.grantWaitingRequests();
    tenantMinimums.grantWaitingRequests();
  }

  AttemptReservation createAttemptReservation(
      String tenant, ResourceDemand demand, AttemptReservation.Listener listener) {
    long tenantLimitBytes = tenants.getMemoryLimit(tenant);
    MemoryQuota quota =
        tenantLimitBytes == QueryLimits.NO_LIMIT
            ? null
            : quotas.get(tenant, _ -> new MemoryQuota(tenantLimitBytes));
    return new AttemptReservation(
        new AttemptReservation.Resources(runtime, tenantMinimums, quota, queryLimitBytes),
        tenant,
        demand,
        listener);
  }

  /** Creates a claim on a tenant's concurrency slot, which counts at once if {@code isHeld}. */
  Reservation createTenantSlot(String tenant, boolean isHeld, Runnable grantAction) {
    FairSemaphore.Request request =
        new FairSemaphore.Request(tenantSlots, tenant, 1) {
          @Override
          void handleGrant() {
            grantAction.run();
          }
        };
    if (isHeld) {
      request.forceAcquire();
    }
    return request;
  }

  int getWaitingCount() {
    return tenantMinimums.getWaitingCount()
        + runtime.pool().getArbitrator().countWaitingAdmissions()
        + tenantSlots.getWaitingCount();
  }
}
