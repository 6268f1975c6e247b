package io.sluice.storage.segmentstore.maintenance;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.PhysicalDesign;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segmentstore.gc.GarbageCollector;
import io.sluice.storage.segmentstore.generation.StoreDescriptor;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.SharedBackoff;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's part in keeping the store current. It follows the generation, replaces one that
 * is damaged, and runs the scheduler and the garbage collector while the coordinator leads. One
 * thread at a time may call it, several times a second; calls block for the store, and throw
 * nothing.
 */
public final class StoreMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMaintainer.class);

  private static final Duration GENERATION_INTERVAL = Duration.ofSeconds(10);

  /** The partitions follow the number of workers, so large tables wait for all to join. */
  private static final Duration MAX_JOIN_WAIT = Duration.ofSeconds(15);

  private static final long ROWS_PER_SECOND_OF_WAIT = 64 << 20;
  private static final int MAX_RETRY_EXPONENT = 5;
  private static final int COLLECTIONS_PER_GRACE_PERIOD = 3;

  private final StoreRoot root;
  private final StoreDescriptor descriptor;
  private final FooterCache footers;
  private final MemoryPool pool;
  private final Clock clock;
  private final IndexLimits limits;
  private final Runnable onCompletion;

  private final Executor collectorExecutor;

  private @Nullable IndexScheduler scheduler;
  private @Nullable GarbageCollector collector;
  private @Nullable CompletableFuture<GarbageCollector.Report> collection;
  private long collectionNanos;
  private @Nullable String damage;
  private long damagedId;
  private long generationNanos;
  private long passNanos;
  private long retryNanos;
  private int failureCount;
  private int workerCount;
  private long joinNanos;
  private volatile @Nullable String lastError;

  /**
   * @param collectorExecutor runs the passes of the garbage collector, which block
   * @param onCompletion runs on any thread when {@link #leadStore} has new work
   */
  public StoreMaintainer(
      StoreRoot root,
      StoreDescriptor descriptor,
      FooterCache footers,
      MemoryPool pool,
      Clock clock,
      IndexLimits limits,
      Executor collectorExecutor,
      Runnable onCompletion) {
    this.root = root;
    this.descriptor = descriptor;
    this.footers = footers;
    this.pool = pool;
    this.clock = clock;
    this.limits = limits;
    this.collectorExecutor = collectorExecutor;
    this.onCompletion = onCompletion;
    this.generationNanos = clock.getNanos();
  }

  /** Only notices a new generation. The results of tasks that are still running are dropped. */
  public void followStore() {
    scheduler = null;
    runStep(this::refreshGeneration);
  }

  public void leadStore(CatalogSnapshot catalog, IndexWorkers workers) {
    runStep(() -> runScheduler(catalog, workers));
  }

  /** Returns the columns that the catalog should keep. Does not block. */
  public PhysicalDesign getPinnedDesign() {
    return root.findCurrent() instanceof StoreGeneration generation
        ? generation.getDesignLog().getCached().state()
        : PhysicalDesign.INFERRED;
  }

  /**
   * Returns why the latest step or task has failed, or null if neither has. Any thread may call
   * this.
   */
  public @Nullable String getLastError() {
    return lastError;
  }

  /** Makes the partitions follow {@code count} workers without a wait for further ones. */
  void expectWorkers(int count) {
    workerCount = count;
    joinNanos = clock.getNanos() - MAX_JOIN_WAIT.toNanos();
  }

  /** Returns the scheduler whose last pass has succeeded and found no damage, or null. */
  @Nullable IndexScheduler findHealthyScheduler() {
    return failureCount == 0 && damage == null ? scheduler : null;
  }

  /** Returns how many steps in a row have failed. */
  int getFailureCount() {
    return failureCount;
  }

  private void runStep(Runnable step) {
    if (failureCount > 0 && clock.getNanos() - retryNanos < 0) {
      return;
    }
    try {
      step.run();
      failureCount = 0;
      lastError = scheduler != null && scheduler.isFailing() ? scheduler.getLastError() : null;
    } catch (RuntimeException failure) {
      QueryException error = QueryException.wrapFailure(failure);
      if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
        LOGGER.error("The segment store's scheduler starts again", failure);
        scheduler = null;
      } else if (failureCount == 0) {
        LOGGER.warn("The segment store falls behind its tables: {}", error.getMessage());
      }
      if (SegmentStore.isDamage(error)
          && error.getMessage().equals(lastError)
          && root.findCurrent() instanceof StoreGeneration generation) {
        damage = error.getMessage();
        damagedId = generation.getId();
      }
      lastError = error.getMessage();
      failureCount++;
      retryNanos =
          clock.getNanos() + limits.computeRetryNanos(Math.min(failureCount, MAX_RETRY_EXPONENT));
    }
  }

  private StoreGeneration refreshGeneration() {
    StoreGeneration generation = root.findCurrent();
    if (generation != null && generation.findCorruption() instanceof String corruption) {
      damage = corruption;
      damagedId = generation.getId();
    }
    if (generation != null && damage != null && generation.getId() == damagedId) {
      LOGGER.warn("The segment store is damaged, and is built again: {}", damage);
      generation = root.replaceGeneration(descriptor, generation.getId());
      damage = null;
    } else if (generation == null
        || failureCount > 0
        || clock.getNanos() - generationNanos >= GENERATION_INTERVAL.toNanos()) {
      generation = root.openGeneration(descriptor);
      generation.getDesignLog().readLatest();
      generationNanos = clock.getNanos();
    }
    return generation;
  }

  private void runScheduler(CatalogSnapshot catalog, IndexWorkers workers) {
    StoreGeneration generation = refreshGeneration();
    if (awaitsWorkers(catalog, workers.listWorkers().size())
        && generation.getMapLog().getCached().version() == 0) {
      return;
    }
    // Another coordinator may have led meanwhile, and collected the objects of these tasks.
    boolean isOutdated = clock.getNanos() - passNanos > limits.gracePeriod().toNanos() / 2;
    if (scheduler == null || scheduler.getGeneration() != generation || isOutdated) {
      scheduler = new IndexScheduler(generation, footers, pool, clock, limits, onCompletion);
      collector = null;
      collection = null;
      collectionNanos = clock.getNanos();
    }
    passNanos = clock.getNanos();
    scheduler.runPass(catalog, workers);
    damage = scheduler.findDamage();
    damagedId = generation.getId();
    collectGarbage(scheduler);
  }

  private void collectGarbage(IndexScheduler running) {
    if (collection instanceof CompletableFuture<GarbageCollector.Report> pass) {
      if (pass.isDone()) {
        collection = null;
        takeReport(pass, running);
      }
    } else if (clock.getNanos() - collectionNanos
        >= limits.gracePeriod().toNanos() / COLLECTIONS_PER_GRACE_PERIOD) {
      long generationId = running.getGeneration().getId();
      GarbageCollector current =
          Objects.requireNonNullElseGet(
              collector,
              () ->
                  new GarbageCollector(
                      running.getGeneration(),
                      clock,
                      limits.gracePeriod(),
                      limits.collectorConcurrency(),
                      () -> root.openGeneration(descriptor).getId() == generationId));
      long taskStartNanos = running.getOldestStartNanos();
      collector = current;
      collectionNanos = clock.getNanos();
      collection =
          CompletableFuture.supplyAsync(
              () -> SharedBackoff.runInBackground(() -> current.collectGarbage(taskStartNanos)),
              collectorExecutor);
    }
  }

  private void takeReport(CompletableFuture<GarbageCollector.Report> pass, IndexScheduler running) {
    if (pass.isCompletedExceptionally()) {
      QueryException error = QueryException.wrapFailure(pass.exceptionNow());
      LOGGER.warn("The segment store's garbage is collected later: {}", error.getMessage());
      damage = SegmentStore.isDamage(error) ? error.getMessage() : damage;
    } else {
      GarbageCollector.Report report = pass.resultNow();
      running.addStoredTables(report.tableIds());
      if (report.missingObject() instanceof ObjectKey key) {
        damage = root.getStore().createDamageError(key, "is missing").getMessage();
      }
    }
  }

  private boolean awaitsWorkers(CatalogSnapshot catalog, int currentCount) {
    if (currentCount > workerCount) {
      workerCount = currentCount;
      joinNanos = clock.getNanos();
    }
    long rowCount = catalog.listTables().stream().mapToLong(TableSnapshot::getRowCount).sum();
    long waitSeconds = Math.min(MAX_JOIN_WAIT.toSeconds(), 2 + rowCount / ROWS_PER_SECOND_OF_WAIT);
    return rowCount > limits.minRangeRowCount()
        && clock.getNanos() - joinNanos < Duration.ofSeconds(waitSeconds).toNanos();
  }
}
