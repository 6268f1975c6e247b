package io.sluice.runtime.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps memory that nobody has reserved from exhausting the heap; see docs/memory.md. Thread-safe.
 *
 * <p>Invariant: an attempt fails only if the heap lacks room after a full collection, and the
 * caches cannot make that room. The cheaper measurements, which include garbage, only decide when
 * to collect. The allocating threads call the guard themselves, because a thread of its own could
 * react later than they fill eden.
 */
public final class HeapGuard {
  /** The system property with which the launcher states that the process has only one pool. */
  public static final String ENABLED_PROPERTY = "sluice.heap.guard";

  private static final Logger LOGGER = LoggerFactory.getLogger(HeapGuard.class);

  /** This fraction of the heap stays free, for the allocations between two checks. */
  private static final int MARGIN_DIVISOR = 32;

  /** A heap that the ledger does not explain is collected when fewer margins are free. */
  private static final int COLLECTION_MARGIN_COUNT = 2;

  /** Caches evict until this many margins are free, so that collections do not follow at once. */
  private static final int EVICTION_MARGIN_COUNT = 4;

  /** A node's fixed structures. They and a sixteenth of the heap are expected beside the pool. */
  private static final long FIXED_BYTES = 24 << 20;

  /** Bounds a wait for another thread, which may need a lock of the allocating one. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(1);

  private static final long POLL_INTERVAL_NANOS = 100_000;

  private final MemoryPool pool;
  private final Heap heap;
  private final long marginBytes;
  private final long expectedExcessBytes;

  /** The arrays between {@link #startAllocation} and {@link #finishAllocation}. */
  private final AtomicLong pendingBytes = new AtomicLong();

  /** Advances at each collection after which the pool's ledger explains the heap. */
  private final AtomicLong epoch = new AtomicLong();

  private volatile long lastRetainedBytes;

  /** A nearly full heap is collected again when its free bytes fall below this. */
  @GuardedBy("this")
  private long nextCollectionFreeBytes = Long.MAX_VALUE;

  /** The free bytes at the last failure, unless the heap has had room since. */
  @GuardedBy("this")
  private long failureFreeBytes = Long.MAX_VALUE;

  HeapGuard(MemoryPool pool, Heap heap) {
    this.pool = pool;
    this.heap = heap;
    this.marginBytes = heap.getMaxBytes() / MARGIN_DIVISOR;
    this.expectedExcessBytes = FIXED_BYTES + heap.getMaxBytes() / 16;
  }

  long getThreadAllocatedBytes() {
    return heap.getThreadAllocatedBytes();
  }

  void recordAllocation(QueryMemory query, long bytes) {
    query.getAllocations().addBytes(epoch.get(), bytes);
  }

  /**
   * Makes room for an array of {@code arrayBytes}, which may be 0, and for the margin. After the
   * allocation, the caller passes {@code arrayBytes} to {@link #finishAllocation}.
   *
   * @throws QueryException with SQLSTATE 53200 if {@code query} must end
   */
  void startAllocation(QueryMemory query, long arrayBytes) {
    long otherBytes = arrayBytes == 0 ? pendingBytes.get() : pendingBytes.getAndAdd(arrayBytes);
    if (needsCollection(query, arrayBytes, otherBytes)) {
      pendingBytes.addAndGet(-arrayBytes);
      makeRoom(query, arrayBytes);
    }
  }

  /**
   * The same for a thread that runs no attempt, such as one that decodes a file. Its smaller arrays
   * are reserved and fit in the margin, so only a larger one can cause a collection.
   *
   * @throws QueryException with SQLSTATE 53200 if the array does not fit
   */
  private void startUnattributedAllocation(long arrayBytes) {
    long otherBytes = pendingBytes.getAndAdd(arrayBytes);
    if (arrayBytes + otherBytes > marginBytes
        && heap.measureUsage().computeMissingBytes(arrayBytes, marginBytes + otherBytes) > 0) {
      pendingBytes.addAndGet(-arrayBytes);
      makeUnattributedRoom(arrayBytes);
    }
  }

