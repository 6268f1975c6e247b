package io.sluice.storage.segmentstore.maintenance;

import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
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
   * Indexes and compacts all tables of {@code catalog}, apart from what keeps failing. Blocks.
   *
   * @param workerCount the size of the cluster that will read the store
   * @param onPass runs several times a second. The cached versions of the logs tell the progress
   * @return why the last failed task has failed, or null if none has
   */
  public @Nullable String indexCatalog(
      StoreGeneration generation, CatalogSnapshot catalog, int workerCount, Runnable onPass)
      throws InterruptedException {
    Semaphore completions = new Semaphore(0);
    IndexScheduler scheduler =
        new IndexScheduler(
            generation, footers, pool, Clock.SYSTEM, limits.withoutPauses(), completions::release);
    TaskRunner runner = new TaskRunner(root, root.getStore(), footers, pool, threadCount);
    try (ExecutorService threads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name("sluice-indexer-", 0).daemon().factory())) {
      LocalWorker worker = new LocalWorker(runner, threads, workerCount, new AtomicInteger());
      while (true) {
        scheduler.runPass(catalog, worker);
        onPass.run();
        // A store that is full or unwritable would fail every further task too.
        if (scheduler.isSettled(MAX_FAILURE_COUNT)
            || (worker.failureStreak().get() > MAX_FAILURE_COUNT * runner.getSlotCount()
                && scheduler.getLastError() != null)) {
          return scheduler.getLastError();
        }
        var _ = completions.tryAcquire(PASS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        completions.drainPermits();
      }
    }
  }
}
