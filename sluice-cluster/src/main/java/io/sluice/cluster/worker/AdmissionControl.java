package io.sluice.cluster.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.NodeSettings;
import io.sluice.cluster.config.QueryLimits;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.protocol.CostClass;
import io.sluice.cluster.protocol.ResourceDemand;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.MemoryQuota;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.Waker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits attempts to one worker, for all coordinators. Thread-safe.
 *
 * <p>An attempt needs an execution slot and then its minimum of memory, so the backlog holds no
 * memory. Small and large minimums wait in separate queues and have separate budgets, so that large
 * attempts can neither delay the small ones nor be starved by them. A short attempt that is queued
 * also waits for a share of the pool's headroom, above the limit of the others, and takes whichever
 * comes first. Its coordinator releases that share if the attempt turns out to be heavy, or its
 * result too large to be held back. The latter then waits for a separate, smaller share.
 */
final class AdmissionControl {
  /** An idle attempt keeps this much of a small minimum beyond what it uses. */
  private static final long IDLE_HEADROOM_BYTES = 512 << 10;

  /** A minimum above this share of the pool is large. */
  private static final double LARGE_MINIMUM_SHARE = 1.0 / 64;

  /** The minimum of an attempt that scans few rows is at most this. */
  private static final long MAX_SMALL_HEADROOM_BYTES = 1 << 20;

  /** The budget in the headroom for such minimums. */
  private static final double SMALL_HEADROOM_SHARE = 1.0 / 32;

  /** The budget for other minimums of up to this share, which are cut to a small one there. */
  private static final double LARGE_HEADROOM_SHARE = 1.0 / 16;

  /** The budget for attempts that stream their results. Each counts as a whole small minimum. */
  private static final double STREAMING_HEADROOM_SHARE = 2 * LARGE_MINIMUM_SHARE;

  /** The share of those budgets for one tenant. */
  private static final double TENANT_HEADROOM_SHARE = 0.25;

  private static final double SMALL_BUDGET_SHARE = 0.6;
  private static final double LARGE_BUDGET_SHARE = 0.45;

  /** The share of a budget that one tenant may take. */
  private static final double TENANT_SHARE = 0.85;

  /** The share up to which the pool admits attempts. */
  private static final double ADMISSION_POOL_SHARE = 0.8;

  /** A tenant's share of that. */
  private static final double IDLE_TENANT_POOL_SHARE = TENANT_SHARE * ADMISSION_POOL_SHARE;

  /** The minimums of a tenant's attempts leave most of its memory limit for their growth. */
  private static final int TENANT_LIMIT_DIVISOR = 4;

  private final MemoryPool pool;
  private final long queryLimitBytes;
  private final FairSemaphore smallMinimums;
  private final FairSemaphore largeMinimums;
  private final FairSemaphore smallHeadroom;
  private final FairSemaphore largeHeadroom;
  private final FairSemaphore streamingHeadroom;
  private final FairSemaphore tenantSlots;
  private final Waker memoryWaker;
  private final IdleMemory idleMemory;
  private final AtomicLong headroomRequestCount = new AtomicLong();

  /**
   * A tenant that is behind its idle attempts runs one more that can become idle, so that a session
   * does not wait for its own cursors.
   */
  private final Map<String, FairSemaphore.Request> excessRequests = new ConcurrentHashMap<>();

  private final ExecutionSlots executionSlots;
  private volatile TenantPolicy tenants;

  /** The memory of a tenant's queries refers to its quota, and so keeps the entry. */
  private final Cache<String, MemoryQuota> quotas =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  /** One attempt's claim on an execution slot and on memory. */
  final class AttemptReservation implements Reservation {
    private final ExecutionSlots.Slot slot;
    private final Consumer<Boolean> grantAction;
    private final List<MemoryRequest> memoryRequests;

