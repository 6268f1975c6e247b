package io.sluice.cluster.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.NodeSettings;
import io.sluice.cluster.config.QueryLimits;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.MemoryQuota;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.Waker;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Admits attempts to one worker, for all coordinators. Thread-safe.
 *
 * <p>Small and large minimums wait in separate queues and have separate budgets, so that large
 * attempts can neither delay the small ones nor be starved by them.
 */
final class AdmissionControl {
  /** A minimum above this share of the pool is large. */
  private static final double LARGE_MINIMUM_SHARE = 1.0 / 64;

  private static final double SMALL_BUDGET_SHARE = 0.6;
  private static final double LARGE_BUDGET_SHARE = 0.45;

  /** The share of a budget that one tenant may take. */
  private static final double TENANT_SHARE = 0.85;

  /** The minimums of a tenant's attempts leave most of its memory limit for their growth. */
  private static final int TENANT_LIMIT_DIVISOR = 4;

  private final MemoryPool pool;
  private final long queryLimitBytes;
  private final FairSemaphore smallMinimums;
  private final FairSemaphore largeMinimums;
  private final FairSemaphore tenantSlots;
  private final Waker memoryWaker;
  private final TenantPolicy tenants;

  /** The memory of a tenant's queries refers to its quota, and so keeps the entry. */
  private final Cache<String, MemoryQuota> quotas =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  /** A granted or waiting claim on memory or on a tenant slot. */
  final class Reservation extends FairSemaphore.Request {
    private final FairSemaphore semaphore;
    private final Runnable grantAction;
    private volatile @Nullable QueryMemory memory;

    private Reservation(FairSemaphore semaphore, String tenant, long amount, Runnable grantAction) {
      super(tenant, amount);
      this.semaphore = semaphore;
      this.grantAction = grantAction;
    }

    /** Acquires the resource if that needs no wait. */
    boolean tryAcquire() {
      return semaphore.tryAcquire(this);
    }

    /** Waits for the resource, and then runs the grant action. */
    void enqueueRequest() {
      semaphore.enqueueRequest(this);
    }

    /** Returns the memory of a granted memory reservation. */
    QueryMemory getMemory() {
      return Objects.requireNonNull(memory, "the reservation is not granted");
    }

    /** Releases the resource or withdraws the request. Idempotent. */
    void releaseResource() {
      // The first call frees the pool for the next request, and the second covers a racing grant.
      closeMemory();
      semaphore.releaseRequest(this);
      closeMemory();
    }

    @Override
    boolean tryAcquireResource() {
      if (semaphore == tenantSlots) {
        return true;
      }
      MemoryQuota quota = findQuota(tenant);
      memory = pool.tryAdmitQuery(amount, queryLimitBytes, quota);
      if (memory == null) {
        pool.addWaiter(memoryWaker);
        memory = pool.tryAdmitQuery(amount, queryLimitBytes, quota);
      }
      return memory != null;
    }

    @Override
    void handleGrant() {
      grantAction.run();
    }

    private void closeMemory() {
      QueryMemory grantedMemory = memory;
      if (grantedMemory != null) {
        memory = null;
        grantedMemory.close();
      }
    }
  }

  AdmissionControl(NodeSettings settings, NodeRuntime runtime) {
    tenants = settings.tenants();
    pool = runtime.pool();
    queryLimitBytes = settings.limits().maxMemoryBytes();
    smallMinimums = createMemorySemaphore(pool.getCapacityBytes() * SMALL_BUDGET_SHARE, tenants);
    largeMinimums = createMemorySemaphore(pool.getCapacityBytes() * LARGE_BUDGET_SHARE, tenants);
    tenantSlots = new FairSemaphore(Long.MAX_VALUE, tenants::getConcurrencyLimit);
    memoryWaker = () -> runtime.eventLoop().execute(this::grantWaitingRequests);
  }

  Reservation createMemoryReservation(String tenant, long minimumBytes, Runnable grantAction) {
    boolean isLarge = minimumBytes > pool.getCapacityBytes() * LARGE_MINIMUM_SHARE;
    return new Reservation(
        isLarge ? largeMinimums : smallMinimums, tenant, minimumBytes, grantAction);
  }

  Reservation createSlotReservation(String tenant, Runnable grantAction) {
    return new Reservation(tenantSlots, tenant, 1, grantAction);
  }

  int getWaitingCount() {
    return smallMinimums.getWaitingCount()
        + largeMinimums.getWaitingCount()
        + tenantSlots.getWaitingCount();
  }

  private @Nullable MemoryQuota findQuota(String tenant) {
    long limitBytes = tenants.getMemoryLimit(tenant);
    return limitBytes == QueryLimits.NO_LIMIT
        ? null
        : quotas.get(tenant, _ -> new MemoryQuota(limitBytes));
  }

  private void grantWaitingRequests() {
    largeMinimums.grantWaitingRequests();
    smallMinimums.grantWaitingRequests();
  }

  private static FairSemaphore createMemorySemaphore(double budgetBytes, TenantPolicy tenants) {
    long tenantBytes = (long) (budgetBytes * TENANT_SHARE);
    return new FairSemaphore(
        (long) budgetBytes,
        tenant -> Math.min(tenantBytes, tenants.getMemoryLimit(tenant) / TENANT_LIMIT_DIVISOR));
  }
}
