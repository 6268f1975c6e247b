package io.sluice.execution.rows;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.PagePool;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.Waker;
import java.util.ArrayList;
import java.util.List;

/**
 * Reserves and allocates arrays that are all released together. Thread-safe.
 *
 * <p>An allocation beyond the memory for spillable state takes the pool's headroom and makes the
 * arena {@linkplain #isExhausted exhausted}. The owner checks that after each batch, and spills.
 */
public final class PageArena {
  /** Reservations are at least this large, so that the arrays of a small input need only one. */
  private static final long MIN_RESERVATION_BYTES = 4 << 10;

  private final MemoryAccount memory;
  private final PagePool pool;

  @GuardedBy("this")
  private final List<Object> pages = new ArrayList<>();

  /** Reserved bytes that no array uses yet. */
  @GuardedBy("this")
  private long creditBytes;

  /** Reserved bytes that become credit in {@link #usePrepaidBytes}. */
  @GuardedBy("this")
  private long prepaidBytes;

  private volatile boolean exhausted;

  public PageArena(QueryMemory queryMemory) {
    this.memory = queryMemory.createAccount();
    this.pool = queryMemory.getPool().getPagePool();
  }

  /** Returns an array of arbitrary content, with at most one page of {@code length} entries. */
  public long[] allocateLongs(int length) {
    reserveBytes((long) Long.BYTES * length);
    return length == PagePool.LONGS_PER_PAGE ? trackPage(pool.acquireLongs()) : new long[length];
  }

  /** Like {@link #allocateLongs}. */
  public int[] allocateInts(int length) {
    reserveBytes((long) Integer.BYTES * length);
    return length == PagePool.INTS_PER_PAGE ? trackPage(pool.acquireInts()) : new int[length];
  }

  /** Returns an array of arbitrary content and any {@code length}. */
  public byte[] allocateBytes(int length) {
    reserveBytes(length);
    return length == PagePool.PAGE_BYTES ? trackPage(pool.acquireBytes()) : new byte[length];
  }

  /** Reserves {@code byteCount} bytes that the caller allocates itself. */
  public synchronized void reserveBytes(long byteCount) {
    if (byteCount > creditBytes) {
      long missingBytes = Math.max(byteCount - creditBytes, MIN_RESERVATION_BYTES);
      if (!memory.tryReserve(missingBytes)) {
        exhausted = true;
        memory.reserve(missingBytes);
      }
      creditBytes += missingBytes;
    }
    creditBytes -= byteCount;
  }

  /** Reserves memory now for arrays that are allocated after {@link #usePrepaidBytes}. */
  public synchronized void prepayBytes(long byteCount) {
    reserveBytes(byteCount);
    prepaidBytes += byteCount;
  }

  public synchronized void usePrepaidBytes() {
    creditBytes += prepaidBytes;
    prepaidBytes = 0;
  }

  /** Returns the reserved bytes that no array uses to the query. */
  public synchronized void releaseUnusedBytes() {
    memory.release(creditBytes + prepaidBytes);
    creditBytes = 0;
    prepaidBytes = 0;
  }

  /** Returns whether the owner should spill its state and release the arena. */
  public boolean isExhausted() {
    return exhausted || memory.isSpillRequested();
  }

  public synchronized long getReservedBytes() {
    return memory.getReservedBytes();
  }

  /** Lets the pool exhaust this arena, which it announces through {@code waker}. */
  public synchronized void markSpillable(Waker waker) {
    memory.markSpillable(waker);
  }

  public synchronized void markUnspillable() {
    memory.markUnspillable();
  }

  /** Releases every array, which nothing may use afterwards. Idempotent. */
  public synchronized void releaseAll() {
    memory.releaseAll();
    for (Object page : pages) {
      switch (page) {
        case long[] longs -> pool.releasePage(longs);
        case int[] ints -> pool.releasePage(ints);
        default -> pool.releasePage((byte[]) page);
      }
    }
    pages.clear();
    creditBytes = 0;
    prepaidBytes = 0;
    exhausted = false;
  }

  private synchronized <T> T trackPage(T page) {
    pages.add(page);
    return page;
  }
}