    /** The first of {@link #memoryRequests} to be granted. The others are then released. */
    private final AtomicReference<@Nullable MemoryRequest> grantedRequest = new AtomicReference<>();

    @GuardedBy("this")
    private long idleBytes;

    AttemptReservation(
        String tenant, ResourceDemand demand, long waitedNanos, Consumer<Boolean> grantAction) {
      this.grantAction = grantAction;
      // A retry raises the minimum, but the attempt cannot use more than its limits.
      long limitBytes = Math.min(queryLimitBytes, tenants.getMemoryLimit(tenant));
      long bytes = Math.min(demand.minimumBytes(), limitBytes);
      MemoryRequest ordinary =
          new MemoryRequest(
              isLarge(bytes) ? largeMinimums : smallMinimums, tenant, bytes, bytes, false);
      memoryRequests =
          (demand.costClass() == CostClass.SHORT || demand.streamsResult())
                  && bytes <= computeShare(LARGE_HEADROOM_SHARE)
              ? List.of(ordinary, createHeadroomRequest(tenant, bytes, demand.streamsResult()))
              : List.of(ordinary);
      slot =
          executionSlots
          .new Slot(
              tenant,
              demand,
              waitedNanos,
              () -> memoryRequests.forEach(MemoryRequest::enqueueRequest));
    }

    /** Acquires both resources if that needs no wait. Otherwise it holds nothing, for good. */
    boolean tryAcquire() {
      if (slot.tryAcquire() && memoryRequests.getFirst().tryAcquire()) {
        grantedRequest.set(memoryRequests.getFirst());
        slot.markAdmitted();
        return true;
      }
      slot.releaseSlot();
      return false;
    }

    @Override
    public void enqueueRequest() {
      slot.enqueueRequest();
    }

    /** Returns the memory of a granted reservation. */
    QueryMemory getMemory() {
      MemoryRequest request = grantedRequest.get();
      return Objects.requireNonNull(
          request == null ? null : request.memory, "the reservation is not granted");
    }

    /** Returns whether idle attempts fill the pool, and it would no longer admit this one. */
    boolean isOverIdleLimit() {
      MemoryRequest request = grantedRequest.get();
      return request != null
          && !request.usesHeadroom
          && request.memory instanceof QueryMemory memory
          && idleMemory.isFull()
          && pool.getQueryBytes() - Math.max(memory.getReservedBytes(), request.amount)
              > computeShare(ADMISSION_POOL_SHARE);
    }

    boolean hasBacklog() {
      return slot.hasBacklog();
    }

    void trackProgress(ExecutionSlots.Progress progress) {
      slot.trackProgress(progress);
    }

    /** Records whether the attempt's consumer has stopped. An idle one returns unused memory. */
    void setIdle(boolean isIdle) {
      MemoryRequest memoryRequest = grantedRequest.get();
      if (memoryRequest == null) {
        return;
      }
      QueryMemory memory = memoryRequest.memory;
      if (isIdle && memory != null && !isLarge(memoryRequest.amount)) {
        long keptBytes = memory.getReservedBytes() + IDLE_HEADROOM_BYTES;
        memory.reduceMinimum(keptBytes);
        memoryRequest.reduceAmount(keptBytes);
      }
      if (recordIdleBytes(memoryRequest, isIdle) < 0) {
        grantWaitingRequests();
      }
    }

    private MemoryRequest createHeadroomRequest(String tenant, long bytes, boolean streamsResult) {
      long maxBytes = computeShare(LARGE_MINIMUM_SHARE);
      long minimumBytes = Math.min(bytes, maxBytes);
      if (streamsResult) {
        return new MemoryRequest(streamingHeadroom, tenant, maxBytes, minimumBytes, true);
      }
      FairSemaphore budget =
          isLarge(bytes) || bytes > MAX_SMALL_HEADROOM_BYTES ? largeHeadroom : smallHeadroom;
      return new MemoryRequest(budget, tenant, minimumBytes, minimumBytes, true);
    }

