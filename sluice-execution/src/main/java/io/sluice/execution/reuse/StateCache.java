package io.sluice.execution.reuse;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.CacheMemory;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.storage.cache.resource.StateStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A worker's partial states and join tables, in its memory pool. Thread-safe.
 *
 * <p>Eviction is GreedyDual-Size-Frequency. An entry's priority is the rows that it has saved for
 * each of its bytes, plus the priority of the last evicted entry at the time of its latest use. A
 * hit only writes to the entry, whose position in the queue is corrected when it becomes the first.
 */
public final class StateCache {
  /** Scanning fewer rows costs about as much as finding and merging a state. */
  public static final int DEFAULT_MIN_SPAN_ROW_COUNT = 1 << 13;

  /** Up to this fraction of the pool, states always displace the pages of other caches. */
  private static final int MIN_SHARE_DIVISOR = 16;

  /** Up to this fraction, they use free memory, and displace pages if recent hits justify it. */
  private static final int MAX_SHARE_DIVISOR = 3;

  /** The guaranteed share is this multiple of the working set, which leaves room for its growth. */
  private static final double WORKING_SET_FACTOR = 1.25;

  /**
   * An entry without a hit is among the first to go: it survives evictions of about this fraction.
   */
  private static final int TURNOVER_DIVISOR = 4;

  /** One result has at most this fraction of the pool. */
  private static final int STATE_SHARE_DIVISOR = 64;

  private static final long SHORTAGE_NANOS = Duration.ofSeconds(5).toNanos();

  /** A state that a query is computing. The future completes whatever the outcome. */
  record PendingState(TaskGroup owner, CompletableFuture<@Nullable Void> completion) {}

  private static final class Entry {
    final StateKey key;
    final CachedResult result;
    final String tenant;
    final long byteCount;
    double queuePriority;
    long sequenceNumber;

    // Hints for eviction. A lost update only changes which entry is evicted.
    double priority;
    long useCount;
    long inheritedUseCount;
    long lastHitPeriod;

    Entry(StateKey key, CachedResult result, String tenant) {
      this.tenant = tenant;
      this.key = key;
      this.result = result;
      this.byteCount = key.estimateRetainedBytes() + result.getRetainedBytes();
    }
  }

  private final MemoryPool pool;
  private final Clock clock;
  private final CacheMemory memory;
  private final int minSpanRowCount;
  private final Map<StateKey, Entry> entries = new ConcurrentHashMap<>();
  private final Map<StateKey, PendingState> pendingStates = new ConcurrentHashMap<>();
  private final WorkingSet workingSet;
  private final Map<FragmentDefinition, ReuseBenefit> benefits =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .<FragmentDefinition, ReuseBenefit>build()
          .asMap();
  private final RequestCounter requests = new RequestCounter();
  private final LongAdder reusedRowCount = new LongAdder();
  private final AtomicLong pendingWriteBytes = new AtomicLong();

  @GuardedBy("this")
  private final TreeSet<Entry> evictionQueue =
      new TreeSet<>(
          Comparator.<Entry>comparingDouble(entry -> entry.queuePriority)
              .thenComparingLong(entry -> entry.sequenceNumber));

  @GuardedBy("this")
  private long lastSequenceNumber;

  /** The evicted bytes as a multiple of those that an entry without a hit survives. */
  private volatile double turnoverCount;

  private volatile double evictedPriority;
  private volatile long shortageEndNanos;

  /** Creates a cache of states over spans of a multiple of {@code minSpanRowCount} rows. */
  public StateCache(MemoryPool pool, Clock clock, int minSpanRowCount) {
    this.clock = clock;
    this.workingSet = new WorkingSet(clock);
    this.shortageEndNanos = clock.getNanos();
    this.pool = pool;
    this.minSpanRowCount = minSpanRowCount;
    this.memory = pool.registerCache(this::evictBytes);
  }

  public long getReservedBytes() {
    return memory.getReservedBytes();
  }

