package io.sluice.runtime.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.scheduler.Waker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The memory cap of one node, shared by queries and caches. Thread-safe.
 *
 * <p>Invariant: {@code queryBytes + cacheBytes <= capacityBytes}. Caches fill what queries leave
 * free. Under pressure the pool evicts unprotected cache entries, then asks the largest queries to
 * spill, and only then evicts protected entries. Callbacks run outside the lock.
 */
public final class MemoryPool {
  /** Above this share of the capacity in queries, those with more than a fair share spill. */
  private static final double SPILL_THRESHOLD = 0.55;

  /** Above this share in queries, those whose consumers have stopped spill. */
  private static final double IDLE_SPILL_THRESHOLD = 0.25;

  /** The share up to which queries with less than a fair share grow while larger ones spill. */
  private static final double SPILLABLE_LIMIT = 0.7;

  /** The share up to which queries are admitted and buffers grow. The rest is headroom. */
  private static final double DEFERRABLE_LIMIT = 0.8;

  /** The share that small queries together may hold, however much the large ones have. */
  private static final double SMALL_QUERIES_SHARE = 0.04;

  /**
   * The share up to which admitted queries may reserve {@link #LARGE_VALUE_BYTES} or more at once.
   */
  private static final double LARGE_VALUE_LIMIT = 0.95;

  private static final long LARGE_VALUE_BYTES = 2 << 20;

  /** Below this share in queries, spillable state displaces protected cache entries too. */
  private static final double GUARANTEED_QUERY_SHARE = 0.4;

  /** Caches stop growing at this share of the capacity, so that light queries need not evict. */
  private static final double CACHE_LIMIT = 0.95;

  /**
   * The state of large queries and the caches beside it leave this share free, up to {@link
   * #MAX_SPILL_HEADROOM_BYTES}. Entries that are being loaded or read cannot be evicted, so only
   * this keeps room for the buffers of a spill.
   */
  private static final double SPILL_HEADROOM_SHARE = 0.1;

  private static final long MAX_SPILL_HEADROOM_BYTES = 64 << 20;

  /**
   * This share, up to {@link #MAX_LIGHT_SHARE_BYTES}, remains for the scans of light queries when
   * many others grow together.
   */
  private static final double LIGHT_SHARE = 1.0 / 16;

  private static final long MAX_LIGHT_SHARE_BYTES = 64 << 20;

  /** The most that {@link PinnedMemory} may hold. */
  private static final double PINNED_LIMIT = 0.5;

  /** The most that {@link SharedReservations} may hold. It is less than the headroom. */
  private static final double SHARED_LIMIT = 1.0 / 16;

  /** A query that holds at least this share counts when the fair share is computed. */
  private static final double LARGE_QUERY_SHARE = 1.0 / 128;

  private final long capacityBytes;
  private final long largeQueryBytes;
  private final long spillHeadroomBytes;
  private final List<EvictableCache> caches = new CopyOnWriteArrayList<>();
  private final PagePool pagePool;
  private final MemoryArbitrator arbitrator = new MemoryArbitrator();
  private final SharedReservations sharedReservations;

  @GuardedBy("this")
  private final Set<QueryMemory> largeQueries = new LinkedHashSet<>();

  @GuardedBy("this")
  private final Set<Waker> waiters = new LinkedHashSet<>();

  @GuardedBy("this")
  private long queryBytes;

  @GuardedBy("this")
  private long cacheBytes;

  /** The part of {@link #cacheBytes} that cannot be evicted. */
  @GuardedBy("this")
  private long pinnedBytes;

  @GuardedBy("this")
  private long peakBytes;

