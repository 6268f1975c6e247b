package io.sluice.cluster.indexing;

import static java.util.Objects.requireNonNull;

import io.sluice.cluster.api.NodeMonitor.Metric;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.scheduler.KernelScheduling;
import io.sluice.storage.Storage;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.segmentstore.gc.PageSweeper;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.maintenance.IndexLimits;
import io.sluice.storage.segmentstore.maintenance.StoreMaintainer;
import io.sluice.storage.segmentstore.maintenance.TaskRunner;
import io.sluice.storage.segmentstore.object.MeteredStore;
import io.sluice.storage.segmentstore.page.TieredPageCache;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the indexing of a node that has a segment store, and reports the store's metrics. */
public final class NodeIndexing implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeIndexing.class);

  /** One in this many of a worker's tasks competes with queries; the others use idle cores. */
  private static final int GUARANTEED_SHARE_DIVISOR = 4;

  private final NodeRuntime runtime;
  private final RemoteCalls calls;
  private final Storage storage;
  private final StoreRoot root;
  private final TieredPageCache pages;
  private final Function<ThreadFactory, Executor> threadStarter;
  private volatile @Nullable IndexService service;

  /**
   * @param threadStarter starts an executor with one thread, which ends with the node
   */
  public NodeIndexing(
      NodeRuntime runtime,
      RemoteCalls calls,
      Storage storage,
      Function<ThreadFactory, Executor> threadStarter) {
    this.runtime = runtime;
    this.calls = calls;
    this.storage = storage;
    this.root = requireNonNull(storage.findStoreRoot());
    this.pages = requireNonNull(storage.findPageCache());
    this.threadStarter = threadStarter;
  }

  public void startWorker(int threadCount) {
    TaskRunner runner =
        new TaskRunner(
            root, pages.getWriteThroughStore(), storage.getFooters(), runtime.pool(), threadCount);
    int slotCount = runner.getSlotCount();
    int guaranteedCount = Math.ceilDiv(threadCount, GUARANTEED_SHARE_DIVISOR);
    new IndexAgent(
            runtime,
            runner::runTask,
            startSlots("sluice-indexer-", slotCount, guaranteedCount),
            startSlots("sluice-indexer-small-", TaskRunner.countSmallSlots(slotCount), 1))
        .registerProcedures(calls);
    scheduleSweep(startThread("sluice-page-sweeper", true));
  }

  public void startCoordinator(
      String nodeId, String tenantColumn, Catalog catalog, Supplier<ClusterView> views) {
    IndexService started =
        new IndexService(
            runtime,
            nodeId,
            catalog,
            views,
            calls,
            startThread("sluice-index-scheduler", false),
            onCompletion ->
                new StoreMaintainer(
                    root,
                    storage.describeStore(tenantColumn),
                    storage.getFooters(),
                    runtime.pool(),
                    runtime.clock(),
                    IndexLimits.DEFAULT,
                    startThread("sluice-store-collector", true),
                    onCompletion));
    service = started;
    started.startIndexing();
  }

  public List<Metric> collectMetrics() {
    MeteredStore.Totals totals = root.getStore().getTotals();
    TieredPageCache.Statistics cache = pages.getStatistics();
    return List.of(
        new Metric(
            "sluice_store_reads_total",
            "Reads and listings of the segment store.",
            (double) totals.readCount()),
        new Metric(
            "sluice_store_read_bytes_total",
            "Bytes read from the segment store.",
            (double) totals.readBytes()),
        new Metric(
            "sluice_store_writes_total",
            "Puts and deletes in the segment store.",
            (double) totals.writeCount()),
        new Metric(
            "sluice_store_written_bytes_total",
            "Bytes written to the segment store.",
            (double) totals.writtenBytes()),
        new Metric(
            "sluice_store_has_error",
            "1 if this coordinator cannot keep the segment store current.",
            service instanceof IndexService running && running.getLastError() != null ? 1 : 0),
        new Metric(
            "sluice_page_memory_bytes", "Bytes of pages in memory.", (double) cache.memoryBytes()),
        new Metric(
            "sluice_page_disk_bytes",
            "Bytes of pages on the local disk.",
            (double) cache.diskBytes()),
        new Metric(
            "sluice_page_disk_read_bytes_total",
            "Bytes of pages read from the local disk.",
            (double) cache.diskReadBytes()),
        new Metric(
            "sluice_page_store_read_bytes_total",
            "Bytes of pages read from the segment store.",
            (double) cache.storeReadBytes()));
  }

  @Override
  public void close() {
    if (service instanceof IndexService running) {
      running.close();
    }
  }

  private void scheduleSweep(Executor executor) {
    runtime
        .eventLoop()
        .scheduleAction(
            IndexLimits.DEFAULT.gracePeriod().toNanos(),
            () -> executor.execute(() -> sweepPages(executor)));
  }

  private void sweepPages(Executor executor) {
    try {
      new PageSweeper(root.getStore(), pages).sweepPages();
    } catch (QueryException failure) {
      LOGGER.warn("The pages of deleted objects are dropped later: {}", failure.getMessage());
    } finally {
      scheduleSweep(executor);
    }
  }

  private List<Executor> startSlots(String namePrefix, int slotCount, int guaranteedCount) {
    return IntStream.range(0, slotCount)
        .mapToObj(index -> startThread(namePrefix + index, index >= guaranteedCount))
        .toList();
  }

  private Executor startThread(String name, boolean givesWay) {
    ThreadFactory factory = Thread.ofPlatform().name(name).daemon().factory();
    return threadStarter.apply(action ->
        factory.newThread(() -> {
          if (givesWay) {
            KernelScheduling.lowerPriority();
          }
          action.run();
        }));
  }
}
