package io.sluice.storage.segmentstore.maintenance;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.index.CompactionPolicy;
import io.sluice.storage.segmentstore.index.CompactionTask;
import io.sluice.storage.segmentstore.index.Compactor;
import io.sluice.storage.segmentstore.index.Indexer;
import io.sluice.storage.segmentstore.log.ManifestLog;
import io.sluice.storage.segmentstore.log.Versioned;
import io.sluice.storage.segmentstore.manifest.PartitionDelta;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.segmentstore.manifest.TableSegments;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.SharedBackoff;
import io.sluice.storage.store.TaskBudget;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the tasks of one worker, each on the calling thread. Thread-safe. */
public final class TaskRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskRunner.class);

  /** All running tasks together aim at one part in this many of the pool. */
  private static final int POOL_DIVISOR = 3;

  /** With less, a task writes many small sections. */
  private static final long MIN_TASK_BYTES = 96 << 20;

  private static final long MAX_TASK_BYTES = 1 << 30;

  /** Ends the wait of tasks that hold each other's memory. */
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(20);

  private static final int SMALL_SLOTS_PER_SLOT = 4;
  private static final int MAX_SMALL_SLOT_COUNT = 32;

  private final StoreRoot root;
  private final SegmentStore segmentStore;
  private final FooterCache footers;
  private final MemoryPool pool;
  private final int slotCount;

  /**
   * @param segmentStore the store of {@code root}, through which compactions read and write
   */
  public TaskRunner(
      StoreRoot root,
      SegmentStore segmentStore,
      FooterCache footers,
      MemoryPool pool,
      int threadCount) {
    this.root = root;
    this.segmentStore = segmentStore;
    this.footers = footers;
    this.pool = pool;
    this.slotCount = countSlots(threadCount, pool.getCapacityBytes());
  }

  /** Returns how many tasks a worker runs at once. The extra one uses the others' waits. */
  public static int countSlots(int threadCount, long poolBytes) {
    return Math.clamp(poolBytes / POOL_DIVISOR / MIN_TASK_BYTES, 1, threadCount + 1);
  }

  /** Returns how many {@linkplain IndexTask#isSmall small} tasks run beside those. */
  public static int countSmallSlots(int slotCount) {
    return Math.min(MAX_SMALL_SLOT_COUNT, SMALL_SLOTS_PER_SLOT * slotCount);
  }

  public int getSlotCount() {
    return slotCount;
  }

  /** Blocks, and reports any failure in its result. */
  public TaskResult runTask(IndexTask task) {
    try (TaskBudget budget = new TaskBudget(pool, MEMORY_TIMEOUT)) {
      StoreGeneration generation = root.getGeneration(task.generationId());
      return SharedBackoff.runInBackground(() ->
          switch (task) {
            case IndexTask.IndexParts parts -> indexParts(generation, parts, budget);
            case IndexTask.CompactPartition partition ->
                compactPartition(generation, partition, budget);
          });
    } catch (Throwable failure) {
      QueryException error = QueryException.wrapFailure(failure);
      if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
        LOGGER.error("A task of the segment store has failed", failure);
      }
      return new TaskResult.Failed(error.getMessage(), SegmentStore.isDamage(error));
    }
  }

  private TaskResult indexParts(
      StoreGeneration generation, IndexTask.IndexParts task, MemoryBudget budget) {
    return new TaskResult.Indexed(
        new Indexer(root.getStore(), footers, generation::createObjectId)
            .indexParts(
                task.table(),
                generation.getMapLog().readAtLeast(task.mapVersion()).state(),
                task.parts(),
                getTaskBytes(),
                budget));
  }

  private TaskResult compactPartition(
      StoreGeneration generation, IndexTask.CompactPartition task, MemoryBudget budget) {
    ManifestLog<PartitionManifest, PartitionDelta> log =
        generation.getPartitionLog(task.partition());
    ManifestLog<TableManifest, ?> tableLog = generation.getTableLog(task.tableId());
    Versioned<TableManifest> source =
        tableLog.readDescendant(task.tableVersion(), task.tableCommitId());
    Versioned<PartitionManifest> base = log.readLatest();
    while (true) {
      TableManifest table = source.state();
      TableSegments segments = base.state().getTable(task.tableId());
      if (segments.consumedRowId() < table.getRequiredRowId(task.partition())) {
        throw new QueryException(
            SqlState.INDEX_CORRUPTED,
            "a partition of segment store \"%s\" has lost commits: consumed_row_id=%d, required_row_id=%d"
                .formatted(
                    segmentStore.getLocation(),
                    segments.consumedRowId(),
                    table.getRequiredRowId(task.partition())));
      }
      if (segments.consumedRowId() > table.rowIdLimit()
          || segments.purgedVersion() > table.version()) {
        source = tableLog.readAtLeast(source.version() + 1);
        continue;
      }
      CompactionTask compaction =
          CompactionPolicy.planCompaction(
              task.partition(), base.state(), task.tableId(), table, true, task.purgeVersion());
      if (compaction == null) {
        return new TaskResult.Compacted(table.rowIdLimit());
      }
      PartitionDelta delta =
          new Compactor(segmentStore, generation::createObjectId)
              .compactPartition(compaction, getTaskBytes(), budget)
              .withTableCommit(source.version(), source.commitId());
      base =
          log.tryCommit(base, delta) instanceof Versioned<PartitionManifest> committed
              ? committed
              : log.readLatest();
    }
  }

  private long getTaskBytes() {
    return Math.min(MAX_TASK_BYTES, pool.getCapacityBytes() / POOL_DIVISOR / slotCount);
  }
}
