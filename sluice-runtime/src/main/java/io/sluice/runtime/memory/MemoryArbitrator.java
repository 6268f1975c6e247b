package io.sluice.runtime.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides who gets memory when a pool has too little; see docs/memory.md. Thread-safe.
 *
 * <p>A request that fits, and passes no waiting one of its priority or a higher one, is granted on
 * its caller's thread. The others wait for a round, which grants them in order and revokes memory
 * for the first one that does not fit. Rounds run one at a time on the event loop, without a lock.
 */
public final class MemoryArbitrator {
  /**
   * The attempts of one priority are admitted up to this share of the pool. More of them would add
   * no throughput, and would evict the cache. Client-blocked attempts may keep the same share.
   */
  private static final double PRIORITY_SHARE = 0.25;

  /** Priorities change and caches unpin entries without notice, so rounds repeat this often. */
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Client-blocked attempts have this time to spill before their results are spooled. */
  private static final long SPOOL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A waiting request in one round.
   *
   * @param isUrgent whether others wait for its attempt, which is the oldest or has been revoked
   */
  private record Candidate(
      MemoryRequest<?> request, MemoryPriority priority, boolean isUrgent, long tenantBytes) {}

  private static final Comparator<Candidate> GRANT_ORDER =
      Comparator.comparing((Candidate candidate) -> !candidate.isUrgent())
          .thenComparing(Candidate::priority)
          .thenComparingLong(Candidate::tenantBytes)
          .thenComparing(candidate -> candidate.request() instanceof MemoryRequest.Admission)
          .thenComparingLong(candidate -> candidate.request().query.getOwner().getArrivalOrder());

  private final MemoryPool pool;
  private final Clock clock;
  private final EventLoop eventLoop;
  private final MemoryRevoker revoker;

  @GuardedBy("this")
  private final Set<QueryMemory> attempts = new LinkedHashSet<>();

  @GuardedBy("this")
  private final Set<MemoryRequest<?>> requests = new LinkedHashSet<>();

  /** The calls of {@link #scheduleRound} that no round has handled yet. */
  private final AtomicInteger pendingCallCount = new AtomicInteger();

  private final AtomicBoolean isTimerScheduled = new AtomicBoolean();
  private volatile int requestCount;

  /**
   * Whether the last round has left only admissions above their priority's share. Those wait for
   * the end of an attempt or for the timer, instead of costing a round for each released buffer.
   */
  private volatile boolean waitsOnlyForShares;

  /** The highest priority at which a request lacks memory. No request of this or less passes it. */
  private volatile @Nullable MemoryPriority exhaustedPriority;

  /** When client-blocked attempts were last within their share. Confined to the event loop. */
  private long withinShareNanos;

  MemoryArbitrator(MemoryPool pool, Clock clock, EventLoop eventLoop) {
    this.pool = pool;
    this.clock = clock;
    this.eventLoop = eventLoop;
    this.revoker = new MemoryRevoker(pool);
    this.withinShareNanos = clock.getNanos();
  }

  /**
   * Takes memory from attempts whose consumers have stopped, before any request lacks it. The node
   * calls this on its event loop, several times a second.
   */
  public void revokeIdleMemory() {
    long nanos = clock.getNanos();
    long limitBytes = pool.computeQueryShare(PRIORITY_SHARE);
    UsageSnapshot usage = takeSnapshot();
    revoker.removeEndedAttempts();
    long pinnedBytes =
        usage.getHolders().stream().mapToLong(holder -> holder.memory().getPinnedBytes()).sum();
    if (pool.getQueryBytes() + pinnedBytes > limitBytes) {
      for (UsageSnapshot.Holder holder : usage.getHolders()) {
        if (holder.owner().isIdle()) {
          holder.memory().requestIdleSpill();
        }
      }
    }
    if (MemoryRevoker.sumClientBlockedBytes(usage) <= limitBytes) {
      withinShareNanos = nanos;
    } else if (nanos - withinShareNanos >= SPOOL_DELAY_NANOS) {
      revoker.spoolResults(usage, limitBytes, nanos);
    }
    revoker.revokeIdleQuotas(usage, PRIORITY_SHARE, nanos);
  }

  public synchronized int countWaitingAdmissions() {
    return (int) requests.stream().filter(MemoryRequest.Admission.class::isInstance).count();
  }

