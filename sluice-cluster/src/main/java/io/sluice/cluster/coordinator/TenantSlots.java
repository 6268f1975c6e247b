package io.sluice.cluster.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.config.QueryLimits;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.TenantSlotMessage;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.io.Timer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The concurrency slots that this coordinator's queries hold or wait for. Thread-safe.
 *
 * <p>One worker, the tenant's owner by rendezvous hashing, counts its slots for all coordinators.
 * Suspicion does not change the owner, because coordinators disagree about it. When a worker joins,
 * drains, leaves, keeps pausing or is delayed, held slots move to the new owner at once. Requests
 * follow after a delay, in which the held slots of the other coordinators arrive there too.
 */
final class TenantSlots {
  private static final long TRANSFER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Coordinators probe an idle worker up to a second apart, and evict it as far apart. The status
   * of a delayed worker also reaches them at different times.
   */
  private static final long EVICTION_TRANSFER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  private final Timer timer;
  private volatile TenantPolicy policy;

  /** Oldest first. */
  @GuardedBy("this")
  private final Set<Slot> slots = new LinkedHashSet<>();

  @GuardedBy("this")
  private final Map<Long, Slot> slotsByReservationId = new HashMap<>();

  @GuardedBy("this")
  private List<Member> workers = List.of();

  /** The values of {@link #workers} that were replaced within the transfer delay. */
  @GuardedBy("this")
  private final ArrayDeque<List<Member>> recentWorkerLists = new ArrayDeque<>();

  @GuardedBy("this")
  private long lastReservationId;

  @GuardedBy("this")
  private boolean hasSeenWorker;

  /** The delay for the next change of {@link #workers}. */
  @GuardedBy("this")
  private long transferDelayNanos = TRANSFER_DELAY_NANOS;

  /** One query's slot, which spans all of its attempts. The enclosing monitor guards the fields. */
  static final class Slot {
    private final String tenant;
    private final Runnable grantAction;
    private @Nullable Member owner;
    private long reservationId;
    private boolean isHeld;

    private Slot(String tenant, Runnable grantAction) {
      this.tenant = tenant;
      this.grantAction = grantAction;
    }
  }

  TenantSlots(Timer timer, TenantPolicy policy) {
    this.timer = timer;
    this.policy = policy;
  }

  /** The reservation ids of slots are negative, and those of attempts are not. */
  static boolean isSlotId(long reservationId) {
    return reservationId < 0;
  }

  TenantPolicy getPolicy() {
    return policy;
  }

  void setPolicy(TenantPolicy newPolicy) {
    policy = newPolicy;
  }

  boolean isLimited(String tenant) {
    return policy.getConcurrencyLimit(tenant) != QueryLimits.NO_LIMIT;
  }

  /** Queues for a slot. {@code grantAction} runs once, later and without locks. */
  synchronized Slot requestSlot(String tenant, Runnable grantAction) {
    Slot slot = new Slot(tenant, grantAction);
    slots.add(slot);
    updateOwner(slot);
    return slot;
  }

  synchronized void releaseSlot(Slot slot) {
    slots.remove(slot);
    slot.isHeld = false;
    moveSlot(slot, null);
  }

  /** Ignores an id that is not that of a current request. */
  void handleGrant(long reservationId) {
    Slot slot;
    synchronized (this) {
      slot = slotsByReservationId.get(reservationId);
      if (slot == null || slot.isHeld) {
        return;
      }
      slot.isHeld = true;
    }
    slot.grantAction.run();
  }

  synchronized void handleViewChange(ClusterView view) {
    List<Member> newWorkers = view.listResponsiveWorkers();
    if (workers.stream().anyMatch(Member::isDelayed)) {
      transferDelayNanos = EVICTION_TRANSFER_DELAY_NANOS;
    }
    if (!newWorkers.equals(workers)) {
      List<Member> previousWorkers = workers;
      if (hasSeenWorker) {
        recentWorkerLists.add(previousWorkers);
        timer.scheduleAction(transferDelayNanos, () -> endTransferDelay(previousWorkers));
      }
      hasSeenWorker = true;
      workers = newWorkers;
      updateOwners();
    }
    boolean hasLateWorker =
        newWorkers.stream().anyMatch(worker -> worker.getState() == Member.State.SUSPECTED)
            || view.listJoinedWorkers().stream().anyMatch(Member::isDelayed);
    transferDelayNanos = hasLateWorker ? EVICTION_TRANSFER_DELAY_NANOS : TRANSFER_DELAY_NANOS;
  }

  private synchronized void endTransferDelay(List<Member> previousWorkers) {
    recentWorkerLists.remove(previousWorkers);
    updateOwners();
  }

  @GuardedBy("this")
  private void updateOwners() {
    for (Slot slot : slots) {
      updateOwner(slot);
    }
  }

  @GuardedBy("this")
  private void updateOwner(Slot slot) {
    Member owner = findOwner(workers, slot.tenant);
    boolean mustWait =
        !slot.isHeld
            && recentWorkerLists.stream().anyMatch(list -> findOwner(list, slot.tenant) != owner);
    moveSlot(slot, mustWait ? null : owner);
  }

  @GuardedBy("this")
  private void moveSlot(Slot slot, @Nullable Member owner) {
    if (slot.owner == owner) {
      return;
    }
    Member previousOwner = slot.owner;
    if (previousOwner != null) {
      slotsByReservationId.remove(slot.reservationId);
      AttemptControlMessage cancel = AttemptControlMessage.createCancel(slot.reservationId);
      if (slot.isHeld) {
        // Until then, another coordinator may still ask the previous owner.
        timer.scheduleAction(transferDelayNanos, () -> previousOwner.sendMessage(cancel));
      } else {
        previousOwner.sendMessage(cancel);
      }
    }
    slot.owner = owner;
    if (owner != null) {
      slot.reservationId = --lastReservationId;
      slotsByReservationId.put(slot.reservationId, slot);
      owner.sendMessage(
          new TenantSlotMessage(
              owner.getSessionId(), slot.reservationId, slot.tenant, slot.isHeld));
    }
  }

  private static @Nullable Member findOwner(List<Member> candidates, String tenant) {
    return candidates.stream()
        .max(
            Comparator.comparingLong(
                worker -> VectorHasher.hashWords(worker.getPlacementHash(), tenant.hashCode())))
        .orElse(null);
  }
}
