package io.sluice.storage.cache;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the extracts that a worker's scans have requested and not yet received. Each reserves
 * memory while it waits, so hundreds of cold scans would leave none to the decoders. The oldest
 * scan gets the next permit. Thread-safe.
 */
public final class ExtractPermits {
  private final Queue<Permit> waitingPermits =
      new PriorityQueue<>(Comparator.comparingLong(permit -> permit.startNanos));
  private int freeCount;

  /** The right to one outstanding request. */
  public final class Permit {
    private final long startNanos;
    private final CompletableFuture<Void> granted = new CompletableFuture<>();
    private final AtomicBoolean isReleased = new AtomicBoolean();

    private Permit(long startNanos) {
      this.startNanos = startNanos;
    }

    public CompletableFuture<Void> getGranted() {
      return granted;
    }

    /** Passes the granted permit on. Further calls do nothing. */
    public void releasePermit() {
      if (isReleased.compareAndSet(false, true) && pollWaitingPermit() instanceof Permit next) {
        next.granted.complete(null);
      }
    }
  }

  ExtractPermits(int permitCount) {
    this.freeCount = permitCount;
  }

  /** Requests a permit for a scan that began at {@code startNanos}. */
  public synchronized Permit requestPermit(long startNanos) {
    Permit permit = new Permit(startNanos);
    if (freeCount > 0) {
      freeCount--;
      permit.granted.complete(null);
    } else {
      waitingPermits.add(permit);
    }
    return permit;
  }

  /** Returns null, and frees a permit, if none is waiting. */
  private synchronized @Nullable Permit pollWaitingPermit() {
    freeCount += waitingPermits.isEmpty() ? 1 : 0;
    return waitingPermits.poll();
  }
}
