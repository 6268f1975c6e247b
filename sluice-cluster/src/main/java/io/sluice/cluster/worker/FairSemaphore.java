package io.sluice.cluster.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A counting semaphore whose waiting tenants take turns. Thread-safe.
 *
 * <p>No request starves: the tenant whose turn it is keeps it until its oldest request fits, and
 * new requests do not pass it. Only a tenant at its own limit is skipped. A request above a limit
 * is granted when it is the only one under that limit.
 */
final class FairSemaphore {
  /** One request. The semaphore's monitor guards its state. */
  abstract static class Request implements Reservation {
    final String tenant;
    final long amount;
    private final FairSemaphore semaphore;

    private boolean isGranted;
    private boolean isReleased;

    Request(FairSemaphore semaphore, String tenant, long amount) {
      this.semaphore = semaphore;
      this.tenant = tenant;
      this.amount = amount;
    }

    /** Grants the request if it need not wait. */
    final boolean tryAcquire() {
      return semaphore.tryAcquire(this);
    }

    /** Counts an amount that is already in use, even beyond the limits. */
    final void forceAcquire() {
      semaphore.recordGrant(this);
    }

    /** Does nothing if the request is already granted or released. */
    @Override
    public final void enqueueRequest() {
      semaphore.enqueueRequest(this);
    }

    @Override
    public final void releaseResources() {
      semaphore.releaseRequest(this);
    }

    /** Reports the grant of a queued request. Called without locks. */
    abstract void handleGrant();
  }

  private final long capacity;
  private final ToLongFunction<String> tenantLimits;

  @GuardedBy("this")
  private final Map<String, Long> tenantAmounts = new HashMap<>();

  /** The waiting requests of each tenant, with the tenants in the order of their turns. */
  @GuardedBy("this")
  private final LinkedHashMap<String, LinkedHashSet<Request>> queues = new LinkedHashMap<>();

  @GuardedBy("this")
  private long grantedAmount;

  /** Whether the request whose turn it is does not fit. */
  @GuardedBy("this")
  private boolean isExhausted;

  @GuardedBy("this")
  private int waitingCount;

  FairSemaphore(long capacity, ToLongFunction<String> tenantLimits) {
    this.capacity = capacity;
    this.tenantLimits = tenantLimits;
  }

  private synchronized boolean tryAcquire(Request request) {
    return hasRoom(request.tenant, request.amount) && tryGrant(request);
  }

  private void enqueueRequest(Request request) {
    synchronized (this) {
      if (request.isReleased || request.isGranted) {
        return;
      }
      queues.computeIfAbsent(request.tenant, _ -> new LinkedHashSet<>()).add(request);
      waitingCount++;
    }
    grantWaitingRequests();
  }

  private void releaseRequest(Request request) {
    synchronized (this) {
      request.isReleased = true;
      if (request.isGranted) {
        request.isGranted = false;
        grantedAmount -= request.amount;
        tenantAmounts.computeIfPresent(
            request.tenant,
            (_, amount) -> amount == request.amount ? null : amount - request.amount);
      } else {
        removeWaitingRequest(request);
      }
      if (queues.isEmpty()) {
        isExhausted = false;
        return;
      }
    }
    grantWaitingRequests();
  }

  void grantWaitingRequests() {
    for (Request request = grantNextRequest(); request != null; request = grantNextRequest()) {
      request.handleGrant();
    }
  }

  /** Returns whether the limits and the queue would let a new request pass now. */
  private synchronized boolean hasRoom(String tenant, long amount) {
    return !isExhausted
        && !queues.containsKey(tenant)
        && fitsTenantLimit(tenant, amount)
        && fitsCapacity(amount);
  }

  synchronized int getWaitingCount() {
    return waitingCount;
  }

  private synchronized @Nullable Request grantNextRequest() {
    isExhausted = false;
    for (LinkedHashSet<Request> queue : queues.values()) {
      Request request = queue.getFirst();
      if (!fitsTenantLimit(request.tenant, request.amount)) {
        continue;
      }
      if (!tryGrant(request)) {
        isExhausted = true;
        return null;
      }
      removeWaitingRequest(request);
      if (!queue.isEmpty()) {
        queues.putLast(request.tenant, queue);
      }
      return request;
    }
    return null;
  }

  @GuardedBy("this")
  private void removeWaitingRequest(Request request) {
    LinkedHashSet<Request> queue = queues.get(request.tenant);
    if (queue != null && queue.remove(request)) {
      waitingCount--;
      if (queue.isEmpty()) {
        queues.remove(request.tenant);
      }
    }
  }

  @GuardedBy("this")
  private boolean fitsTenantLimit(String tenant, long amount) {
    Long heldAmount = tenantAmounts.get(tenant);
    return heldAmount == null || amount <= tenantLimits.applyAsLong(tenant) - heldAmount;
  }

  @GuardedBy("this")
  private boolean fitsCapacity(long amount) {
    return grantedAmount == 0 || amount <= capacity - grantedAmount;
  }

  @GuardedBy("this")
  private boolean tryGrant(Request request) {
    if (!fitsCapacity(request.amount)) {
      return false;
    }
    recordGrant(request);
    return true;
  }

  private synchronized void recordGrant(Request request) {
    request.isGranted = true;
    grantedAmount += request.amount;
    tenantAmounts.merge(request.tenant, request.amount, Long::sum);
  }
}