  /** Returns whether a request of {@code priority} would pass one that lacks memory. */
  boolean isExhausted(MemoryPriority priority) {
    return isAtOrBelow(priority, exhaustedPriority);
  }

  /** Grants {@code request} on the caller's thread if it need not wait. */
  boolean tryGrant(MemoryRequest<?> request) {
    MemoryPriority priority = request.query.getOwner().getPriority();
    return !isExhausted(priority)
        && !exceedsPriorityShare(request, priority, this::takeSnapshot)
        && !(request instanceof MemoryRequest.Admission
            && countBlockedQuotaBytes(request, this::takeSnapshot) > 0)
        && request.tryComplete(selectKind(request, priority)) == null;
  }

  <T> CompletableFuture<T> submitRequest(MemoryRequest<T> request) {
    if (!tryGrant(request)) {
      synchronized (this) {
        requests.add(request);
        requestCount = requests.size();
      }
      var _ = request.result.whenComplete((_, _) -> removeRequest(request));
      scheduleRound();
    }
    return request.result;
  }

  synchronized void addAttempt(QueryMemory query) {
    if (!query.isClosed()) {
      attempts.add(query);
    }
  }

  synchronized List<QueryMemory> listAttempts() {
    return List.copyOf(attempts);
  }

  /** Returns whether {@code query} was admitted. */
  synchronized boolean removeAttempt(QueryMemory query) {
    return attempts.remove(query);
  }

  private void removeRequest(MemoryRequest<?> request) {
    synchronized (this) {
      requests.remove(request);
      requestCount = requests.size();
    }
    if (request.result.isCancelled()) {
      scheduleRound();
    }
  }

  /** Runs a round soon if a request lacks the memory that has just been released or unpinned. */
  void handleRelease() {
    if (!waitsOnlyForShares) {
      scheduleRound();
    }
  }

  /** Runs a round soon if a request waits. */
  void scheduleRound() {
    if ((requestCount > 0 || exhaustedPriority != null)
        && pendingCallCount.getAndIncrement() == 0) {
      eventLoop.execute(this::runRound);
    }
  }

  private void runRound() {
    int callCount = pendingCallCount.get();
    try {
      grantRequests();
    } finally {
      if (requestCount > 0 && isTimerScheduled.compareAndSet(false, true)) {
        eventLoop.scheduleAction(
            ROUND_INTERVAL_NANOS,
            () -> {
              isTimerScheduled.set(false);
              scheduleRound();
            });
      }
      if (pendingCallCount.addAndGet(-callCount) > 0) {
        eventLoop.execute(this::runRound);
      }
    }
  }

  private void grantRequests() {
    waitsOnlyForShares = false;
    UsageSnapshot usage = takeSnapshot();
    MemoryPriority exhausted = null;
    int aboveShareCount = 0;
    for (Candidate candidate : listCandidates(usage)) {
      MemoryRequest<?> request = candidate.request();
      if (request.query.isClosed()) {
        request.result.completeExceptionally(
            new QueryException(SqlState.QUERY_CANCELED, "the attempt has ended"));
      } else if (exceedsPriorityShare(request, candidate.priority(), () -> usage)) {
        aboveShareCount++;
      } else if (!candidate.isUrgent() && isAtOrBelow(candidate.priority(), exhausted)) {
        if (candidate.priority() == MemoryPriority.LIGHT) {
          request.recordDeferral(clock.getNanos());
        }
      } else if (grantOrRevoke(candidate, usage) instanceof MemoryPriority waiting
          && !isAtOrBelow(waiting, exhausted)) {
        exhausted = waiting;
      }
    }
    exhaustedPriority = exhausted;
    waitsOnlyForShares = aboveShareCount > 0 && aboveShareCount == requestCount;
  }

