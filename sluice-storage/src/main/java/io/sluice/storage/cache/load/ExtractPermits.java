package io.sluice.storage.cache.load;

import io.sluice.runtime.io.Timer;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the extracts that a worker's scans have requested and not yet received. Each reserves
 * memory while it waits, so hundreds of cold scans would leave none to the decoders. The earliest
 * deadline gets the next permit. Thread-safe.
 */
public final class ExtractPermits {
  /** A scan whose client has stopped reading runs no task, and must not keep its permits. */
  private static final Duration USE_TIMEOUT = Duration.ofMillis(250);

  private enum State {
    UNUSED,
    USED,
    RELEASED
  }

  private final Timer timer;
  private final Queue<Permit> waitingPermits =
      new PriorityQueue<>(Comparator.comparingLong(permit -> permit.deadlineNanos));
  private int freeCount;

  /** The right to one outstanding request. */
  public final class Permit {
    private final long deadlineNanos;
    private final CompletableFuture<Void> granted = new CompletableFuture<>();
    private final AtomicReference<State> state = new AtomicReference<>(State.UNUSED);

    private Permit(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }

    public CompletableFuture<Void> getGranted() {
      return granted;
    }

    /** Returns false if the granted permit has expired. Otherwise the caller must release it. */
    public boolean tryUsePermit() {
      return state.compareAndSet(State.UNUSED, State.USED);
    }

    public void releasePermit() {
      passOn(State.USED);
    }

    /** Withdraws the request, or passes the permit on unless it has been used or has expired. */
    public void expirePermit() {
      if (granted.isDone() || !tryWithdrawRequest(this)) {
        passOn(State.UNUSED);
      }
    }

    private void passOn(State expected) {
      if (state.compareAndSet(expected, State.RELEASED)
          && pollWaitingPermit() instanceof Permit next) {
        timer.scheduleAction(USE_TIMEOUT.toNanos(), next::expirePermit);
        next.granted.complete(null);
      }
    }
  }

  ExtractPermits(int permitCount, Timer timer) {
    this.freeCount = permitCount;
    this.timer = timer;
  }

  /** Requests a permit for an extract that is due at {@code deadlineNanos}. */
  public synchronized Permit requestPermit(long deadlineNanos) {
    Permit permit = new Permit(deadlineNanos);
    if (freeCount > 0) {
      freeCount--;
      permit.granted.complete(null);
    } else {
      waitingPermits.add(permit);
    }
    return permit;
  }

  private synchronized boolean tryWithdrawRequest(Permit permit) {
    return waitingPermits.remove(permit)
        && permit.state.compareAndSet(State.UNUSED, State.RELEASED);
  }

  /** Returns null, and frees a permit, if none is waiting. */
  private synchronized @Nullable Permit pollWaitingPermit() {
    freeCount += waitingPermits.isEmpty() ? 1 : 0;
    return waitingPermits.poll();
  }
}
