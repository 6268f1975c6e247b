package io.sluice.execution.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.scheduler.Waker;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides how many instances of a stage read one scan's morsels on this node. Thread-safe.
 *
 * <p>Each reader fills state of its own, such as a partial aggregation, that must be merged later.
 * So one instance starts, and the others wait until threads are idle or the query has run long
 * enough to amortize the merge. A reader never waits for a waiting instance, so the wait cannot
 * deadlock.
 */
final class ReaderGate {
  /** Without idle threads, a query gets one more reader for each such CPU time. */
  private static final long CPU_NANOS_PER_READER = 32_000_000;

  /** Whatever the estimate, a query may take one more idle thread for each such CPU time. */
  private static final long CPU_NANOS_PER_IDLE_READER = 500_000;

  enum Decision {
    READ,
    /** The instance's waker is called when it should ask again. */
    WAIT,
    /** Other instances read all morsels. */
    SKIP
  }

  private final int estimatedReaderCount;
  private final int maxReaderCount;

  @GuardedBy("this")
  private final List<Waker> waiters = new ArrayList<>(0);

  @GuardedBy("this")
  private int readerCount;

  @GuardedBy("this")
  private boolean isExhausted;

  private volatile int permitCount = 1;

  /** {@code estimatedReaderCount} readers are worth idle threads from the start. */
  ReaderGate(int estimatedReaderCount, int maxReaderCount) {
    this.estimatedReaderCount = estimatedReaderCount;
    this.maxReaderCount = maxReaderCount;
  }

  synchronized Decision tryEnter(Waker waker) {
    waiters.remove(waker);
    if (isExhausted || readerCount >= maxReaderCount) {
      return Decision.SKIP;
    }
    if (readerCount < permitCount) {
      readerCount++;
      return Decision.READ;
    }
    waiters.add(waker);
    return Decision.WAIT;
  }

  /** Admits the readers that idle threads or the CPU time of the query justify. */
  void admitReaders(int idleThreadCount, long cpuNanos) {
    raisePermits(
        idleThreadCount,
        1 + cpuNanos / CPU_NANOS_PER_READER,
        Math.max(estimatedReaderCount, 1 + cpuNanos / CPU_NANOS_PER_IDLE_READER));
  }

  /** Returns whether {@link #admitReaders} can still have an effect. */
  boolean limitsReaders() {
    return permitCount < maxReaderCount;
  }

  /** Admits every instance, because a reader has stopped reading. */
  void admitAllReaders() {
    raisePermits(0, maxReaderCount, maxReaderCount);
  }

  /** Records that no morsel is left. */
  synchronized void markExhausted() {
    isExhausted = true;
  }

  private void raisePermits(int idleThreadCount, long minPermitCount, long maxPermitCount) {
    List<Waker> wakers;
    synchronized (this) {
      int newCount =
          (int)
              Math.min(
                  maxReaderCount,
                  Math.clamp((long) readerCount + idleThreadCount, minPermitCount, maxPermitCount));
      if (newCount <= permitCount) {
        return;
      }
      // With the last permit, the surplus instances must learn that they can finish.
      int wakeCount = newCount == maxReaderCount ? waiters.size() : newCount - permitCount;
      List<Waker> admitted = waiters.subList(0, Math.min(wakeCount, waiters.size()));
      wakers = List.copyOf(admitted);
      admitted.clear();
      permitCount = newCount;
    }
    wakers.forEach(Waker::wake);
  }
}