  /** Returns the highest priority that must wait behind the candidate, or null if none must. */
  private @Nullable MemoryPriority grantOrRevoke(Candidate candidate, UsageSnapshot usage) {
    MemoryRequest<?> request = candidate.request();
    MemoryPriority priority = candidate.priority();
    boolean isOldest = usage.isOldest(request.query.getOwner());

    ReservationKind kind =
        candidate.isUrgent() || isOldestOfPriority(request.query.getOwner(), priority, usage)
            ? ReservationKind.URGENT
            : selectKind(request, priority);
    long blockedQuotaBytes = countBlockedQuotaBytes(request, () -> usage);
    QueryMemory.Limit exceeded =
        blockedQuotaBytes > 0 && request instanceof MemoryRequest.Admission
            ? QueryMemory.Limit.TENANT
            : tryComplete(request, kind, usage);
    if (exceeded == null) {
      return null;
    }
    long nanos = clock.getNanos();
    boolean waitsForClient =
        priority == MemoryPriority.CLIENT_BLOCKED && !revoker.isRevoked(request.query);
    long waitedNanos = waitsForClient ? 0 : request.recordRefusal(nanos);
    if (exceeded == QueryMemory.Limit.TENANT && blockedQuotaBytes > 0 && priority.isRunning()) {
      revoker.revokeForQuota(usage, request, priority, blockedQuotaBytes, waitedNanos, nanos);
      return null;
    } else if (request instanceof MemoryRequest.Grant
        && request.getBytes() > pool.getMaxAwaitedBytes()) {
      failRequest(request, exceeded);
      return null;
    } else if (exceeded != QueryMemory.Limit.NODE
        || request.getBytes() > request.query.getMaxBytes()) {
      handleOwnLimit(request, exceeded, waitedNanos);
      return null;
    } else if (waitsForClient || priority == MemoryPriority.SERVICE) {
      return priority;
    }
    long missingBytes = pool.computeMissingBytes(request.query, request.getBytes(), kind);
    revoker.spoolResults(usage, pool.computeQueryShare(PRIORITY_SHARE), nanos);
    if (revoker.revokeForRequest(usage, request, priority, missingBytes, waitedNanos, nanos)) {
      // What the oldest attempt preempts must not go to others, or it would preempt them forever.
      return isOldest && waitedNanos >= MemoryRevoker.REVOCATION_TIMEOUT_NANOS
          ? MemoryPriority.LIGHT
          : priority;
    } else if (isOldest && waitedNanos >= MemoryRevoker.MAX_WAIT_NANOS) {
      failRequest(request, exceeded);
    } else if (!priority.isHigherThan(MemoryPriority.MEDIUM)
        || !waitsForOldest(request, priority, missingBytes, usage)) {
      return null;
    } else if (request instanceof MemoryRequest.Admission admission) {
      // The attempt then succeeds in less memory, or reports its failure.
      admission.isReduced |= waitedNanos >= 2 * MemoryRevoker.REVOCATION_TIMEOUT_NANOS;
    } else if (waitedNanos >= MemoryRevoker.MAX_WAIT_NANOS) {
      failRequest(request, exceeded);
    }
    return null;
  }

  /** Returns whether only the end of a heavier attempt, which may take hours, makes room. */
  private static boolean waitsForOldest(
      MemoryRequest<?> request, MemoryPriority priority, long missingBytes, UsageSnapshot usage) {
    long otherBytes = 0;
    boolean hasFixedOldest = false;
    for (UsageSnapshot.Holder holder : usage.getHolders()) {
      if (usage.isOldest(holder.owner())) {
        hasFixedOldest =
            priority.isHigherThan(holder.priority()) && !holder.memory().hasSpillableState();
      } else if (holder.memory() != request.query) {
        otherBytes += holder.bytes();
      }
    }
    return hasFixedOldest && otherBytes < missingBytes;
  }

  /**
   * Returns the bytes that client-blocked attempts must free before {@code request} fits in its
   * tenant's limit. It is 0 if it fits, or if it needs the memory of running attempts.
   */
  private static long countBlockedQuotaBytes(
      MemoryRequest<?> request, Supplier<UsageSnapshot> usage) {
    if (!(request.query.findQuota() instanceof MemoryQuota quota)
        || request.requestedBytes <= quota.getFreeBytes()) {
      return 0;
    }
    long missingBytes = request.requestedBytes - quota.getFreeBytes();
    long blockedBytes =
        MemoryRevoker.sumBytes(MemoryRevoker.listQuotaVictims(usage.get(), request.query));
    return blockedBytes >= missingBytes ? missingBytes : 0;
  }

