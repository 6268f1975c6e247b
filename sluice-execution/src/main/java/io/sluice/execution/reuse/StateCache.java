package io.sluice.execution.reuse;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.BackgroundFailures;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.CacheMemory;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.storage.cache.erasure.DerivedCache;
import io.sluice.storage.cache.resource.StateStore;
import io.sluice.storage.source.PartIds;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A worker's partial states and join tables, in its memory pool. Thread-safe.
 *
 * <p>An entry's priority is the rows that it has recently saved for each of its bytes. In a full
 * pool, it is admitted and retained only if that exceeds the {@link MemoryPrice} of segments. A hit
 * only writes to the entry, whose position in the queue is corrected when it becomes the first.
 *
 * <p>An entry is removed with any file part or dictionary from which it derives.
 */
public final class StateCache implements DerivedCache {
  static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(2);

  /** Scanning fewer rows costs about as much as finding and merging a state. */
  public static final int DEFAULT_MIN_SPAN_ROW_COUNT = 1 << 13;

  /** Memory is short if queries push the results below this fraction of the pool. */
  private static final int MIN_SHARE_DIVISOR = 16;

  /** All results together have at most this fraction. */
  private static final int MAX_SHARE_DIVISOR = 3;

  /** One result has at most this fraction of the pool. */
  private static final int STATE_SHARE_DIVISOR = 64;

  private static final long SHORTAGE_NANOS = Duration.ofSeconds(5).toNanos();

  /** A state that a query is computing. The future completes whatever the outcome. */
  record PendingState(TaskGroup owner, CompletableFuture<@Nullable Void> completion) {}

  private static final class Entry {
    final StateKey key;
    final CachedResult result;
    final String tenant;
    final PartIds joinedParts;
    final long byteCount;
    final double logDensity;
    double queuePriority;
    long sequenceNumber;

    // Hints for eviction. A lost update only changes which entry is evicted.
    double logCount;
    long hitCount;

    Entry(StateKey key, CachedResult result, String tenant, PartIds joinedParts, double logCount) {
      this.joinedParts = joinedParts;
      this.tenant = tenant;
      this.key = key;
      this.result = result;
      this.byteCount =
          key.estimateRetainedBytes()
              + result.getRetainedBytes()
              + joinedParts.estimateRetainedBytes();
      this.logDensity = MemoryPrice.computeLogDensity(result.estimateSaving(), byteCount);
      this.logCount = logCount;
    }

    double getPriority() {
      return logCount + logDensity;
    }
  }

  private final MemoryPool pool;
  private final Clock clock;
  private final Timer timer;
  private final CacheMemory memory;
  private final int minSpanRowCount;
  private final Map<StateKey, Entry> entries = new ConcurrentHashMap<>();
  private final Map<StateKey, PendingState> pendingStates = new ConcurrentHashMap<>();
  private final long startNanos;
  private final MemoryPrice price;
  private final ComputeBudget budget;
  private final CoverageTable coverage = new CoverageTable();
  private final Map<FragmentDefinition, ReuseBenefit> benefits =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .<FragmentDefinition, ReuseBenefit>build()
          .asMap();
  private final RequestCounter requests = new RequestCounter();
  private final LongAdder reusedRowCount = new LongAdder();
  private final AtomicLong pendingWriteBytes = new AtomicLong();
  private final AtomicLong erasureCount = new AtomicLong();

  @GuardedBy("this")
  private final TreeSet<Entry> evictionQueue =
      new TreeSet<>(
          Comparator.<Entry>comparingDouble(entry -> entry.queuePriority)
              .thenComparingLong(entry -> entry.sequenceNumber));

  @GuardedBy("this")
  private long lastSequenceNumber;

  private volatile double evictedPriority = DecayingCounts.NO_EVENTS;

  private volatile long shortageEndNanos;