  /** Returns the rows that queries did not scan because their states were cached. */
  public long getReusedRowCount() {
    return reusedRowCount.sum();
  }

  /**
   * Returns the fragments with the most cached and stored bytes. It visits every entry, and blocks.
   */
  public List<FragmentUsage> listFragments(@Nullable StateStore store, int maxCount) {
    UsageSummary summary = new UsageSummary();
    if (store != null) {
      store.listFragments(maxCount).forEach(summary::addStoredFragment);
    }
    for (Entry entry : entries.values()) {
      summary.addEntry(
          entry.key.getDefinition(),
          entry.tenant,
          entry.result,
          entry.byteCount,
          entry.useCount - 1);
    }
    return summary.listLargestFragments(maxCount);
  }

  /**
   * Returns whether queries have recently needed the minimum share, so that a new result would not
   * survive until its reuse.
   */
  boolean isMemoryShort() {
    return clock.getNanos() - shortageEndNanos < 0;
  }

  ReuseBenefit getBenefit(FragmentDefinition definition) {
    return benefits.computeIfAbsent(definition, _ -> new ReuseBenefit());
  }

  Clock getClock() {
    return clock;
  }

  int getMinSpanRowCount() {
    return minSpanRowCount;
  }

  /** Returns the size of the smallest span whose state is read from disk faster than its rows. */
  int getMinStoredRowCount() {
    return Span.LEVEL_RATIO * minSpanRowCount;
  }

  /**
   * Counts a state that waits for its write, and that may be evicted meanwhile. Returns the action
   * that ends this, or null if too many are waiting.
   */
  @Nullable Runnable tryReserveWrite(long bytes) {
    if (pendingWriteBytes.get() > getMaxStateBytes()) {
      return null;
    }
    pendingWriteBytes.addAndGet(bytes);
    return () -> pendingWriteBytes.addAndGet(-bytes);
  }

  long getMaxStateBytes() {
    return pool.getCapacityBytes() / STATE_SHARE_DIVISOR;
  }

  void addReusedRows(long rowCount) {
    reusedRowCount.add(rowCount);
  }

  /** Records a request for a key with {@code hashCode}, and returns the recent ones' number. */
  int countRequest(int hashCode) {
    return requests.countRequest(hashCode);
  }

  /**
   * Like {@link #countRequest}, but counts only the requests that a new entry would have survived
   * until now.
   */
  int countRequestSinceEviction(int hashCode) {
    return requests.countRequest(hashCode + (int) turnoverCount);
  }

  void resetRequests(int hashCode) {
    requests.resetRequests(hashCode);
    requests.resetRequests(hashCode + (int) turnoverCount);
  }

  @Nullable PartialState findState(StateKey key) {
    return (PartialState) findResult(key, _ -> true);
  }

  @Nullable CachedResult findResult(StateKey key, Predicate<CachedResult> isUsable) {
    Entry entry = entries.get(key);
    if (entry == null || !isUsable.test(entry.result)) {
      return null;
    }
    recordUse(entry);
    entry.lastHitPeriod = workingSet.recordHit(entry.lastHitPeriod, entry.byteCount);
    return entry.result;
  }

  /**
   * Returns the result of {@code key}, which {@code factory} creates at its {@code
   * minRequestCount}th request.
   */
  @Nullable CachedResult findOrAdmitResult(
      StateKey key, int minRequestCount, Supplier<CachedResult> factory, String tenant) {
    CachedResult found = findResult(key, _ -> true);
    if (found != null || isMemoryShort() || countRequest(key.hashCode()) < minRequestCount) {
      return found;
    }
    resetRequests(key.hashCode());
    addResult(key, factory.get(), tenant);
    return findResult(key, _ -> true);
  }

  /** Returns null if the caller now computes the state, and otherwise the other computation. */
  @Nullable PendingState claimState(StateKey key, PendingState claim) {
    return pendingStates.putIfAbsent(key, claim);
  }

