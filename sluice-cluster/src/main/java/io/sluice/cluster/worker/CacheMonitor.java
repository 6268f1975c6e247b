package io.sluice.cluster.worker;

import io.sluice.storage.scan.CacheStatus;
import io.sluice.storage.scan.TableReader;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.PreloadState;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a node's sessions and its cache, whose locks and loops no heartbeat may wait for.
 * Sessions read the latest sample, and the cache is touched only on the maintenance thread.
 * Thread-safe.
 */
final class CacheMonitor {
  /** What coordinators route queries by. */
  record State(
      boolean isLoading,
      boolean isCompiling,
      PreloadState preloadState,
      OwnedRows.Units heldUnits) {}

  record Sample(State state, boolean hasWarmedUp, double fillShare) {}

  private final @Nullable TableReader cache;
  private final Executor executor;
  private final AtomicReference<@Nullable OwnedRows> pendingRows = new AtomicReference<>();
  private final AtomicBoolean isUpdateQueued = new AtomicBoolean();
  private volatile Runnable sampleListener = () -> {};
  private volatile Sample sample;

  /** {@code cache} is null on a node without a worker. */
  CacheMonitor(@Nullable TableReader cache, Executor executor) {
    this.cache = cache;
    this.executor = executor;
    this.sample =
        cache == null
            ? new Sample(
                new State(false, false, PreloadState.STORED, OwnedRows.Units.createEmpty()),
                true,
                1)
            : takeSample(cache);
  }

  Sample getSample() {
    return sample;
  }

  /** Calls {@code listener} on the maintenance thread after each sample. */
  void setSampleListener(Runnable listener) {
    sampleListener = listener;
  }

  /** Replaces the rows that the next update gives the cache. */
  void setOwnership(OwnedRows rows) {
    pendingRows.set(rows);
  }

  /** Queues an update unless one is waiting, so that a slow one builds up no backlog. */
  void requestUpdate() {
    if (cache instanceof TableReader target && isUpdateQueued.compareAndSet(false, true)) {
      executor.execute(() -> runUpdate(target));
    }
  }

  private void runUpdate(TableReader target) {
    isUpdateQueued.set(false);
    if (pendingRows.getAndSet(null) instanceof OwnedRows rows) {
      target.setOwnership(rows);
    }
    sample = takeSample(target);
    sampleListener.run();
  }

  private static Sample takeSample(TableReader cache) {
    CacheStatus status = cache.sampleStatus();
    return new Sample(
        new State(
            status.isLoading(), status.isCompiling(), status.preloadState(), status.heldUnits()),
        status.hasWarmedUp(),
        status.fillShare());
  }
}