  private static QueryMemory.@Nullable Limit tryComplete(
      MemoryRequest<?> request, ReservationKind kind, UsageSnapshot usage) {
    QueryMemory.Limit exceeded = request.tryComplete(kind);
    if (exceeded == null && request instanceof MemoryRequest.Admission) {
      usage.addAttempt(request.query);
    }
    return exceeded;
  }

  /** A request above the limit of its query or tenant waits only while those can free memory. */
  private static void handleOwnLimit(
      MemoryRequest<?> request, QueryMemory.Limit exceeded, long waitedNanos) {
    QueryMemory query = request.query;
    if (request.getBytes() > query.getMaxBytes()
        || waitedNanos >= MemoryRevoker.MAX_WAIT_NANOS
        || (waitedNanos >= MemoryRevoker.REVOCATION_TIMEOUT_NANOS && !query.canReleaseMemory())) {
      failRequest(request, exceeded);
    } else if (waitedNanos >= MemoryRevoker.REVOCATION_DELAY_NANOS) {
      query.requestIdleSpill();
    }
  }

  private static void failRequest(MemoryRequest<?> request, QueryMemory.Limit exceeded) {
    request.result.completeExceptionally(
        request.query.createOutOfMemoryError(exceeded, request.getBytes()));
  }

  private boolean exceedsPriorityShare(
      MemoryRequest<?> request, MemoryPriority priority, Supplier<UsageSnapshot> usage) {
    return request instanceof MemoryRequest.Admission
        && request.query.getOwner().obeysPriorityShare()
        && pool.getQueryBytes() + request.getBytes() > pool.computeQueryShare(PRIORITY_SHARE)
        && !usage
            .get()
            .allowsAdmission(priority, request.query.getOwner().getTenant(), request.getBytes());
  }

  private List<Candidate> listCandidates(UsageSnapshot usage) {
    List<MemoryRequest<?>> waitingRequests;
    synchronized (this) {
      waitingRequests = List.copyOf(requests);
    }
    List<Candidate> candidates = new ArrayList<>(waitingRequests.size());
    for (MemoryRequest<?> request : waitingRequests) {
      MemoryOwner owner = request.query.getOwner();
      MemoryPriority priority = owner.getPriority();
      boolean isUrgent =
          !(request instanceof MemoryRequest.Admission)
              && (isOldestOfPriority(owner, priority, usage) || revoker.isRevoked(request.query));
      candidates.add(
          new Candidate(
              request, priority, isUrgent, usage.countCompetingBytes(priority, owner.getTenant())));
    }
    candidates.sort(GRANT_ORDER);
    // What a tenant is about to be granted counts too, or one round would serve its whole backlog.
    Map<Map.Entry<MemoryPriority, String>, Long> earlierBytes = new HashMap<>();
    candidates.replaceAll(candidate -> {
      MemoryRequest<?> request = candidate.request();
      var key = Map.entry(candidate.priority(), request.query.getOwner().getTenant());
      long addedBytes = earlierBytes.getOrDefault(key, 0L);
      if (!(request instanceof MemoryRequest.Admission)) {
        earlierBytes.put(key, addedBytes + usage.computeCharge(request.getBytes()));
      }
      return new Candidate(
          request,
          candidate.priority(),
          candidate.isUrgent(),
          candidate.tenantBytes() + addedBytes);
    });
    candidates.sort(GRANT_ORDER);
    return candidates;
  }

  private UsageSnapshot takeSnapshot() {
    return new UsageSnapshot(listAttempts(), pool.computeQueryShare(PRIORITY_SHARE));
  }

  /** Returns whether {@code owner} is the oldest of all running attempts, or of the light ones. */
  private static boolean isOldestOfPriority(
      MemoryOwner owner, MemoryPriority priority, UsageSnapshot usage) {
    return usage.isOldest(owner)
        || (priority == MemoryPriority.LIGHT && usage.isOldestLight(owner));
  }

  private static ReservationKind selectKind(MemoryRequest<?> request, MemoryPriority priority) {
    return request instanceof MemoryRequest.Admission admission
            && !admission.isReduced
            && priority != MemoryPriority.LIGHT
        ? ReservationKind.DEFERRABLE
        : ReservationKind.QUEUED;
  }

  private static boolean isAtOrBelow(MemoryPriority priority, @Nullable MemoryPriority bound) {
    return bound != null && !priority.isHigherThan(bound);
  }
}
