package io.sluice.runtime.memory;

import io.sluice.runtime.memory.UsageSnapshot.Holder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Takes memory back from attempts, by the cheapest means that has not had its time yet: a spill,
 * then a revocation through the attempt's coordinator, and last an abort. Confined to the rounds of
 * the {@link MemoryArbitrator}.
 */
final class MemoryRevoker {
  /** The time for which a request waits for spills and ends of queries before it revokes. */
  static final long REVOCATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The time that a spill or a revocation may take before a costlier means replaces it. */
  static final long REVOCATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A light request leaves the rest of that time to the preemption that replaces a spill. */
  private static final long LIGHT_SPILL_TIMEOUT_NANOS = REVOCATION_TIMEOUT_NANOS * 3 / 4;

  /** The longest wait for a spool that makes progress, or for memory that cannot be revoked. */
  static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final MemoryPool pool;

  /** The latest revocation of each attempt that has yet to end. */
  private final Map<QueryMemory, Long> revocationNanos = new HashMap<>();

  MemoryRevoker(MemoryPool pool) {
    this.pool = pool;
  }

  /** Returns whether {@code memory} has been revoked, so that its attempt frees it by finishing. */
  boolean isRevoked(QueryMemory memory) {
    return revocationNanos.containsKey(memory);
  }

  void removeEndedAttempts() {
    revocationNanos.keySet().removeIf(QueryMemory::isClosed);
  }

  /** Spools the results of the largest client-blocked attempts that exceed {@code limitBytes}. */
  void spoolResults(UsageSnapshot usage, long limitBytes, long nanos) {
    List<Holder> victims = listVictims(usage, MemoryRevoker::isClientBlocked);
    revokeBytes(victims, sumBytes(victims) - limitBytes, nanos);
  }

  static long sumClientBlockedBytes(UsageSnapshot usage) {
    return sumBytes(usage.getHolders().stream().filter(MemoryRevoker::isClientBlocked).toList());
  }

  /**
   * Frees {@code missingBytes} for {@code request}, which has been refused for {@code waitedNanos}.
   * Returns false if no spill or revocation that is within its timeout will free them.
   */
  boolean revokeForRequest(
      UsageSnapshot usage,
      MemoryRequest<?> request,
      MemoryPriority priority,
      long missingBytes,
      long waitedNanos,
      long nanos) {
    boolean isOverdue = waitedNanos >= REVOCATION_TIMEOUT_NANOS;
    long spillingBytes = requestSpills(usage, missingBytes, waitedNanos, nanos);
    if (waitedNanos < REVOCATION_DELAY_NANOS) {
      return true;
    }
    boolean awaitsSpills =
        priority == MemoryPriority.LIGHT ? waitedNanos < LIGHT_SPILL_TIMEOUT_NANOS : !isOverdue;
    long remainingBytes = awaitsSpills ? missingBytes - spillingBytes : missingBytes;
    List<Holder> victims =
        listVictims(
            usage,
            holder ->
                mayPreempt(usage, request, priority, holder, isOverdue)
                    || (waitedNanos >= MAX_WAIT_NANOS
                        && exceedsTenantShare(usage, request, priority, holder)));
    if (sumBytes(victims) < remainingBytes) {
      return !isOverdue;
    }
    revokeVictims(victims, remainingBytes, priority, waitedNanos, nanos);
    return true;
  }

  /** Frees {@code missingBytes} of the tenant's limit that has refused {@code request}. */
  void revokeForQuota(
      UsageSnapshot usage,
      MemoryRequest<?> request,
      MemoryPriority priority,
      long missingBytes,
      long waitedNanos,
      long nanos) {
    List<Holder> victims = listQuotaVictims(usage, request.query);
    victims.forEach(victim -> victim.memory().requestIdleSpill());
    if (waitedNanos >= REVOCATION_DELAY_NANOS) {
      revokeVictims(victims, missingBytes, priority, waitedNanos, nanos);
    }
  }

