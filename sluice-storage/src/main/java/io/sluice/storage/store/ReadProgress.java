package io.sluice.storage.store;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Tells whether the local file operations of a scan or a load keep ending. Thread-safe. */
public final class ReadProgress {
  private static final ScopedValue<ReadProgress> CURRENT = ScopedValue.newInstance();

  /** Those that wait for these reads, and so share their progress. */
  private final Set<ReadProgress> waiters = ConcurrentHashMap.newKeySet(0);

  private volatile boolean hasProgress;

  /** Runs {@code reader}, whose operations count as progress of these reads. */
  public <T> T runReads(Supplier<T> reader) {
    return ScopedValue.where(CURRENT, this).call(reader::get);
  }

  /** Makes the reads of the calling thread, if it has any, wait for these. */
  public void addCurrentWaiter() {
    if (CURRENT.isBound()) {
      waiters.add(CURRENT.get());
    }
  }

  /** Returns whether an operation has ended since the last call. One thread at a time may call. */
  public boolean pollProgress() {
    boolean hadProgress = hasProgress;
    hasProgress = false;
    return hadProgress;
  }

  static void recordOperation() {
    if (CURRENT.isBound()) {
      CURRENT.get().recordProgress();
    }
  }

  private void recordProgress() {
    hasProgress = true;
    waiters.forEach(waiter -> waiter.hasProgress = true);
  }
}
