package io.sluice.runtime.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The ledger of one node's memory, which queries and caches share. Thread-safe.
 *
 * <p>Invariant: {@code queryBytes + cacheBytes <= capacityBytes}. Caches fill what queries leave
 * free, except for the <em>reserve</em>. That is for steps that have begun and cannot wait: an
 * attempt that takes from it reads no further input until the {@link MemoryArbitrator} allows that.
 * Callbacks run outside the lock.
 */
public final class MemoryPool {
  /** Above this share of the capacity in queries, those with more than a fair share spill. */
  private static final double SPILL_THRESHOLD = 0.55;

  /** The share in queries up to which {@link ReservationKind#DEFERRABLE} reservations succeed. */
  private static final double DEFERRABLE_LIMIT = 0.8;

  /** Below this share in queries, the state of heavy ones displaces protected cache entries too. */
  private static final double GUARANTEED_QUERY_SHARE = 0.4;

  /** A query that holds at least this share counts when the fair share is computed. */
  private static final double LARGE_QUERY_SHARE = 1.0 / 128;

  /** A light query that holds more than this share spills like a heavy one. */
  private static final double LIGHT_STATE_LIMIT = 1.0 / 8;

  /** The size of the reserve, as long as that is between a twentieth and a tenth of the pool. */
  private static final long RESERVE_BYTES = 64 << 20;

  /** The share of the pool up to which caches grow without replacing their entries. */
  private static final double SPARE_MEMORY_LIMIT = 0.85;

  /** The most that {@link PinnedMemory} may hold. */
  private static final double PINNED_LIMIT = 0.5;

  private static final EventLoop CALLER_THREAD =
      new EventLoop() {
        @Override
        public void execute(Runnable action) {
          action.run();
        }

        @Override
        public Timeout scheduleAction(long delayNanos, Runnable action) {
          return () -> {};
        }
      };

  private final long capacityBytes;
  private final long largeQueryBytes;
  private final long reserveBytes;
  private final List<EvictableCache> caches = new CopyOnWriteArrayList<>();
  private final PagePool pagePool = new PagePool();
  private final MemoryArbitrator arbitrator;
  private final MissRate lightMissRate;
  private final Clock clock;
  private volatile @Nullable HeapGuard heapGuard;

  @GuardedBy("this")
  private final RecentPeak recentQueryBytes;

  @GuardedBy("this")
  private final Set<QueryMemory> largeQueries = new LinkedHashSet<>();

  @GuardedBy("this")
  private long queryBytes;

  @GuardedBy("this")
  private long cacheBytes;

  /** The part of {@link #cacheBytes} that cannot be evicted. */
  @GuardedBy("this")
  private long pinnedBytes;

  @GuardedBy("this")
  private long peakBytes;

  /**
   * Creates a pool for a tool or test. Its requests are retried by releases, and never time out.
   */
  public MemoryPool(long capacityBytes) {
    this(capacityBytes, Clock.SYSTEM);
  }

  /** Creates such a pool with the test's {@code clock}. */
  public MemoryPool(long capacityBytes, Clock clock) {
    this(capacityBytes, clock, CALLER_THREAD);
  }

  public MemoryPool(long capacityBytes, Clock clock, EventLoop eventLoop) {
    this.capacityBytes = capacityBytes;
    this.largeQueryBytes = computeShare(LARGE_QUERY_SHARE);
    this.reserveBytes = Math.clamp(RESERVE_BYTES, capacityBytes / 20, capacityBytes / 10);
    this.lightMissRate = new MissRate(clock);
    this.clock = clock;
    this.recentQueryBytes = new RecentPeak(clock.getNanos());
    this.arbitrator = new MemoryArbitrator(this, clock, eventLoop);
  }

  /**
   * Creates the empty reservation of an attempt, which has yet to be admitted.
   *
   * @param limitBytes the most that the attempt may reserve on this node
   * @param quota what its reservations count toward as well
   */
  public QueryMemory createAttemptMemory(
      MemoryOwner owner, long limitBytes, @Nullable MemoryQuota quota) {
    return new QueryMemory(this, owner, limitBytes, quota);
  }

  /** Returns a reservation with {@code minimumBytes} that belongs to no attempt, or null. */
  public @Nullable QueryMemory tryAdmitQuery(long minimumBytes, long limitBytes) {
    QueryMemory query = new QueryMemory(this, ServiceOwner.INSTANCE, limitBytes, null);
    return query.tryReserveMinimum(minimumBytes, ReservationKind.DEFERRABLE) ? query : null;
  }

  /** Creates a reservation with no minimum and no limit, for node services and tests. */
  public QueryMemory createQueryMemory() {
    return new QueryMemory(this, ServiceOwner.INSTANCE, Long.MAX_VALUE, null);
  }

  /** Registers a cache. Caches are asked to evict in the order of their registration. */
  public CacheMemory registerCache(EvictableCache cache) {
    caches.add(cache);
    return new CacheMemory(this);
  }

