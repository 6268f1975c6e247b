package io.sluice.storage.segmentstore.maintenance;

import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.generation.StoreDescriptor;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.source.FooterCache;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Builds a store in this process, without a cluster. It continues what an earlier run has left. */
public record LocalIndexing(
    StoreRoot root, FooterCache footers, MemoryPool pool, int threadCount, IndexLimits limits) {
  private static final int MAX_FAILURE_COUNT = 3;
  private static final long PASS_INTERVAL_MILLIS = 200;

  /** It is listed once for each worker of the cluster, for which the partitions are planned. */
  private record LocalWorker(
      TaskRunner runner, Executor threads, int workerCount, AtomicInteger failureStreak)
      implements IndexWorkers, IndexWorkers.Worker {
    @Override
    public int getSlotCount() {
      return runner.getSlotCount();
    }

    @Override
    public CompletableFuture<TaskResult> startTask(IndexTask task) {
      return CompletableFuture.supplyAsync(() -> runner.runTask(task), threads)
          .thenApply(result -> {
            failureStreak.updateAndGet(
                count -> result instanceof TaskResult.Failed ? count + 1 : 0);
            return result;
          });
    }

    @Override
    public List<Worker> listWorkers() {
      return Collections.nCopies(workerCount, this);
    }

    @Override
    public Worker findOwner(PartitionId partition) {
      return this;
    }
  }

  /**
   * Indexes and compacts all tables of {@code catalog}, apart from what keeps failing. Like a
   * coordinator, it collects garbage meanwhile and builds a damaged store again. Blocks.
   *
   * @param workerCount the size of the cluster that will read the store
   * @param onPass runs several times a second. The cached versions of the logs tell the progress
   * @return why the last failed task has failed, or null if none has
   */
  public @Nullable String indexCatalog(
      StoreDescriptor descriptor, CatalogSnapshot catalog, int workerCount, Runnable onPass)
      throws InterruptedException {
    Semaphore completions = new Semaphore(0);
    TaskRunner runner = new TaskRunner(root, root.getStore(), footers, pool, threadCount);
    try (ExecutorService threads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name("sluice-indexer-", 0).daemon().factory())) {
      LocalWorker worker = new LocalWorker(runner, threads, workerCount, new AtomicInteger());
      StoreMaintainer maintainer =
          new StoreMaintainer(
              root,
              descriptor,
              footers,
              pool,
              Clock.SYSTEM,
              limits.withoutPauses(),
              threads,
              completions::release);
      maintainer.expectWorkers(workerCount);
      while (true) {
        maintainer.leadStore(catalog, worker);
        onPass.run();
        if (maintainer.getFailureCount() > MAX_FAILURE_COUNT) {
          return maintainer.getLastError();
        }
        // A store that is full or unwritable would fail every further task too.
        boolean keepsFailing =
            worker.failureStreak().get() > MAX_FAILURE_COUNT * runner.getSlotCount();
        if (maintainer.findHealthyScheduler() instanceof IndexScheduler scheduler
            && (scheduler.isSettled(MAX_FAILURE_COUNT)
                || (keepsFailing && scheduler.getLastError() != null))) {
          return scheduler.getLastError();
        }
        var _ = completions.tryAcquire(PASS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        completions.drainPermits();
      }
    }
  }
}
