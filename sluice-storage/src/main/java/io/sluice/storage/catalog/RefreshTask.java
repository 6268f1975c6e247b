package io.sluice.storage.catalog;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one blocking action on request, one run at a time. A request is served by a run that starts
 * after it, and all requests that arrive during a run share the next. Thread-safe.
 */
final class RefreshTask {
  /** A run that takes the whole interval is followed by a pause of this fraction of it. */
  private static final int MIN_PAUSE_DIVISOR = 4;

  private final Runnable action;
  private final Clock clock;

  @GuardedBy("this")
  private @Nullable CompletableFuture<@Nullable Void> nextRun;

  @GuardedBy("this")
  private boolean isRunning;

  @GuardedBy("this")
  private long startNanos;

  @GuardedBy("this")
  private long endNanos;

  @GuardedBy("this")
  private boolean hasStarted;

  RefreshTask(Runnable action, Clock clock) {
    this.action = action;
    this.clock = clock;
  }

  /** Returns a future for the outcome of a run that has not started yet. */
  synchronized CompletableFuture<@Nullable Void> requestRun() {
    if (nextRun == null) {
      nextRun = new CompletableFuture<>();
    }
    if (!isRunning) {
      startThread();
    }
    return nextRun;
  }

  /** Starts a run if none has started within {@code interval}. */
  synchronized void startIfDue(Duration interval) {
    long nowNanos = clock.getNanos();
    if (!hasStarted
        || (!isRunning
            && nowNanos - startNanos >= interval.toNanos()
            && nowNanos - endNanos >= interval.toNanos() / MIN_PAUSE_DIVISOR)) {
      nextRun = new CompletableFuture<>();
      startThread();
    }
  }

  @GuardedBy("this")
  private void startThread() {
    isRunning = true;
    hasStarted = true;
    Thread.ofVirtual().name("sluice-refresh").start(this::serveRequests);
  }

  private void serveRequests() {
    for (var run = takeRequest(); run != null; run = takeRequest()) {
      try {
        action.run();
        run.complete(null);
      } catch (RuntimeException | Error failure) {
        run.completeExceptionally(failure);
      }
    }
  }

  private synchronized @Nullable CompletableFuture<@Nullable Void> takeRequest() {
    CompletableFuture<@Nullable Void> run = nextRun;
    nextRun = null;
    isRunning = run != null;
    endNanos = clock.getNanos();
    startNanos = isRunning ? endNanos : startNanos;
    return run;
  }
}