  /** Starts a {@link HeapGuard}, if this pool is the only one of a node's process. */
  public void startHeapGuard() {
    if (Boolean.getBoolean(HeapGuard.ENABLED_PROPERTY) && JvmHeap.findHeap() instanceof Heap heap) {
      startHeapGuard(heap);
      AllocationMeter.setProcessGuard(heapGuard);
    }
  }

  void startHeapGuard(Heap heap) {
    heapGuard = new HeapGuard(this, heap);
  }

  @Nullable HeapGuard findHeapGuard() {
    return heapGuard;
  }

  public PagePool getPagePool() {
    return pagePool;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns the bytes that queries and caches hold. */
  public synchronized long getUsedBytes() {
    return queryBytes + cacheBytes;
  }

  /**
   * Returns the bytes that caches hold, plus the most that queries have recently held. A cache that
   * grew into the difference to {@link #getUsedBytes} would soon have to evict again.
   */
  public synchronized long computeDemandedBytes() {
    return cacheBytes + recentQueryBytes.computePeak(queryBytes, clock.getNanos());
  }

  /** Returns whether a cache can grow by {@code bytes} without causing an eviction soon. */
  public boolean hasSpareBytes(long bytes) {
    return computeDemandedBytes() + bytes <= computeShare(SPARE_MEMORY_LIMIT);
  }

  /** Returns the bytes that queries hold. */
  public synchronized long getQueryBytes() {
    return queryBytes;
  }

  public synchronized long getPeakBytes() {
    return peakBytes;
  }

  /** Returns the largest grant that is worth a wait. A larger one needs the reserve in any case. */
  long getMaxAwaitedBytes() {
    return capacityBytes - reserveBytes;
  }

  MissRate getLightMissRate() {
    return lightMissRate;
  }

  public MemoryArbitrator getArbitrator() {
    return arbitrator;
  }

  /** A spill would multiply the cost of a small or light query, and free little of the pool. */
  boolean isWorthSpilling(QueryMemory query, long bytes) {
    return !isSmall(bytes)
        && (bytes > computeShare(LIGHT_STATE_LIMIT)
            || query.getOwner().getPriority() != MemoryPriority.LIGHT);
  }

  boolean isSmall(long bytes) {
    return bytes < largeQueryBytes;
  }

  /** Reserves {@code bytes}, and evicts cache entries for them. Returns whether they fit. */
  boolean tryReserveQuery(QueryMemory query, long bytes, ReservationKind kind) {
    boolean isHeavyState =
        kind == ReservationKind.SPILLABLE
            && isWorthSpilling(query, query.getGrantedBytes() + bytes);
    boolean canEvict = true;
    while (true) {
      long overdraftBytes;
      long excessBytes;
      boolean withinLimit;
      boolean isReserved;
      boolean mayEvictProtected;
      synchronized (this) {
        long targetBytes = queryBytes + bytes;
        withinLimit = targetBytes <= computeQueryLimit(query, bytes, kind);
        excessBytes = targetBytes - computeQueryShare(SPILL_THRESHOLD);
        mayEvictProtected =
            !isHeavyState || targetBytes <= computeQueryShare(GUARANTEED_QUERY_SHARE);
        overdraftBytes = computeOverdraft(bytes);
        isReserved =
            withinLimit && overdraftBytes <= (canEvict ? 0 : computeMaxOverdraft(query, kind));
        if (isReserved) {
          recordReservation(query, bytes);
        }
      }
      if (withinLimit && !isReserved && canEvict) {
        canEvict = evictCaches(overdraftBytes, mayEvictProtected);
        continue;
      }
      if (isReserved && overdraftBytes > 0 && bytes > 0) {
        query.setOverdrawn(true);
      }
      if (excessBytes > 0 && bytes > 0) {
        requestSpill(excessBytes);
      }
      return isReserved;
    }
  }

  /** Returns the bytes that others must release before a reservation can succeed. */
  synchronized long computeMissingBytes(QueryMemory query, long bytes, ReservationKind kind) {
    long excessBytes = queryBytes + bytes - computeQueryLimit(query, bytes, kind);
    // Above the limit for queries, the caches have not been asked to evict.
    long evictableBytes = excessBytes > 0 ? cacheBytes - pinnedBytes : 0;
    return Math.max(
        excessBytes, computeOverdraft(bytes) - evictableBytes - computeMaxOverdraft(query, kind));
  }

  void releaseQuery(QueryMemory query, long bytes) {
    if (bytes > 0) {
      synchronized (this) {
        removeQueryBytes(query, bytes);
      }
      arbitrator.handleRelease();
    }
  }

  synchronized void transferToCache(QueryMemory query, long bytes) {
    removeQueryBytes(query, bytes);
    cacheBytes += bytes;
  }

  @GuardedBy("this")
  private void removeQueryBytes(QueryMemory query, long bytes) {
    queryBytes -= bytes;
    if (!largeQueries.isEmpty() && query.getGrantedBytes() < largeQueryBytes) {
      largeQueries.remove(query);
    }
  }

  synchronized boolean tryReserveCache(long bytes) {
    if (computeOverdraft(bytes) > 0) {
      return false;
    }
    cacheBytes += bytes;
    peakBytes = Math.max(peakBytes, queryBytes + cacheBytes);
    return true;
  }

  boolean tryResizePinned(long addedBytes, long headroomBytes) {
    long missingBytes;
    do {
      synchronized (this) {
        if (addedBytes > 0 && pinnedBytes + addedBytes + headroomBytes > getPinnedLimitBytes()) {
          return false;
        }
        missingBytes = queryBytes + cacheBytes + addedBytes - capacityBytes;
        if (missingBytes <= 0) {
          pinnedBytes += addedBytes;
          cacheBytes += addedBytes;
          peakBytes = Math.max(peakBytes, queryBytes + cacheBytes);
          return true;
        }
      }
    } while (evictCaches(missingBytes, true));
    return false;
  }

  long getPinnedLimitBytes() {
    return computeShare(PINNED_LIMIT);
  }

  synchronized void releaseCache(long bytes) {
    cacheBytes -= bytes;
  }

  @GuardedBy("this")
  private void recordReservation(QueryMemory query, long bytes) {
    queryBytes += bytes;
    recentQueryBytes.recordValue(queryBytes);
    peakBytes = Math.max(peakBytes, queryBytes + cacheBytes);
    if (query.getGrantedBytes() + bytes >= largeQueryBytes) {
      largeQueries.add(query);
    }
  }

  /** Returns the most that all queries may hold after this reservation. */
  @GuardedBy("this")
  private long computeQueryLimit(QueryMemory query, long bytes, ReservationKind kind) {
    if (kind != ReservationKind.SPILLABLE) {
      return kind == ReservationKind.DEFERRABLE
          ? computeQueryShare(DEFERRABLE_LIMIT)
          : capacityBytes;
    }
    long targetBytes = query.getGrantedBytes() + bytes;
    long thresholdBytes = computeQueryShare(SPILL_THRESHOLD);
    return !isWorthSpilling(query, targetBytes)
        ? capacityBytes
        : targetBytes <= thresholdBytes / Math.max(1, largeQueries.size())
            ? computeQueryShare(DEFERRABLE_LIMIT)
            : thresholdBytes;
  }

  /** Returns how much of the reserve would be in use with another {@code bytes}, if positive. */
  @GuardedBy("this")
  private long computeOverdraft(long bytes) {
    return queryBytes + cacheBytes + bytes - (capacityBytes - reserveBytes);
  }

  /** An attempt that can be retried unnoticed leaves half of the reserve to those that cannot. */
  private long computeMaxOverdraft(QueryMemory query, ReservationKind kind) {
    return switch (kind) {
      case SPILLABLE, DEFERRABLE, QUEUED -> 0;
      case URGENT -> reserveBytes / 2;
      case REQUIRED ->
          query.isAttempt() && !query.getOwner().isDelivering() ? reserveBytes / 2 : reserveBytes;
    };
  }

  boolean evictCaches(long bytes, boolean mayEvictProtected) {
    return evictEntries(bytes, false) > 0 || (mayEvictProtected && evictEntries(bytes, true) > 0);
  }

  /** Evicts {@code bytes}, protected entries last. Returns less if no more can be evicted. */
  long evictCacheBytes(long bytes) {
    long totalBytes = 0;
    for (boolean includeProtected : new boolean[] {false, true}) {
      long evictedBytes = 1;
      while (evictedBytes > 0 && totalBytes < bytes) {
        evictedBytes = evictEntries(bytes - totalBytes, includeProtected);
        totalBytes += evictedBytes;
      }
    }
    return totalBytes;
  }

  /** Returns the bytes of the first cache that evicts any. */
  private long evictEntries(long bytes, boolean includeProtected) {
    for (EvictableCache cache : caches) {
      long evictedBytes = cache.evictBytes(bytes, includeProtected);
      if (evictedBytes > 0) {
        return evictedBytes;
      }
    }
    return 0;
  }

  /** Asks the largest queries to spill until their requested accounts hold {@code bytes}. */
  private void requestSpill(long bytes) {
    record Candidate(QueryMemory query, long grantedBytes) {}
    List<Candidate> candidates = new ArrayList<>();
    synchronized (this) {
      largeQueries.forEach(query -> candidates.add(new Candidate(query, query.getGrantedBytes())));
    }
    candidates.removeIf(candidate -> !isWorthSpilling(candidate.query(), candidate.grantedBytes()));
    candidates.sort(Comparator.comparingLong(Candidate::grantedBytes).reversed());
    long remainingBytes = bytes;
    for (int index = 0; index < candidates.size() && remainingBytes > 0; index++) {
      remainingBytes -= candidates.get(index).query().requestSpill(remainingBytes);
    }
  }

  /** Returns a share of the capacity that {@link PinnedMemory} leaves to queries. */
  synchronized long computeQueryShare(double fraction) {
    return (long) ((double) (capacityBytes - pinnedBytes) * fraction);
  }

  private long computeShare(double fraction) {
    return (long) (capacityBytes * fraction);
  }
}