  /** Wakes the queries that wait for {@code claim}. Idempotent. */
  void releaseClaim(StateKey key, PendingState claim) {
    pendingStates.remove(key, claim);
    claim.completion().complete(null);
  }

  /** Adds {@code result}, unless its key exists or no memory can be found for it. */
  void addResult(StateKey key, CachedResult result, String tenant) {
    addEntry(new Entry(key, result, tenant));
  }

  /**
   * Like {@link #addResult}, for a successor that is as likely to be used as the present result.
   */
  void replaceResult(StateKey key, CachedResult result, String tenant) {
    Entry entry = new Entry(key, result, tenant);
    entry.inheritedUseCount =
        entries.get(key) instanceof Entry previous
            ? (previous.inheritedUseCount + previous.useCount) / 2
            : 0;
    removeResult(key);
    addEntry(entry);
  }

  private void addEntry(Entry entry) {
    long limitBytes =
        pool.hasSpareBytes(entry.byteCount)
            ? pool.getCapacityBytes() / MAX_SHARE_DIVISOR
            : Math.max(getGuaranteedBytes(), getReservedBytes());
    while (getReservedBytes() + entry.byteCount > limitBytes
        || !memory.tryReserve(entry.byteCount)) {
      boolean isGuaranteed = getReservedBytes() + entry.byteCount <= getGuaranteedBytes();
      if (isGuaranteed ? !memory.evictCaches(entry.byteCount) : evictEntries(1) == 0) {
        return;
      }
    }
    recordUse(entry);
    if (!tryInsertEntry(entry)) {
      memory.release(entry.byteCount);
    }
  }

  void removeResult(StateKey key) {
    Entry entry;
    synchronized (this) {
      entry = entries.remove(key);
      if (entry == null) {
        return;
      }
      evictionQueue.remove(entry);
    }
    memory.release(entry.byteCount);
  }

  private synchronized boolean tryInsertEntry(Entry entry) {
    if (entries.putIfAbsent(entry.key, entry) != null) {
      return false;
    }
    entry.queuePriority = entry.priority;
    entry.sequenceNumber = ++lastSequenceNumber;
    evictionQueue.add(entry);
    return true;
  }

  private void recordUse(Entry entry) {
    entry.priority =
        evictedPriority
            + (double) (entry.inheritedUseCount + ++entry.useCount)
                * entry.result.getRowWeight()
                * entry.result.getSourceRowCount()
                / entry.byteCount;
  }

  private long getGuaranteedBytes() {
    return Math.clamp(
        (long) (WORKING_SET_FACTOR * workingSet.getBytes()),
        pool.getCapacityBytes() / MIN_SHARE_DIVISOR,
        pool.getCapacityBytes() / MAX_SHARE_DIVISOR);
  }

  private long evictBytes(long bytes, boolean includeProtected) {
    long surplusBytes = getReservedBytes() - getGuaranteedBytes();
    if (includeProtected
        && getReservedBytes() - bytes < pool.getCapacityBytes() / MIN_SHARE_DIVISOR) {
      shortageEndNanos = clock.getNanos() + SHORTAGE_NANOS;
    }
    return evictEntries(includeProtected ? bytes : Math.min(bytes, surplusBytes));
  }

  private long evictEntries(long bytes) {
    long evictedBytes = 0;
    synchronized (this) {
      while (evictedBytes < bytes && !evictionQueue.isEmpty()) {
        Entry entry = evictionQueue.removeFirst();
        if (entry.priority > entry.queuePriority) {
          entry.queuePriority = entry.priority;
          evictionQueue.add(entry);
        } else {
          evictedPriority = entry.queuePriority;
          entries.remove(entry.key);
          evictedBytes += entry.byteCount;
        }
      }
      turnoverCount += (double) TURNOVER_DIVISOR * evictedBytes / Math.max(1, getReservedBytes());
    }
    memory.release(evictedBytes);
    return evictedBytes;
  }
}
