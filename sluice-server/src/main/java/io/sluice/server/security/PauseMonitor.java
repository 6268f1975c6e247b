package io.sluice.server.security;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Reloads credentials after a pause of the process, during which their periodic polls could not
 * run. A source that is merely slow or down makes nobody wait. Thread-safe.
 */
final class PauseMonitor implements AutoCloseable {
  private static final long TICK_INTERVAL_MILLIS = 200;
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** Covers a fetch of keys that the pause has interrupted, and the next one. */
  private static final long RELOAD_TIMEOUT_SECONDS = 10;

  private final Runnable reloadAction;
  private final Executor reloadExecutor;
  private final LongSupplier clock;
  private final ScheduledExecutorService tickExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("sluice-pauses").daemon().factory());

  private volatile long tickNanos;
  private volatile CompletableFuture<?> reload = CompletableFuture.completedFuture(true);

  /**
   * Creates a monitor; {@code clock} returns nanoseconds, and {@code reloadAction} never throws.
   */
  PauseMonitor(Runnable reloadAction, Executor reloadExecutor, LongSupplier clock) {
    this.reloadAction = reloadAction;
    this.reloadExecutor = reloadExecutor;
    this.clock = clock;
    this.tickNanos = clock.getAsLong();
    var _ =
        tickExecutor.scheduleWithFixedDelay(
            this::recordTick, 0, TICK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Returns the reload that has begun after the latest pause. It never fails, and is done if the
   * credentials may be used. A caller that has waited asks again, because of further pauses.
   */
  CompletableFuture<?> getReload() {
    if (clock.getAsLong() - tickNanos > MIN_PAUSE_NANOS) {
      recordTick();
    }
    return reload;
  }

  @Override
  public void close() {
    tickExecutor.shutdownNow();
  }

  private synchronized void recordTick() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - tickNanos > MIN_PAUSE_NANOS) {
      reload =
          CompletableFuture.runAsync(reloadAction, reloadExecutor)
              .handle((_, _) -> true)
              .completeOnTimeout(false, RELOAD_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
    tickNanos = nowNanos;
  }

  /** Returns the result of {@code action}, which starts once no reload is pending. */
  <T> CompletableFuture<T> runAfterReload(Supplier<CompletableFuture<T>> action) {
    CompletableFuture<?> pendingReload = getReload();
    return pendingReload.isDone()
        ? action.get()
        : pendingReload.thenCompose(_ -> runAfterReload(action));
  }
}