  /**
   * Spills and spools the idle client-blocked attempts that exceed {@code share} of their tenant's
   * limit.
   */
  void revokeIdleQuotas(UsageSnapshot usage, double share, long nanos) {
    Map<MemoryQuota, List<Holder>> victimsByQuota = new LinkedHashMap<>();
    for (Holder victim :
        listVictims(usage, holder -> isClientBlocked(holder) && holder.owner().isIdle())) {
      if (victim.memory().findQuota() instanceof MemoryQuota quota) {
        victimsByQuota.computeIfAbsent(quota, _ -> new ArrayList<>()).add(victim);
      }
    }
    victimsByQuota.forEach((quota, victims) -> {
      long excessBytes = sumBytes(victims) - (long) (share * quota.getLimitBytes());
      if (excessBytes > 0) {
        for (Holder victim : victims) {
          excessBytes -= victim.memory().requestIdleSpill();
        }
        revokeBytes(victims, excessBytes, nanos);
      }
    });
  }

  /**
   * Returns the other client-blocked attempts that count toward the limit of the tenant of {@code
   * query}.
   */
  static List<Holder> listQuotaVictims(UsageSnapshot usage, QueryMemory query) {
    return listVictims(
        usage,
        holder ->
            isClientBlocked(holder)
                && holder.memory() != query
                && holder.memory().findQuota() == query.findQuota());
  }

  private void revokeVictims(
      List<Holder> victims, long bytes, MemoryPriority priority, long waitedNanos, long nanos) {
    // An idle attempt whose revocation has timed out cannot spool, so no wait would save it.
    long remainingBytes =
        abortAttempts(
            victims, bytes, victim -> hasTimedOut(victim, nanos) && victim.owner().isIdle());
    revokeBytes(victims, remainingBytes, nanos);
    if (waitedNanos >= 2 * REVOCATION_DELAY_NANOS) {
      // A spool takes as long as the rest of its query, whereas a restart frees memory at once.
      revokeBytes(
          victims.stream().filter(victim -> !victim.isDelivering()).toList(),
          remainingBytes,
          nanos);
    }
    if (waitedNanos
        >= (priority == MemoryPriority.LIGHT ? REVOCATION_TIMEOUT_NANOS : MAX_WAIT_NANOS)) {
      abortAttempts(victims, remainingBytes, victim -> hasTimedOut(victim, nanos));
    }
  }

  /** Aborts the first accepted {@code victims} that hold {@code bytes}; returns what they lack. */
  private static long abortAttempts(List<Holder> victims, long bytes, Predicate<Holder> filter) {
    long remainingBytes = bytes;
    for (Holder victim : victims) {
      if (remainingBytes > 0 && filter.test(victim)) {
        remainingBytes -= victim.bytes();
        victim.owner().abortAttempt();
      }
    }
    return remainingBytes;
  }

  /** Returns the bytes that the requested spills will free. Light attempts get time to finish. */
  private long requestSpills(UsageSnapshot usage, long bytes, long waitedNanos, long nanos) {
    List<Holder> holders = new ArrayList<>(usage.getHolders());
    holders.sort(
        Comparator.comparing(Holder::priority).thenComparingLong(Holder::bytes).reversed());
    long spillingBytes = 0;
    for (Holder holder : holders) {
      boolean isSpooling = isRevoked(holder.memory()) && !hasTimedOut(holder, nanos);
      if (holder.owner().isIdle() || (isClientBlocked(holder) && !isSpooling)) {
        spillingBytes += holder.memory().requestIdleSpill();
      } else if (spillingBytes < bytes
          && (pool.isWorthSpilling(holder.memory(), holder.bytes())
              || waitedNanos >= REVOCATION_TIMEOUT_NANOS)) {
        spillingBytes += holder.memory().requestSpill(bytes - spillingBytes);
      }
    }
    return spillingBytes;
  }

