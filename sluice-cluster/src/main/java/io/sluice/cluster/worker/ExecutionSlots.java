package io.sluice.cluster.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.protocol.CostClass;
import io.sluice.cluster.protocol.ResourceDemand;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.Timer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the attempts that compete for a worker's threads, for each {@link CostClass} and tenant.
 * Further attempts would add no throughput, and their state would evict the cache
 * (journal/overload.md). Thread-safe.
 *
 * <p>While any slot is in use, a timer reclassifies the attempts. One that exceeds the CPU time of
 * its class moves to a costlier one, and one that waits for its client or for another node does not
 * count until it continues. A move never waits, so a class can exceed its capacity temporarily.
 */
final class ExecutionSlots {
  private static final long RECLASSIFICATION_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A class has the slots of this many tenants of weight 1. No tenant gets more than half. */
  private static final int TENANTS_PER_CLASS = 4;

  /** These slots cover a dashboard's burst of queries, and the round trip of a grant. */
  private static final int BASE_SLOT_COUNT = 20;

  private static final int SLOTS_PER_THREAD = 4;

  /** A long attempt takes a slot for each thread that it can use. */
  private static final int LONG_SLOTS_PER_THREAD = 4;

  private final Clock clock;
  private final Timer timer;
  private final BacklogPacer pacer;
  private final int threadCount;
  private final List<FairSemaphore> semaphores;

  @GuardedBy("this")
  private final Set<Slot> admittedSlots = new LinkedHashSet<>();

  @GuardedBy("this")
  private boolean isTimerScheduled;

  /** The progress of an attempt. Only the timer calls these methods. */
  interface Progress {
    /** Returns the CPU time on all workers. */
    long getTotalCpuNanos();

    /** Returns whether, since the previous call, it has only waited for its client or a peer. */
    boolean checkStalled();
  }

  /** One attempt's claim, from its request to its release. */
  final class Slot {
    private final String tenant;
    private final ResourceDemand demand;
    private final long arrivalNanos;
    private final Runnable grantAction;
    private final ClassRequest firstRequest;

    /** Null once the slot is released. */
    private final AtomicReference<@Nullable ClassRequest> currentRequest;

    /** Null until the attempt starts. */
    private volatile @Nullable Progress progress;

    /** Confined to the timer. */
    private boolean isNew = true;

    private final class ClassRequest extends FairSemaphore.Request {
      final CostClass costClass;

      ClassRequest(CostClass costClass) {
        super(
            semaphores.get(costClass.ordinal()),
            Slot.this.tenant,
            costClass == CostClass.LONG ? Math.min(demand.partitionCount(), threadCount) : 1);
        this.costClass = costClass;
      }

      @Override
      long getArrivalNanos() {
        return arrivalNanos;
      }

      @Override
      void handleGrant() {
        grantAction.run();
      }
    }

    Slot(String tenant, ResourceDemand demand, long waitedNanos, Runnable grantAction) {
      this.tenant = tenant;
      this.demand = demand;
      this.arrivalNanos = clock.getNanos() - waitedNanos;
      this.grantAction = grantAction;
      this.firstRequest = new ClassRequest(demand.costClass());
      this.currentRequest = new AtomicReference<>(firstRequest);
    }

    boolean tryAcquire() {
      return firstRequest.tryAcquire();
    }

    void enqueueRequest() {
      firstRequest.enqueueRequest();
    }

    /** Starts to reclassify the granted slot, whose attempt now has its memory too. */
    void markAdmitted() {
      synchronized (ExecutionSlots.this) {
        if (currentRequest.get() != null) {
          admittedSlots.add(this);
          scheduleReclassification();
        }
      }
    }

    /** Returns whether more short attempts of the tenant wait than it has slots. */
    boolean hasBacklog() {
      return demand.costClass() == CostClass.SHORT
          && semaphores.get(CostClass.SHORT.ordinal()).countWaitingRequests(tenant)
              > countTenantSlots(CostClass.SHORT, threadCount);
    }

    void trackProgress(Progress attemptProgress) {
      progress = attemptProgress;
      scheduleReclassification();
    }

    /** Releases the slot or withdraws the request. Idempotent. */
    void releaseSlot() {
      ClassRequest request = currentRequest.getAndSet(null);
      if (request != null) {
        synchronized (ExecutionSlots.this) {
          admittedSlots.remove(this);
        }
        long delayNanos =
            progress != null && request.costClass == CostClass.SHORT
                ? pacer.computeReleaseDelayNanos(tenant, hasBacklog())
                : 0;
        if (delayNanos > 0) {
          timer.scheduleAction(delayNanos, request::releaseResources);
        } else {
          request.releaseResources();
        }
      }
    }

    /** Moves the slot to the class that its attempt has now, and returns false if it is stalled. */
    private boolean reclassifySlot() {
      Progress attempt = progress;
      CostClass costClass = demand.costClass();
      boolean isStalled = attempt == null ? !isNew : attempt.checkStalled();
      if (isStalled) {
        costClass = CostClass.UNBOUNDED;
      } else if (attempt != null) {
        costClass = costClass.raiseToCover(attempt.getTotalCpuNanos());
      }
      isNew = false;
      ClassRequest previous = currentRequest.get();
      if (previous != null && previous.costClass != costClass) {
        ClassRequest next = new ClassRequest(costClass);
        next.forceAcquire();
        (currentRequest.compareAndSet(previous, next) ? previous : next).releaseResources();
      }
      return !isStalled;
    }
  }

  ExecutionSlots(
      Clock clock, Timer timer, int threadCount, ToDoubleFunction<String> tenantWeights) {
    this.clock = clock;
    this.timer = timer;
    this.pacer = new BacklogPacer(clock, threadCount);
    this.threadCount = threadCount;
    this.semaphores =
        Arrays.stream(CostClass.values())
            .map(costClass ->
                createSemaphore(countTenantSlots(costClass, threadCount), tenantWeights))
            .toList();
  }

  int getWaitingCount() {
    return semaphores.stream().mapToInt(FairSemaphore::getWaitingCount).sum();
  }

  private static long countTenantSlots(CostClass costClass, long threadCount) {
    return switch (costClass) {
      case SHORT, MEDIUM -> BASE_SLOT_COUNT + SLOTS_PER_THREAD * threadCount;
      case LONG -> LONG_SLOTS_PER_THREAD * threadCount;
      case UNBOUNDED -> Integer.MAX_VALUE;
    };
  }

  private static FairSemaphore createSemaphore(
      long tenantSlotCount, ToDoubleFunction<String> tenantWeights) {
    return new FairSemaphore(
        TENANTS_PER_CLASS * tenantSlotCount,
        tenant -> {
          double weight = tenantWeights.applyAsDouble(tenant);
          return (long) (tenantSlotCount * Math.clamp(weight, 1, TENANTS_PER_CLASS / 2.0));
        });
  }

  private synchronized void scheduleReclassification() {
    if (!isTimerScheduled) {
      isTimerScheduled = true;
      timer.scheduleAction(RECLASSIFICATION_NANOS, this::reclassifySlots);
    }
  }

  private void reclassifySlots() {
    List<Slot> slots;
    synchronized (this) {
      isTimerScheduled = false;
      slots = List.copyOf(admittedSlots);
    }
    boolean isAnySlotInUse = false;
    for (Slot slot : slots) {
      isAnySlotInUse |= slot.reclassifySlot();
    }
    if (isAnySlotInUse) {
      scheduleReclassification();
    }
  }
}
