package io.sluice.runtime.memory;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Attributes one thread's allocations to the attempt whose task it runs, and calls the {@link
 * HeapGuard} for them. On a thread that runs no such task, only {@link #growArray} checks the heap.
 */
public final class AllocationMeter {
  /** A thread reads the heap's usage each time that it has allocated this much. */
  private static final long CHECK_INTERVAL_BYTES = 256 << 10;

  /** A smaller array is counted at a later check. */
  private static final int MIN_CHECKED_ARRAY_BYTES = 2 << 10;

  /** A run that has allocated less is not worth a write to its attempt's shared record. */
  private static final long MIN_RECORDED_BYTES = 4 << 10;

  private static final ThreadLocal<AllocationMeter> CURRENT =
      ThreadLocal.withInitial(AllocationMeter::new);

  /** The guard of the process's only pool, for the threads that run no attempt. */
  private static volatile @Nullable HeapGuard processGuard;

  /** Null between runs, and for a pool without a guard. */
  private @Nullable QueryMemory query;

  private @Nullable HeapGuard guard;
  private boolean canFail;

  /** The thread's allocated bytes up to which they have been attributed. */
  private long recordedBytes;

  /** The thread's allocated bytes at which it next reads the heap's usage. */
  private long nextCheckBytes;

  private AllocationMeter() {}

  static void setProcessGuard(@Nullable HeapGuard guard) {
    processGuard = guard;
  }

  /** Attributes the caller's allocations to {@code query} until {@link #finishRun}. */
  public static AllocationMeter startRun(QueryMemory query) {
    AllocationMeter meter = CURRENT.get();
    if (query.getPool().findHeapGuard() instanceof HeapGuard guard) {
      meter.query = query;
      meter.guard = guard;
      meter.recordedBytes = guard.getThreadAllocatedBytes();
    }
    return meter;
  }

  /** Lets the checks of this run throw. Until then, they do nothing. */
  public void enableChecks() {
    canFail = true;
  }

  public void finishRun() {
    if (query != null && guard != null) {
      long bytes = guard.getThreadAllocatedBytes() - recordedBytes;
      if (bytes >= MIN_RECORDED_BYTES) {
        guard.recordAllocation(query, bytes);
      }
    }
    query = null;
    guard = null;
    canFail = false;
  }

  /** Throws 53200 if the guard fails the running attempt, or has failed it. */
  public void checkRun() {
    if (canFail && query != null && guard != null) {
      query.getAllocations().checkFailure();
      if (guard.getThreadAllocatedBytes() >= nextCheckBytes) {
        checkHeap(query, guard, 0);
      }
    }
  }

  /** Calls {@link #checkRun} for the caller's run, within a step that may allocate much. */
  public static void checkStep() {
    CURRENT.get().checkRun();
  }

  /** Calls {@link #checkStep} before the caller allocates {@code arrayBytes}, if those are many. */
  public static void checkGrowth(long arrayBytes) {
    if (arrayBytes >= MIN_CHECKED_ARRAY_BYTES) {
      checkStep();
    }
  }

  /** Like {@link Arrays#copyOf}, but throws 53200 if the heap cannot hold the copy. */
  public static byte[] growArray(byte[] array, int length) {
    if (length < CHECK_INTERVAL_BYTES) {
      checkGrowth(length);
      return Arrays.copyOf(array, length);
    }
    AllocationMeter meter = CURRENT.get();
    if (meter.query == null && processGuard instanceof HeapGuard onlyGuard) {
      return onlyGuard.growUnattributedArray(array, length);
    }
    if (!meter.canFail
        || !(meter.query instanceof QueryMemory query)
        || !(meter.guard instanceof HeapGuard guard)) {
      return Arrays.copyOf(array, length);
    }
    long arrayBytes = HeapRegions.measureArray(length);
    query.getAllocations().checkFailure();
    meter.checkHeap(query, guard, arrayBytes);
    try {
      return Arrays.copyOf(array, length);
    } finally {
      guard.finishAllocation(arrayBytes);
    }
  }

  /** Returns a new array, like {@link #growArray}. */
  public static byte[] allocateArray(int length) {
    return length < CHECK_INTERVAL_BYTES ? new byte[length] : growArray(new byte[0], length);
  }

  /** Calls {@link #checkRun} if the caller runs a task of {@code query}. */
  static void checkReservation(QueryMemory query) {
    if (query.getPool().findHeapGuard() != null) {
      AllocationMeter meter = CURRENT.get();
      if (meter.query == query) {
        meter.checkRun();
      }
    }
  }

  private void checkHeap(QueryMemory query, HeapGuard guard, long arrayBytes) {
    long allocatedBytes = guard.getThreadAllocatedBytes();
    guard.recordAllocation(query, allocatedBytes - recordedBytes);
    recordedBytes = allocatedBytes;
    nextCheckBytes = allocatedBytes + CHECK_INTERVAL_BYTES;
    guard.startAllocation(query, arrayBytes);
  }
}
