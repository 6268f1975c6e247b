package io.sluice.runtime.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.scheduler.Waker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The reservation of one query on one node. Thread-safe.
 *
 * <p>Invariant: {@code usedBytes <= grantedBytes}, and {@code minimumBytes <= grantedBytes} until
 * the query is closed. The pool is never called under this object's lock, because it evicts caches
 * and inspects other queries.
 */
public final class QueryMemory {
  /** State of this size spills with its full fan-out, so that more of it saves little work. */
  public static final long WORKING_STATE_BYTES = 8 << 20;

  /** While the cache is short, one operator's instances keep this fraction of the pool. */
  private static final int CONTENDED_POOL_DIVISOR = 24;

  private static final long OVER_QUERY_LIMIT = -1;
  private static final long OVER_QUOTA = -2;

  /** The least amount that a query takes from the pool or returns to it at a time. */
  private static final long GRANULE_BYTES = 64 << 10;

  /**
   * Reservations that can wait leave this fraction of the query's limit to the buffers of a spill.
   */
  private static final int SPILL_MARGIN_DIVISOR = 8;

  private static final Comparator<MemoryAccount> SPILL_ORDER =
      Comparator.comparing(MemoryAccount::isLastResort)
          .thenComparingLong(account -> -account.getGrantedBytes());

  private final MemoryPool pool;
  private final MemoryOwner owner;
  private final long limitBytes;
  private final @Nullable MemoryQuota quota;
  private final AtomicLong pinnedBytes = new AtomicLong();
  private final RetainedObjects retainedObjects = new RetainedObjects(this);
  private final AllocationRecord allocations = new AllocationRecord();
  private final AtomicInteger openGrantCount = new AtomicInteger();

  @GuardedBy("this")
  private long minimumBytes;

  @GuardedBy("this")
  private long usedBytes;

  @GuardedBy("this")
  private long peakBytes;

  @GuardedBy("this")
  private @Nullable Set<MemoryAccount> spillableAccounts;

  @GuardedBy("this")
  private @Nullable Set<Runnable> idleListeners;

  private volatile long grantedBytes;
  private volatile boolean isOverdrawn;
  private volatile boolean isClosed;
  private volatile boolean hasMissedCache;

  QueryMemory(MemoryPool pool, MemoryOwner owner, long limitBytes, @Nullable MemoryQuota quota) {
    this.quota = quota;
    this.pool = pool;
    this.owner = owner;
    this.limitBytes = limitBytes;
  }

  /** Admits the attempt with {@code minimumBytes} that only it can use, if that needs no wait. */
  public boolean tryAdmit(long minimumBytes) {
    return pool.getArbitrator().tryGrant(new MemoryRequest.Admission(this, minimumBytes));
  }

  /** Like {@link #tryAdmit}, but waits. {@link #close} withdraws the request. */
  public CompletableFuture<QueryMemory> requestAdmission(long minimumBytes) {
    return pool.getArbitrator().submitRequest(new MemoryRequest.Admission(this, minimumBytes));
  }

  /** Returns whether a step has taken from the pool's reserve since the last continuation. */
  public boolean isOverdrawn() {
    return isOverdrawn;
  }

  /** Waits until an overdrawn attempt may read further input, or has ended. */
  public CompletableFuture<QueryMemory> requestContinuation() {
    return pool.getArbitrator().submitRequest(new MemoryRequest.Continuation(this));
  }

  public MemoryAccount createAccount() {
    return new MemoryAccount(this);
  }

  /**
   * Obtains {@code bytes} that the query cannot continue without, and waits while they do not fit.
   * Cancelling the result withdraws the request. Its dependent actions must not block.
   *
   * <p>The result fails with SQLSTATE 53200 if no wait can help, and with 57014 if the query ends.
   */
  public CompletableFuture<MemoryGrant> requestGrant(long bytes) {
    return pool.getArbitrator().submitRequest(new MemoryRequest.Grant(this, bytes));
  }

  /** Obtains {@code bytes} for optional work such as read-ahead, unless memory is short. */
  public @Nullable MemoryGrant tryGrant(long bytes) {
    MemoryAccount account = createAccount();
    return !pool.getArbitrator().isExhausted(owner.getPriority())
            && account.tryGrow(bytes, ReservationKind.DEFERRABLE) == null
        ? new MemoryGrant(this, account)
        : null;
  }