  public MemoryPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.largeQueryBytes = computeShare(LARGE_QUERY_SHARE);
    this.spillHeadroomBytes =
        Math.min(computeShare(SPILL_HEADROOM_SHARE), MAX_SPILL_HEADROOM_BYTES);
    this.pagePool = new PagePool(new CacheMemory(this), capacityBytes / 8);
    this.sharedReservations =
        new SharedReservations(new CacheMemory(this), computeShare(SHARED_LIMIT));
    caches.add(pagePool::evictPages);
  }

  /**
   * Admits a query with {@code minimumBytes} that only it can use, or returns null.
   *
   * @param limitBytes the most that the query may reserve on this node
   */
  public @Nullable QueryMemory tryAdmitQuery(long minimumBytes, long limitBytes) {
    return tryAdmitQuery(minimumBytes, limitBytes, null);
  }

  /** Admits a query whose reservations also count toward {@code quota}, or returns null. */
  public @Nullable QueryMemory tryAdmitQuery(
      long minimumBytes, long limitBytes, @Nullable MemoryQuota quota) {
    QueryMemory query = new QueryMemory(this, minimumBytes, limitBytes, quota);
    return tryReserveQuery(query, minimumBytes, ReservationKind.DEFERRABLE) ? query : null;
  }

  /**
   * Like {@link #tryAdmitQuery}, but also above the share at which that refuses. Running queries
   * need this headroom, so the caller must bound what it admits here.
   */
  public @Nullable QueryMemory tryAdmitQueryInHeadroom(
      long minimumBytes, long limitBytes, @Nullable MemoryQuota quota) {
    QueryMemory query = new QueryMemory(this, minimumBytes, limitBytes, quota);
    return tryReserveQuery(query, minimumBytes, ReservationKind.REQUIRED) ? query : null;
  }

  /** Creates a reservation with no minimum and no limit, for node services and tests. */
  public QueryMemory createQueryMemory() {
    return new QueryMemory(this, 0, Long.MAX_VALUE, null);
  }

  /** Registers a cache. Caches are asked to evict in the order of their registration. */
  public CacheMemory registerCache(EvictableCache cache) {
    caches.add(cache);
    return new CacheMemory(this);
  }

  /** Calls {@code waker} once, when a query next returns memory to the pool. */
  public synchronized void addWaiter(Waker waker) {
    waiters.add(waker);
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

  /** Returns the bytes that queries hold. */
  public synchronized long getQueryBytes() {
    return queryBytes;
  }

  public synchronized long getPeakBytes() {
    return peakBytes;
  }

  MemoryArbitrator getArbitrator() {
    return arbitrator;
  }

  SharedReservations getSharedReservations() {
    return sharedReservations;
  }

  synchronized boolean isAboveIdleSpillThreshold() {
    return queryBytes > computeQueryShare(IDLE_SPILL_THRESHOLD);
  }

  boolean tryReserveQuery(QueryMemory query, long bytes, ReservationKind kind) {
    while (true) {
      long missingBytes = 0;
      long excessBytes;
      boolean withinLimit;
      boolean mayEvictProtected;
      synchronized (this) {
        long targetBytes = queryBytes + bytes;
        withinLimit = targetBytes <= computeLimit(query, bytes, kind);
        excessBytes = targetBytes - computeQueryShare(SPILL_THRESHOLD);
        boolean isLargeState =
            kind == ReservationKind.SPILLABLE && query.getGrantedBytes() + bytes >= largeQueryBytes;
        mayEvictProtected =
            !isLargeState || targetBytes <= computeQueryShare(GUARANTEED_QUERY_SHARE);
        if (withinLimit) {
          long freeBytes = isLargeState ? spillHeadroomBytes : computeLightShare(query, bytes);
          missingBytes = targetBytes + cacheBytes - capacityBytes + freeBytes;
          if (missingBytes <= 0) {
            recordReservation(query, bytes);
          }
        }
      }
      if (withinLimit && missingBytes > 0 && evictCaches(missingBytes, mayEvictProtected)) {
        continue;
      }
      if (excessBytes > 0) {
        requestSpill(excessBytes);
      }
      return withinLimit && missingBytes <= 0;
    }
  }

  void releaseQuery(QueryMemory query, long bytes) {
    if (bytes == 0) {
      return;
    }
    List<Waker> wakers;
    synchronized (this) {
      removeQueryBytes(query, bytes);
      wakers = waiters.isEmpty() ? List.of() : List.copyOf(waiters);
      waiters.clear();
    }
    arbitrator.grantRequests();
    wakers.forEach(Waker::wake);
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
    long headroomBytes = largeQueries.isEmpty() ? 0 : spillHeadroomBytes;
    if (queryBytes + cacheBytes + bytes
        > Math.min(computeShare(CACHE_LIMIT), capacityBytes - headroomBytes)) {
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
    peakBytes = Math.max(peakBytes, queryBytes + cacheBytes);
    if (query.getGrantedBytes() + bytes >= largeQueryBytes) {
      largeQueries.add(query);
    }
  }

  /** Returns the most that all queries may hold after this reservation. */
  @GuardedBy("this")
  private long computeLimit(QueryMemory query, long bytes, ReservationKind kind) {
    return switch (kind) {
      case REQUIRED ->
          bytes < LARGE_VALUE_BYTES || !query.hasMinimum()
              ? capacityBytes
              : computeQueryShare(LARGE_VALUE_LIMIT);
      case DEFERRABLE -> computeDeferrableLimit(query, bytes);
      case SPILLABLE -> {
        long targetBytes = query.getGrantedBytes() + bytes;
        if (targetBytes < largeQueryBytes) {
          yield computeDeferrableLimit(query, bytes);
        }
        long fairBytes = computeQueryShare(SPILL_THRESHOLD) / Math.max(1, largeQueries.size());
        yield computeQueryShare(targetBytes <= fairBytes ? SPILLABLE_LIMIT : SPILL_THRESHOLD);
      }
    };
  }

  /**
   * Returns the bytes that a reservation must leave free. Queries that start together are all
   * admitted before any has grown, so they and the cache entries that they use can fill the pool.
   */
  @GuardedBy("this")
  private long computeLightShare(QueryMemory query, long bytes) {
    long grantedBytes = query.getGrantedBytes();
    return query.leavesLightShare()
            && grantedBytes + bytes >= largeQueryBytes
            && queryBytes + cacheBytes - grantedBytes > computeShare(DEFERRABLE_LIMIT)
        ? Math.min(computeShare(LIGHT_SHARE), MAX_LIGHT_SHARE_BYTES)
        : 0;
  }

  /**
   * Large queries can exceed the limit with what they require, which must not shut out the small
   * ones.
   */
  @GuardedBy("this")
  private long computeDeferrableLimit(QueryMemory query, long bytes) {
    long limitBytes = computeQueryShare(DEFERRABLE_LIMIT);
    long smallBytes = computeQueryShare(SMALL_QUERIES_SHARE);
    if (queryBytes + bytes <= limitBytes || query.getGrantedBytes() + bytes >= smallBytes) {
      return limitBytes;
    }
    long largeBytes =
        largeQueries.stream()
            .mapToLong(QueryMemory::getGrantedBytes)
            .filter(grantedBytes -> grantedBytes >= smallBytes)
            .sum();
    return Math.min(largeBytes, computeQueryShare(LARGE_VALUE_LIMIT)) + smallBytes;
  }

  boolean evictCaches(long bytes, boolean mayEvictProtected) {
    return evictEntries(bytes, false) || (mayEvictProtected && evictEntries(bytes, true));
  }

  private boolean evictEntries(long bytes, boolean includeProtected) {
    for (EvictableCache cache : caches) {
      if (cache.evictBytes(bytes, includeProtected) > 0) {
        return true;
      }
    }
    return false;
  }

  /** Asks the largest queries to spill until their requested accounts hold {@code bytes}. */
  private void requestSpill(long bytes) {
    record Candidate(QueryMemory query, long grantedBytes) {}
    List<Candidate> candidates = new ArrayList<>();
    synchronized (this) {
      largeQueries.forEach(query -> candidates.add(new Candidate(query, query.getGrantedBytes())));
    }
    candidates.sort(Comparator.comparingLong(Candidate::grantedBytes).reversed());
    long remainingBytes = bytes;
    for (int index = 0; index < candidates.size() && remainingBytes > 0; index++) {
      remainingBytes -= candidates.get(index).query().requestSpill(remainingBytes);
    }
  }

  /**
   * Returns a share of what queries can use, so that pinned memory does not take their headroom.
   */
  @GuardedBy("this")
  private long computeQueryShare(double fraction) {
    return (long) ((double) (capacityBytes - pinnedBytes) * fraction);
  }

  private long computeShare(double fraction) {
    return (long) (capacityBytes * fraction);
  }
}
