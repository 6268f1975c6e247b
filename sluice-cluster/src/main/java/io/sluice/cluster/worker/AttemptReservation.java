package io.sluice.cluster.worker;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.DeliveryMessage;
import io.sluice.cluster.protocol.ResourceDemand;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.MemoryOwner;
import io.sluice.runtime.memory.MemoryPriority;
import io.sluice.runtime.memory.MemoryQuota;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.PriorityLevels;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's claim on a worker, and its priority for memory. Thread-safe.
 *
 * <p>It acquires room within its tenant's memory limit if there is one, and then its minimum of
 * memory.
 */
final class AttemptReservation implements Reservation, MemoryOwner {
  /** What the claim draws on. */
  record Resources(
      NodeRuntime runtime,
      FairSemaphore tenantMinimums,
      @Nullable MemoryQuota quota,
      long queryLimitBytes) {}

  /** Receives the events that the attempt's coordinator must learn of. */
  interface Listener {
    void handleGrant();

    void handleRevocation();
  }

  private final String tenant;
  private final ResourceDemand demand;
  private final Listener listener;
  private final Clock clock;
  private final long startNanos;
  private final long minimumBytes;
  private final FairSemaphore.@Nullable Request quotaRequest;
  private final QueryMemory memory;

  /** Null until the attempt starts. */
  private volatile @Nullable WorkerAttempt attempt;

  private volatile boolean isDelivering;
  private volatile boolean isClientBlocked;

  /** Until then, the client counts as reading although the attempt is blocked. */
  private volatile long progressExpiryNanos = Long.MIN_VALUE;

  AttemptReservation(Resources resources, String tenant, ResourceDemand demand, Listener listener) {
    this.tenant = tenant;
    this.demand = demand;
    this.listener = listener;
    this.clock = resources.runtime().clock();
    this.startNanos = clock.getNanos();
    MemoryQuota quota = resources.quota();
    this.memory =
        resources.runtime().pool().createAttemptMemory(this, resources.queryLimitBytes(), quota);
    // A retry raises the minimum, but the attempt cannot use more than its limits.
    this.minimumBytes = Math.min(demand.minimumBytes(), memory.getMaxBytes());
    this.quotaRequest =
        quota == null
            ? null
            : new FairSemaphore.Request(resources.tenantMinimums(), tenant, minimumBytes) {
              @Override
              void handleGrant() {
                requestMemory();
              }
            };
  }

  /** Acquires all resources if that needs no wait. Otherwise it holds nothing, for good. */
  boolean tryAcquire() {
    if ((quotaRequest == null || quotaRequest.tryAcquire()) && memory.tryAdmit(minimumBytes)) {
      return true;
    }
    releaseResources();
    return false;
  }

  @Override
  public void enqueueRequest() {
    if (quotaRequest == null) {
      requestMemory();
    } else {
      quotaRequest.enqueueRequest();
    }
  }

  @Override
  public void releaseResources() {
    memory.close();
    if (quotaRequest != null) {
      quotaRequest.releaseResources();
    }
    // Buffers and cache entries may refer to the memory, and so to its owner, after the attempt.
    attempt = null;
  }

  QueryMemory getMemory() {
    return memory;
  }

  void setAttempt(WorkerAttempt attempt) {
    this.attempt = attempt;
  }

  /** Applies a {@link DeliveryMessage}. */
  void recordDelivery(boolean isClientBlocked) {
    if (isClientBlocked && this.isClientBlocked) {
      progressExpiryNanos = clock.getNanos() + 2 * DeliveryMessage.PROGRESS_INTERVAL.toNanos();
    }
    this.isDelivering = true;
    this.isClientBlocked = isClientBlocked;
    if (isClientBlocked && quotaRequest != null) {
      // Its bytes still count in the quota, but no admission may wait for its client.
      quotaRequest.releaseResources();
    }
  }

  /** Returns whether the attempt is blocked by a client that has not read lately. */
  boolean isClientStalled() {
    return isClientBlocked && clock.getNanos() >= progressExpiryNanos;
  }

  @Override
  public String getTenant() {
    return tenant;
  }

  @Override
  public long getArrivalOrder() {
    return demand.arrivalOrder();
  }

  @Override
  public MemoryPriority getPriority() {
    long cpuNanos = attempt instanceof WorkerAttempt started ? started.getTotalCpuNanos() : 0;
    if (isClientBlocked) {
      return MemoryPriority.CLIENT_BLOCKED;
    } else if (cpuNanos < PriorityLevels.MAX_LIGHT_CPU_NANOS
        && demand.isLightAfter(clock.getNanos() - startNanos)) {
      return MemoryPriority.LIGHT;
    }
    return switch (demand.costClass().raiseToCover(cpuNanos)) {
      case SHORT -> MemoryPriority.SHORT;
      case MEDIUM -> MemoryPriority.MEDIUM;
      case LONG -> MemoryPriority.LONG;
      case UNBOUNDED -> MemoryPriority.UNBOUNDED;
    };
  }

  /**
   * Its coordinator has charged a wide light attempt with its measured memory. A refusal by one
   * worker would waste the set-up on all others.
   */
  @Override
  public boolean obeysPriorityShare() {
    return !(demand.isWide() && demand.lightMillis() == ResourceDemand.UNLIMITED_MILLIS);
  }

  @Override
  public boolean isDelivering() {
    return isDelivering;
  }

  @Override
  public boolean isIdle() {
    return attempt instanceof WorkerAttempt started && started.isIdle();
  }

  @Override
  public void requestRevocation() {
    listener.handleRevocation();
  }

  @Override
  public void abortAttempt() {
    if (attempt instanceof WorkerAttempt started) {
      started.abortAttempt();
    }
  }

  @Override
  public void failAttempt(QueryException failure) {
    if (attempt instanceof WorkerAttempt started) {
      started.failAttempt(failure);
    }
  }

  private void requestMemory() {
    var _ = memory.requestAdmission(minimumBytes).thenRun(listener::handleGrant);
  }
}