  /** Records that the query reads rows that the memory cache lacks. */
  public void recordCacheMiss() {
    hasMissedCache = true;
  }

  /**
   * Returns whether one of an operator's {@code instanceCount} instances should spill its {@code
   * stateBytes}, although they fit, because light queries miss the cache that those bytes displace.
   * Only operators whose spill costs little ask this.
   */
  public boolean displacesCache(long stateBytes, int instanceCount) {
    return stateBytes
            > Math.max(
                WORKING_STATE_BYTES,
                pool.getCapacityBytes() / CONTENDED_POOL_DIVISOR / instanceCount)
        && owner.getPriority() != MemoryPriority.LIGHT
        && pool.getLightMissRate().isHigh();
  }

  /** Records that the query has pinned {@code bytes} of a cache, or unpinned them if negative. */
  public void addPinnedBytes(long bytes) {
    pinnedBytes.addAndGet(bytes);
    if (bytes < 0) {
      pool.getArbitrator().handleRelease();
    }
  }

  public long getPinnedBytes() {
    return pinnedBytes.get();
  }

  public MemoryPool getPool() {
    return pool;
  }

  /** Returns the most that the query could reserve if it ran alone. */
  public long getMaxBytes() {
    long maxBytes = Math.min(limitBytes, pool.getCapacityBytes());
    return quota == null ? maxBytes : Math.min(maxBytes, quota.getLimitBytes());
  }

  /** Returns the bytes that the query's accounts hold. */
  public synchronized long getReservedBytes() {
    return usedBytes;
  }

  public synchronized long getPeakBytes() {
    return peakBytes;
  }

  public RetainedObjects getRetainedObjects() {
    return retainedObjects;
  }

  /**
   * Returns the admission minimum and the retained objects to the pool. Bytes that accounts still
   * hold, such as the buffer of a read in progress, return when those accounts release them.
   * Idempotent.
   */
  public void close() {
    isClosed = true;
    retainedObjects.releaseAll();
    releaseMinimum();
    if (isAttempt()
        && pool.getArbitrator().removeAttempt(this)
        && owner.getPriority() == MemoryPriority.LIGHT) {
      pool.getLightMissRate().recordAttempt(hasMissedCache);
    }
    pool.getArbitrator().scheduleRound();
  }

  /** Returns the unused part of the admission minimum to the pool. */
  private void releaseMinimum() {
    long surplusBytes;
    synchronized (this) {
      minimumBytes = 0;
      surplusBytes = removeSurplus();
    }
    pool.releaseQuery(this, surplusBytes);
  }

  /**
   * Frees what a query does not need while its consumer has stopped: the buffers of its scans, its
   * spillable state, and its unused minimum if the consumer is its client. Returns the bytes that
   * it will spill.
   */
  public long requestIdleSpill() {
    if (owner.getPriority() == MemoryPriority.CLIENT_BLOCKED) {
      releaseMinimum();
    }
    listIdleListeners().forEach(Runnable::run);
    long spillableBytes = sumSpillableBytes();
    return pool.isSmall(spillableBytes) ? 0 : requestSpill(spillableBytes);
  }

  /**
   * Calls {@code listener} with each idle spill, so that it can drop buffers. It must not block.
   */
  public synchronized void addIdleListener(Runnable listener) {
    if (idleListeners == null) {
      idleListeners = new LinkedHashSet<>();
    }
    idleListeners.add(listener);
  }

  public synchronized void removeIdleListener(Runnable listener) {
    if (idleListeners != null) {
      idleListeners.remove(listener);
    }
  }

  private synchronized List<Runnable> listIdleListeners() {
    return idleListeners == null ? List.of() : List.copyOf(idleListeners);
  }

