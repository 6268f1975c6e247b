package io.sluice.storage.store;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/** Tells whether the reads of a query, a scan or a load keep ending. Thread-safe. */
public final class ReadProgress {
  private static final ScopedValue<ReadProgress> CURRENT = ScopedValue.newInstance();

  /** Exceeds the longest chain: a footer, a directory, a load, a scan and its query. */
  private static final int MAX_DEPTH = 6;

  /** Those that wait for these reads, and so share their progress. */
  private final Set<ReadProgress> waiters = ConcurrentHashMap.newKeySet(0);

  /** Shared by a query and its scans. */
  private final AtomicInteger queuedTaskCount;

  /** The tasks that wait for memory. Shared likewise. */
  private final AtomicInteger grantWaitCount;

  private volatile boolean hasProgress;

  public ReadProgress() {
    this.queuedTaskCount = new AtomicInteger();
    this.grantWaitCount = new AtomicInteger();
  }

  /** Creates the progress of some of the reads of {@code parent}. */
  public ReadProgress(ReadProgress parent) {
    this.queuedTaskCount = parent.queuedTaskCount;
    this.grantWaitCount = parent.grantWaitCount;
    waiters.add(parent);
  }

  /** Runs {@code reader}, whose operations count as progress of these reads. */
  public <T> T runReads(Supplier<T> reader) {
    return ScopedValue.where(CURRENT, this).call(reader::get);
  }

  /**
   * Returns {@code reader} for other threads, whose operations then count like those of the calling
   * one.
   */
  public static <T, R> Function<T, R> bindCurrent(Function<T, R> reader) {
    if (!CURRENT.isBound()) {
      return reader;
    }
    ReadProgress progress = CURRENT.get();
    return input -> progress.runReads(() -> reader.apply(input));
  }

  /** Makes the reads of the calling thread, if it has any, wait for these. */
  public void addCurrentWaiter() {
    if (CURRENT.isBound()) {
      waiters.add(CURRENT.get());
    }
  }

  /** Adds {@code count}, which may be negative, to the tasks that wait for a thread. */
  public void addQueuedTasks(int count) {
    queuedTaskCount.addAndGet(count);
  }

  public boolean hasQueuedTasks() {
    return queuedTaskCount.get() > 0;
  }

  /** Adds {@code count}, which may be negative, to the tasks that wait for memory. */
  public void addGrantWaits(int count) {
    grantWaitCount.addAndGet(count);
  }

  public boolean waitsForGrant() {
    return grantWaitCount.get() > 0;
  }

  /** Returns whether an operation has ended since the last call. One thread at a time may call. */
  public boolean pollProgress() {
    boolean hadProgress = hasProgress;
    hasProgress = false;
    return hadProgress;
  }

  /** Records that the calling thread has received what it read from a file, a store or a peer. */
  public static void recordOperation() {
    if (CURRENT.isBound()) {
      CURRENT.get().recordProgress(0);
    }
  }

  /** Records that a read has ended on any thread. */
  public void recordProgress() {
    recordProgress(0);
  }

  /** Loads may have waited for each other at different times, so the waiters can form a cycle. */
  private void recordProgress(int depth) {
    hasProgress = true;
    if (depth < MAX_DEPTH) {
      waiters.forEach(waiter -> waiter.recordProgress(depth + 1));
    }
  }
}