  /** Revokes the first {@code victims}, until the revocations in progress cover {@code bytes}. */
  private void revokeBytes(List<Holder> victims, long bytes, long nanos) {
    long remainingBytes = bytes;
    for (Holder victim : victims) {
      if (isRevoked(victim.memory()) && !hasTimedOut(victim, nanos)) {
        remainingBytes -= victim.bytes();
      }
    }
    for (Holder victim : victims) {
      if (remainingBytes > 0 && revocationNanos.putIfAbsent(victim.memory(), nanos) == null) {
        remainingBytes -= victim.bytes();
        victim.owner().requestRevocation();
      }
    }
  }

  private boolean hasTimedOut(Holder holder, long nanos) {
    return nanos - revocationNanos.getOrDefault(holder.memory(), nanos) >= REVOCATION_TIMEOUT_NANOS;
  }

  /**
   * Interactive attempts preempt those of a lower priority. An overdue request of a running attempt
   * also preempts younger ones, which breaks every cycle of waits among the nodes.
   */
  private static boolean mayPreempt(
      UsageSnapshot usage,
      MemoryRequest<?> request,
      MemoryPriority priority,
      Holder victim,
      boolean isOverdue) {
    if (victim.memory() == request.query || usage.isOldest(victim.owner())) {
      return false;
    } else if (priority == MemoryPriority.CLIENT_BLOCKED) {
      // It is spooling, and its abort would cost more than a restart that no client notices.
      return !victim.isDelivering();
    } else if (isClientBlocked(victim)
        || (priority.isHigherThan(MemoryPriority.MEDIUM)
            && priority.isHigherThan(victim.priority()))) {
      return true;
    }
    MemoryOwner owner = request.query.getOwner();
    return isOverdue
        && !(request instanceof MemoryRequest.Admission)
        && owner.getArrivalOrder() < victim.owner().getArrivalOrder()
        && (usage.isOldest(owner)
            || !(victim.priority().isHigherThan(priority)
                || hasSmallerTenant(usage, victim, request)));
  }

  /** Returns whether the requesting tenant's other attempts hold more than the victim's tenant. */
  private static boolean hasSmallerTenant(
      UsageSnapshot usage, Holder victim, MemoryRequest<?> request) {
    QueryMemory requester = request.query;
    return usage.getHeldBytes(victim.owner().getTenant())
        < usage.getHeldBytes(requester.getOwner().getTenant())
            - requester.getGrantedBytes()
            - requester.getPinnedBytes();
  }

  /**
   * Returns whether the tenant of {@code victim} has more memory even without it than that of
   * {@code request} would. Age alone would let one tenant's endless queries keep all others
   * waiting.
   */
  private static boolean exceedsTenantShare(
      UsageSnapshot usage, MemoryRequest<?> request, MemoryPriority priority, Holder victim) {
    return priority.isRunning()
        && !victim.priority().isHigherThan(priority)
        && !victim.isDelivering()
        && !usage.isOldest(victim.owner())
        && usage.getHeldBytes(victim.owner().getTenant()) - victim.bytes()
            >= usage.getHeldBytes(request.query.getOwner().getTenant()) + request.getBytes();
  }

  /** Returns the attempts that {@code filter} accepts, those whose loss costs least first. */
  private static List<Holder> listVictims(UsageSnapshot usage, Predicate<Holder> filter) {
    Comparator<Holder> cheapestLast =
        Comparator.comparingLong((Holder holder) -> isClientBlocked(holder) ? holder.bytes() : -1)
            .thenComparing(holder -> holder.priority() != MemoryPriority.LIGHT)
            .thenComparing(holder -> !holder.isDelivering())
            .thenComparingLong(
                holder -> usage.getTenantBytes(holder.priority(), holder.owner().getTenant()))
            .thenComparingLong(holder -> holder.owner().getArrivalOrder());
    return usage.getHolders().stream().filter(filter).sorted(cheapestLast.reversed()).toList();
  }

  private static boolean isClientBlocked(Holder holder) {
    return holder.priority() == MemoryPriority.CLIENT_BLOCKED;
  }

  static long sumBytes(List<Holder> holders) {
    return holders.stream().mapToLong(Holder::bytes).sum();
  }
}