  /**
   * Returns the error for a reservation of {@code bytes} that can wait, if it would leave too
   * little of the query's limit for a spill that frees more. That spill is then requested.
   */
  public @Nullable QueryException checkSpillMargin(long bytes) {
    long marginBytes = limitBytes / SPILL_MARGIN_DIVISOR;
    if (getReservedBytes() + bytes <= limitBytes - marginBytes
        || sumSpillableBytes() < marginBytes) {
      return null;
    }
    requestSpill(Math.min(bytes, marginBytes));
    return createOutOfMemoryError(Limit.QUERY, bytes);
  }

  /** Returns whether a spill can free memory, other than as a last resort. */
  public boolean hasSpillableState() {
    return sumSpillableBytes() >= GRANULE_BYTES;
  }

  /** Leaves out the accounts that spill only as a last resort. */
  synchronized long sumSpillableBytes() {
    return spillableAccounts == null
        ? 0
        : spillableAccounts.stream()
            .filter(account -> !account.isLastResort())
            .mapToLong(MemoryAccount::getGrantedBytes)
            .sum();
  }

  @Nullable MemoryQuota findQuota() {
    return quota;
  }

  AllocationRecord getAllocations() {
    return allocations;
  }

  MemoryOwner getOwner() {
    return owner;
  }

  boolean isAttempt() {
    return owner != ServiceOwner.INSTANCE;
  }

  boolean isClosed() {
    return isClosed;
  }

  void setOverdrawn(boolean isOverdrawn) {
    this.isOverdrawn = isOverdrawn && isAttempt();
  }

  void addOpenGrants(int count) {
    openGrantCount.addAndGet(count);
  }

  /** Returns whether the query holds memory that it can free without running to its end. */
  boolean canReleaseMemory() {
    return openGrantCount.get() > 0 || hasSpillableState();
  }

  /** Reserves the admission minimum. A query that has been closed meanwhile returns it at once. */
  boolean tryReserveMinimum(long bytes, ReservationKind kind) {
    if (!pool.tryReserveQuery(this, bytes, kind)) {
      return false;
    }
    synchronized (this) {
      long heldBytes = grantedBytes + bytes;
      grantedBytes = heldBytes;
      minimumBytes = bytes;
    }
    if (isAttempt()) {
      pool.getArbitrator().addAttempt(this);
    }
    if (isClosed) {
      releaseMinimum();
    }
    return true;
  }

  long getGrantedBytes() {
    return grantedBytes;
  }

  /** The limit that has refused a reservation. Memory may have been freed since. */
  enum Limit {
    QUERY,
    TENANT,
    NODE
  }

  /**
   * Adds {@code bytes} to the account's grant, and up to {@code slackBytes} more. Returns null, or
   * the limit that refuses them.
   */
  @Nullable Limit tryGrowAccount(
      MemoryAccount account, long bytes, long slackBytes, ReservationKind kind) {
    long missingBytes = tryTransfer(account, bytes, slackBytes, 0, kind);
    while (missingBytes > 0) {
      long requestBytes = missingBytes + Math.max(GRANULE_BYTES, slackBytes);
      if (!pool.tryReserveQuery(this, requestBytes, kind)) {
        requestBytes = missingBytes;
        if (kind.isOptional() || !pool.tryReserveQuery(this, requestBytes, kind)) {
          return Limit.NODE;
        }
      }
      missingBytes = tryTransfer(account, bytes, slackBytes, requestBytes, kind);
    }
    if (missingBytes < 0) {
      // The pool does not see the query's own limit, nor which of its accounts is the largest.
      requestSpill(bytes);
    }
    return missingBytes == 0 ? null : missingBytes == OVER_QUOTA ? Limit.TENANT : Limit.QUERY;
  }

  void shrinkAccount(MemoryAccount account, long bytes) {
    long surplusBytes;
    synchronized (this) {
      removeUsedBytes(account, bytes);
      surplusBytes = removeSurplus();
    }
    pool.releaseQuery(this, surplusBytes);
  }

  void transferToCache(MemoryAccount account, CacheMemory cache, long bytes) {
    long surplusBytes;
    synchronized (this) {
      removeUsedBytes(account, bytes);
      long heldBytes = grantedBytes - bytes;
      grantedBytes = heldBytes;
      minimumBytes = Math.min(minimumBytes, heldBytes);
      surplusBytes = removeSurplus();
    }
    pool.transferToCache(this, bytes);
    cache.addReservedBytes(bytes);
    pool.releaseQuery(this, surplusBytes);
  }