  private synchronized void makeUnattributedRoom(long arrayBytes) {
    awaitPendingArrays();
    Heap.Usage usage = heap.measureUsage();
    if (usage.computeMissingBytes(arrayBytes, marginBytes) > 0) {
      usage = collectAndEvict(arrayBytes);
    }
    if (usage.computeMissingBytes(arrayBytes, marginBytes) > 0) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: requested_bytes=%d do not fit in the node's heap_bytes=%d: live_bytes=%d"
              .formatted(arrayBytes, heap.getMaxBytes(), usage.retainedBytes()));
    }
    pendingBytes.addAndGet(arrayBytes);
  }

  /** Allocates an array of {@code length} bytes that starts with {@code array}, in no attempt. */
  byte[] growUnattributedArray(byte[] array, int length) {
    long arrayBytes = HeapRegions.measureArray(length);
    startUnattributedAllocation(arrayBytes);
    try {
      return Arrays.copyOf(array, length);
    } finally {
      finishAllocation(arrayBytes);
    }
  }

  void finishAllocation(long arrayBytes) {
    pendingBytes.addAndGet(-arrayBytes);
  }

  /**
   * Returns whether the heap may lack room, for another reason than garbage. An attempt that has
   * allocated little is not the cause, and does not wait for a collection.
   */
  private boolean needsCollection(QueryMemory query, long arrayBytes, long otherBytes) {
    Heap.Usage usage = heap.measureUsage();
    boolean hasCollected = usage.retainedBytes() != lastRetainedBytes;
    boolean lacksRoom =
        usage.computeMissingBytes(arrayBytes, COLLECTION_MARGIN_COUNT * marginBytes + otherBytes)
            > 0;
    if (!hasCollected && !lacksRoom) {
      return false;
    }
    boolean isExplained =
        !usage.hasOverflowed()
            && usage.retainedBytes() - pool.getUsedBytes() <= expectedExcessBytes;
    if (hasCollected) {
      lastRetainedBytes = usage.retainedBytes();
      if (isExplained && !lacksRoom) {
        epoch.incrementAndGet();
      }
    }
    return lacksRoom
        && (!isExplained || arrayBytes + otherBytes > marginBytes)
        && getAllocatedBytes(query) + arrayBytes >= marginBytes / 2;
  }

  /** Ends like {@link #startAllocation}, after a collection unless another thread has made room. */
  private synchronized void makeRoom(QueryMemory query, long arrayBytes) {
    query.getAllocations().checkFailure();
    awaitPendingArrays();
    Heap.Usage usage = heap.measureUsage();
    if (usage.computeMissingBytes(arrayBytes, 0) > 0
        || usage.computeFreeBytes() - arrayBytes
            < Math.min(nextCollectionFreeBytes, COLLECTION_MARGIN_COUNT * marginBytes)) {
      usage = collectAndEvict(arrayBytes);
      if (usage.computeMissingBytes(arrayBytes, marginBytes) > 0) {
        failResponsibleAttempt(query, arrayBytes, usage);
      } else {
        failureFreeBytes = Long.MAX_VALUE;
      }
      nextCollectionFreeBytes = usage.computeFreeBytes() / 2;
      query.getAllocations().checkFailure();
    }
    pendingBytes.addAndGet(arrayBytes);
  }

  /** A measurement cannot tell whether it includes an array that is being allocated. */
  private void awaitPendingArrays() {
    long startNanos = System.nanoTime();
    while (pendingBytes.get() > 0 && System.nanoTime() - startNanos < WAIT_TIMEOUT.toNanos()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  /** Returns the usage of the live objects, after the caches have made what room they can. */
  private Heap.Usage collectAndEvict(long arrayBytes) {
    Heap.Usage usage = heap.collectGarbage(false);
    LOGGER.debug("Collected the heap: usage={}, array_bytes={}", usage, arrayBytes);
    long neededBytes = COLLECTION_MARGIN_COUNT * marginBytes;
    long cacheBytes = pool.getUsedBytes() - pool.getQueryBytes();
    if (usage.computeMissingBytes(arrayBytes, 0) > cacheBytes + neededBytes) {
      // Other tenants keep their entries, because the array would not fit without them either.
      return usage;
    }
    long missingBytes = usage.computeMissingBytes(arrayBytes, EVICTION_MARGIN_COUNT * marginBytes);
    if (missingBytes > 0 && evictCaches(missingBytes)) {
      usage = heap.collectGarbage(false);
    }
    // Those entries have freed less than their size, and others may retain more than theirs.
    if (usage.computeMissingBytes(arrayBytes, neededBytes) > 0
        && evictCaches(pool.getCapacityBytes())) {
      usage = heap.collectGarbage(false);
    }
    return usage.computeMissingBytes(arrayBytes, marginBytes) > 0
        ? heap.collectGarbage(true)
        : usage;
  }

  /** Evicts about {@code bytes}, and returns whether any entry was evicted. */
  private boolean evictCaches(long bytes) {
    AtomicLong evictedBytes = new AtomicLong();
    runCallback(() -> evictedBytes.set(pool.evictCacheBytes(bytes)));
    if (evictedBytes.get() > 0) {
      LOGGER.warn(
          "Evicted cache_bytes={}, because the heap is nearly full at reserved_bytes={}",
          evictedBytes.get(),
          pool.getUsedBytes());
    }
    return evictedBytes.get() > 0;
  }

  /**
   * Fails the attempt that has allocated the most in this epoch, and {@code caller} if its array
   * would end the process. It cannot wait for the other's memory, whose release needs its thread.
   */
  @GuardedBy("this")
  private void failResponsibleAttempt(QueryMemory caller, long arrayBytes, Heap.Usage usage) {
    QueryMemory responsible = caller;
    long maxBytes = getAllocatedBytes(caller) + arrayBytes;
    for (QueryMemory attempt : pool.getArbitrator().listAttempts()) {
      // Beside a large array, another attempt's garbage must not make it seem responsible.
      long allocatedBytes =
          Math.min(
              getAllocatedBytes(attempt),
              arrayBytes > marginBytes ? usage.retainedBytes() : Long.MAX_VALUE);
      if (allocatedBytes > maxBytes && !attempt.getAllocations().hasFailed()) {
        responsible = attempt;
        maxBytes = allocatedBytes;
      }
    }
    boolean isExhausted = usage.computeMissingBytes(arrayBytes, marginBytes / 4) > 0;
    // The last failed attempt may have yet to release its memory, so only growth fails another.
    if (isExhausted || usage.computeFreeBytes() < failureFreeBytes - marginBytes / 8) {
      failureFreeBytes = Math.min(failureFreeBytes, usage.computeFreeBytes());
      failAttempt(responsible, responsible == caller ? arrayBytes : 0, usage);
    }
    if (isExhausted && responsible != caller) {
      failAttempt(caller, arrayBytes, usage);
    }
  }

  private void failAttempt(QueryMemory query, long arrayBytes, Heap.Usage usage) {
    String message =
        ("out of memory: query exceeds the node's heap_bytes=%d: live_bytes=%d,"
                + " reserved_bytes=%d, allocated_bytes=%d, requested_bytes=%d")
            .formatted(
                heap.getMaxBytes(),
                usage.retainedBytes(),
                query.getReservedBytes(),
                getAllocatedBytes(query),
                arrayBytes);
    LOGGER.warn("Failed an attempt of tenant={}: {}", query.getOwner().getTenant(), message);
    QueryException failure = new QueryException(SqlState.OUT_OF_MEMORY, message);
    query.getAllocations().setFailure(failure);
    if (query.isAttempt()) {
      runCallback(() -> query.getOwner().failAttempt(failure));
    }
  }

  private long getAllocatedBytes(QueryMemory query) {
    return query.getAllocations().getBytes(epoch.get());
  }

  /** Uses a new thread, because the caller may be within a cache or an attempt that it changes. */
  private static void runCallback(Runnable callback) {
    try {
      Thread.ofPlatform().name("sluice-heap-guard").daemon().start(callback).join(WAIT_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