    /** Returns the change of the idle bytes. */
    private synchronized long recordIdleBytes(MemoryRequest memoryRequest, boolean isIdle) {
      QueryMemory memory = memoryRequest.memory;
      long bytes =
          isIdle && memory != null ? Math.max(memory.getReservedBytes(), memoryRequest.amount) : 0;
      long addedBytes = bytes - idleBytes;
      if (addedBytes != 0) {
        idleMemory.changeBytes(memoryRequest.tenant, idleBytes, bytes);
      }
      idleBytes = bytes;
      return addedBytes;
    }

    @Override
    public void releaseResources() {
      // The last goes first, because it would be granted when the first one frees its memory.
      memoryRequests.reversed().forEach(MemoryRequest::releaseRequest);
      setIdle(false);
      slot.releaseSlot();
    }

    private final class MemoryRequest extends FairSemaphore.Request {
      private final long minimumBytes;
      private final boolean usesHeadroom;
      private final boolean canBecomeIdle;
      private final long requestNumber;
      private volatile @Nullable QueryMemory memory;

      MemoryRequest(
          FairSemaphore semaphore,
          String tenant,
          long budgetBytes,
          long minimumBytes,
          boolean usesHeadroom) {
        super(semaphore, tenant, budgetBytes);
        this.minimumBytes = minimumBytes;
        this.usesHeadroom = usesHeadroom;
        this.canBecomeIdle = !usesHeadroom || semaphore == streamingHeadroom;
        this.requestNumber = canBecomeIdle ? 0 : headroomRequestCount.incrementAndGet();
      }

      /** The headroom goes to the newest request. The oldest are the likeliest to be heavy. */
      @Override
      long getArrivalNanos() {
        return -requestNumber;
      }

      @Override
      boolean tryAcquireResource() {
        if (usesHeadroom && canBecomeIdle && idleMemory.holdsHalfOfPool()) {
          return false;
        }
        memory = tryAdmitQuery();
        if (memory == null) {
          pool.addWaiter(memoryWaker);
          memory = tryAdmitQuery();
        }
        if (memory != null && !usesHeadroom && isBehindIdleAttempts(tenant)) {
          excessRequests.putIfAbsent(tenant, this);
        }
        return memory != null;
      }

      @Override
      void handleGrant() {
        // Of two concurrent grants, the first releases the other.
        if (grantedRequest.compareAndSet(null, this)) {
          slot.markAdmitted();
          grantAction.accept(usesHeadroom);
          for (MemoryRequest request : memoryRequests) {
            if (request != this) {
              request.releaseRequest();
            }
          }
        }
      }

      void releaseRequest() {
        // The first call frees the pool for the next request, and the second covers a racing grant.
        closeMemory();
        releaseResources();
        closeMemory();
        if (excessRequests.remove(tenant, this)) {
          grantWaitingRequests();
        }
      }

      private @Nullable QueryMemory tryAdmitQuery() {
        MemoryQuota quota = findQuota(tenant);
        // A raised minimum would otherwise add to a limit that the tenant's other attempts fill.
        long bytes =
            quota == null
                ? minimumBytes
                : Math.min(minimumBytes, Math.max(quota.getFreeBytes(), MAX_SMALL_HEADROOM_BYTES));
        return usesHeadroom
            ? pool.tryAdmitQueryInHeadroom(bytes, queryLimitBytes, quota)
            : pool.tryAdmitQuery(bytes, queryLimitBytes, quota);
      }

      private void closeMemory() {
        QueryMemory grantedMemory = memory;
        if (grantedMemory != null) {
          memory = null;
          grantedMemory.close();
        }
      }
    }
  }