  @GuardedBy("this")
  private void removeUsedBytes(MemoryAccount account, long bytes) {
    account.addGrantedBytes(-bytes);
    usedBytes -= bytes;
    if (quota != null) {
      quota.releaseBytes(bytes);
    }
  }

  synchronized void addSpillable(MemoryAccount account) {
    if (spillableAccounts == null) {
      spillableAccounts = new LinkedHashSet<>();
    }
    spillableAccounts.add(account);
  }

  synchronized void removeSpillable(MemoryAccount account) {
    if (spillableAccounts != null) {
      spillableAccounts.remove(account);
    }
  }

  /**
   * Asks the largest spillable accounts to spill {@code bytes}; returns the bytes that they hold.
   */
  long requestSpill(long bytes) {
    List<Waker> wakers = new ArrayList<>();
    long requestedBytes = 0;
    synchronized (this) {
      if (spillableAccounts == null) {
        return 0;
      }
      List<MemoryAccount> accounts = new ArrayList<>(spillableAccounts);
      accounts.removeIf(account -> account.getGrantedBytes() < GRANULE_BYTES);
      accounts.sort(SPILL_ORDER);
      for (MemoryAccount account : accounts) {
        if (requestedBytes >= bytes) {
          break;
        }
        requestedBytes += account.getGrantedBytes();
        Waker waker = account.requestSpill();
        if (waker != null) {
          wakers.add(waker);
        }
      }
    }
    wakers.forEach(Waker::wake);
    return requestedBytes;
  }

  QueryException createOutOfMemoryError(Limit exceeded, long requestedBytes) {
    String limit =
        exceeded == Limit.QUERY
            ? "max_query_memory_bytes=" + limitBytes
            : quota != null && exceeded == Limit.TENANT
                ? "tenant_memory_bytes=" + quota.getLimitBytes()
                : "the node's memory_limit_bytes=" + pool.getCapacityBytes();
    return new QueryException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: query exceeds %s: reserved_bytes=%d, requested_bytes=%d"
            .formatted(limit, getReservedBytes(), requestedBytes));
  }

  /**
   * Records {@code addedBytes} from the pool and moves {@code bytes} to the account. Returns 0 on
   * success, the shortfall if the query holds too little, or a negative code for an exceeded limit.
   */
  private synchronized long tryTransfer(
      MemoryAccount account, long bytes, long slackBytes, long addedBytes, ReservationKind kind) {
    long heldBytes = grantedBytes + addedBytes;
    grantedBytes = heldBytes;
    if (bytes > computeLimit(limitBytes, kind) - usedBytes) {
      return OVER_QUERY_LIMIT;
    }
    long freeBytes = Math.min(heldBytes, computeLimit(limitBytes, kind)) - usedBytes;
    if (bytes > freeBytes) {
      return bytes - freeBytes;
    }
    long transferredBytes = Math.min(bytes + slackBytes, freeBytes);
    if (quota != null
        && !quota.tryCharge(transferredBytes, computeLimit(quota.getLimitBytes(), kind))) {
      transferredBytes = bytes;
      if (!quota.tryCharge(bytes, computeLimit(quota.getLimitBytes(), kind))) {
        return OVER_QUOTA;
      }
    }
    account.addGrantedBytes(transferredBytes);
    usedBytes += transferredBytes;
    peakBytes = Math.max(peakBytes, usedBytes);
    return 0;
  }

  /** The last quarter of a limit is for required memory, such as the buffers of a spill. */
  private static long computeLimit(long limitBytes, ReservationKind kind) {
    return kind.isOptional() ? limitBytes - limitBytes / 4 : limitBytes;
  }

  @GuardedBy("this")
  private long removeSurplus() {
    long heldBytes = grantedBytes;
    long neededBytes = Math.max(usedBytes, minimumBytes);
    long surplusBytes = heldBytes - neededBytes;
    if (surplusBytes < 2 * GRANULE_BYTES && usedBytes > 0) {
      return 0;
    }
    grantedBytes = neededBytes;
    return surplusBytes;
  }
}