  /**
   * Creates a cache of states over spans of a multiple of {@code minSpanRowCount} rows.
   *
   * @param marginalReadRate returns how often a second the least valuable segments' bytes are read
   */
  public StateCache(
      MemoryPool pool,
      DoubleSupplier marginalReadRate,
      Clock clock,
      Timer timer,
      int threadCount,
      int minSpanRowCount) {
    this.clock = clock;
    this.timer = timer;
    this.startNanos = clock.getNanos();
    this.price = new MemoryPrice(pool, marginalReadRate);
    this.budget = new ComputeBudget(clock, threadCount);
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
          entry.key.getDefinition(), entry.tenant, entry.result, entry.byteCount, entry.hitCount);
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
    return benefits.computeIfAbsent(definition, _ -> new ReuseBenefit(minSpanRowCount));
  }

  ComputeBudget getBudget() {
    return budget;
  }

  CoverageTable getCoverage() {
    return coverage;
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
    return requests.countRequest(hashCode, getTime());
  }

  void resetRequests(int hashCode) {
    requests.resetRequests(hashCode);
  }

  /**
   * Returns whether the counted requests for {@code key} justify a result of {@code byteCount}
   * bytes. The {@code saving} of a hit and the {@code cost} of the computation are in rows.
   */
  boolean admitsResult(StateKey key, long saving, long byteCount, long cost) {
    long entryBytes = key.estimateRetainedBytes() + byteCount;
    return !isMemoryShort()
        && price.admitsResult(findLogCount(key), saving, entryBytes, cost, getTime());
  }

  @Nullable PartialState findState(StateKey key) {
    return (PartialState) findResult(key, _ -> true);
  }

  @Nullable CachedResult findResult(StateKey key, Predicate<CachedResult> isUsable) {
    double time = getTime();
    if (price.updatePrice(time)) {
      evictEntries(Long.MAX_VALUE, price.getRetentionPriority());
    }
    Entry entry = entries.get(key);
    if (entry == null || !isUsable.test(entry.result)) {
      return null;
    }
    entry.hitCount++;
    entry.logCount = DecayingCounts.addEvent(entry.logCount, time);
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
    addResult(key, factory.get(), tenant, PartIds.NONE);
    return findResult(key, _ -> true);
  }

  /** Returns null if the caller now computes the state, and otherwise the other computation. */
  @Nullable PendingState claimState(StateKey key, PendingState claim) {
    return pendingStates.putIfAbsent(key, claim);
  }

  /**
   * Runs {@code wakeAction} once {@code claim} is released, which it is after {@link
   * #CLAIM_TIMEOUT}: its owner may wait for memory that the caller holds.
   */
  void awaitClaim(StateKey key, PendingState claim, Runnable wakeAction) {
    Timer.Timeout expiry =
        timer.scheduleAction(CLAIM_TIMEOUT.toNanos(), () -> releaseClaim(key, claim));
    BackgroundFailures.addCallback(
        claim.completion(),
        (_, _) -> {
          expiry.cancel();
          wakeAction.run();
        });
  }

  /** Wakes the queries that wait for {@code claim}. Idempotent. */
  void releaseClaim(StateKey key, PendingState claim) {
    pendingStates.remove(key, claim);
    claim.completion().complete(null);
  }

  /**
   * Adds {@code result}, unless its key exists or its requests do not justify its memory.
   *
   * @param joinedParts those from which it derives, besides the segments that {@code key} names
   */
  void addResult(StateKey key, CachedResult result, String tenant, PartIds joinedParts) {
    addEntry(new Entry(key, result, tenant, joinedParts, findLogCount(key)));
  }

  /**
   * Like {@link #addResult}, for a successor that is as likely to be used as the present result.
   *
   * @param startErasureCount the {@link #getErasureCount} before the query read any dictionary
   */
  void replaceResult(
      StateKey key,
      CachedResult result,
      String tenant,
      PartIds joinedParts,
      long startErasureCount) {
    Entry entry = new Entry(key, result, tenant, joinedParts, findLogCount(key));
    removeResult(key);
    addEntry(entry);
    if (erasureCount.get() != startErasureCount && result.hasDictionary(_ -> true)) {
      removeResult(key);
    }
  }

  /** Returns how often dictionaries have been removed. */
  long getErasureCount() {
    return erasureCount.get();
  }

  @Override
  public void removeParts(LongPredicate partIds) {
    Map<PartIds, Boolean> results = new HashMap<>();
    Predicate<PartIds> isDeleted =
        parts -> results.computeIfAbsent(parts, _ -> parts.containsAny(partIds));
    removeEntries(
        entry -> isDeleted.test(entry.joinedParts) || entry.key.hasSegmentParts(isDeleted));
  }

  @Override
  public void removeDictionaries(LongPredicate domainIds) {
    erasureCount.incrementAndGet();
    removeEntries(entry -> entry.result.hasDictionary(domainIds));
  }

  private void removeEntries(Predicate<Entry> test) {
    entries.values().stream().filter(test).forEach(entry -> removeResult(entry.key));
  }

  /** Returns the log count of the uses of {@code key}, which are at least the present one. */
  private double findLogCount(StateKey key) {
    double logCount = Math.max(getTime(), requests.getLogCount(key.hashCode()));
    return entries.get(key) instanceof Entry entry ? Math.max(logCount, entry.logCount) : logCount;
  }

  private void addEntry(Entry entry) {
    if (entry.getPriority() < price.getRetentionPriority()) {
      return;
    }
    long excessBytes =
        getReservedBytes() + entry.byteCount - pool.getCapacityBytes() / MAX_SHARE_DIVISOR;
    if (excessBytes > 0) {
      long evictedBytes = evictEntries(excessBytes, entry.getPriority());
      price.recordDisplacement(Math.min(entry.getPriority(), evictedPriority), getTime());
      if (evictedBytes < excessBytes) {
        return;
      }
    }
    while (!memory.tryReserve(entry.byteCount)) {
      if (!memory.evictCaches(entry.byteCount)) {
        return;
      }
    }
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
    entry.queuePriority = entry.getPriority();
    entry.sequenceNumber = ++lastSequenceNumber;
    evictionQueue.add(entry);
    return true;
  }

  private double getTime() {
    return DecayingCounts.convertToTime(clock.getNanos() - startNanos);
  }

  /** Entries are protected if they are worth more than the segments that would go instead. */
  private long evictBytes(long bytes, boolean includeProtected) {
    if (!includeProtected) {
      price.updatePrice(getTime());
      return evictEntries(bytes, price.getRetentionPriority());
    }
    if (getReservedBytes() - bytes < pool.getCapacityBytes() / MIN_SHARE_DIVISOR) {
      shortageEndNanos = clock.getNanos() + SHORTAGE_NANOS;
    }
    return evictEntries(bytes, Double.POSITIVE_INFINITY);
  }

  /** Evicts about {@code bytes} of the entries below {@code limitPriority}, the lowest first. */
  private long evictEntries(long bytes, double limitPriority) {
    long evictedBytes = 0;
    synchronized (this) {
      while (evictedBytes < bytes
          && !evictionQueue.isEmpty()
          && evictionQueue.getFirst().queuePriority < limitPriority) {
        Entry entry = evictionQueue.removeFirst();
        double priority = entry.getPriority();
        if (priority > entry.queuePriority) {
          entry.queuePriority = priority;
          evictionQueue.add(entry);
        } else {
          entries.remove(entry.key);
          evictedPriority = priority;
          evictedBytes += entry.byteCount;
        }
      }
    }
    memory.release(evictedBytes);
    return evictedBytes;
  }
}