  AdmissionControl(NodeSettings settings, NodeRuntime runtime, int threadCount) {
    tenants = settings.tenants();
    pool = runtime.pool();
    idleMemory = new IdleMemory(pool.getCapacityBytes());
    queryLimitBytes = settings.limits().maxMemoryBytes();
    smallMinimums = createMemorySemaphore(SMALL_BUDGET_SHARE);
    largeMinimums = createMemorySemaphore(LARGE_BUDGET_SHARE);
    smallHeadroom = createHeadroomSemaphore(SMALL_HEADROOM_SHARE);
    largeHeadroom = createHeadroomSemaphore(LARGE_HEADROOM_SHARE);
    streamingHeadroom = createHeadroomSemaphore(STREAMING_HEADROOM_SHARE);
    tenantSlots = new FairSemaphore(Long.MAX_VALUE, tenant -> tenants.getConcurrencyLimit(tenant));
    executionSlots =
        new ExecutionSlots(
            runtime.clock(), runtime.eventLoop(), threadCount, tenant -> tenants.getWeight(tenant));
    memoryWaker = () -> runtime.eventLoop().execute(this::grantWaitingRequests);
  }

  /** Applies new limits to waiting and future requests. Granted ones are not revoked. */
  void setTenantPolicy(TenantPolicy policy) {
    tenants = policy;
    quotas.asMap().forEach((tenant, quota) -> quota.setLimitBytes(policy.getMemoryLimit(tenant)));
    tenantSlots.grantWaitingRequests();
    grantWaitingRequests();
  }

  /** Creates a claim whose {@code grantAction} is told whether its memory is in the headroom. */
  AttemptReservation createAttemptReservation(
      String tenant, ResourceDemand demand, long waitedNanos, Consumer<Boolean> grantAction) {
    return new AttemptReservation(tenant, demand, waitedNanos, grantAction);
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
    return executionSlots.getWaitingCount()
        + smallMinimums.getWaitingCount()
        + largeMinimums.getWaitingCount()
        + tenantSlots.getWaitingCount();
  }

  private @Nullable MemoryQuota findQuota(String tenant) {
    long limitBytes = tenants.getMemoryLimit(tenant);
    return limitBytes == QueryLimits.NO_LIMIT
        ? null
        : quotas.get(tenant, _ -> new MemoryQuota(limitBytes));
  }

  /** Returns whether the tenant leaves the rest of the pool to others, until memory is released. */
  private boolean isBehindIdleAttempts(String tenant) {
    if (!idleMemory.isAboveLimit(tenant)) {
      return false;
    }
    pool.addWaiter(memoryWaker);
    return pool.getQueryBytes() >= pool.getCapacityBytes() * IDLE_TENANT_POOL_SHARE;
  }

  private boolean isLarge(long minimumBytes) {
    return minimumBytes > computeShare(LARGE_MINIMUM_SHARE);
  }

  private long computeShare(double poolShare) {
    return (long) (pool.getCapacityBytes() * poolShare);
  }

  private void grantWaitingRequests() {
    largeMinimums.grantWaitingRequests();
    smallMinimums.grantWaitingRequests();
    smallHeadroom.grantWaitingRequests();
    largeHeadroom.grantWaitingRequests();
    streamingHeadroom.grantWaitingRequests();
  }

  private FairSemaphore createMemorySemaphore(double poolShare) {
    return new FairSemaphore(
        computeShare(poolShare),
        tenant ->
            isBehindIdleAttempts(tenant) && excessRequests.containsKey(tenant)
                ? 0
                : computeTenantBytes(tenant, poolShare * TENANT_SHARE));
  }

  private FairSemaphore createHeadroomSemaphore(double poolShare) {
    return new FairSemaphore(
        computeShare(poolShare),
        tenant -> computeTenantBytes(tenant, poolShare * TENANT_HEADROOM_SHARE));
  }

  private long computeTenantBytes(String tenant, double poolShare) {
    return Math.min(computeShare(poolShare), tenants.getMemoryLimit(tenant) / TENANT_LIMIT_DIVISOR);
  }
}
