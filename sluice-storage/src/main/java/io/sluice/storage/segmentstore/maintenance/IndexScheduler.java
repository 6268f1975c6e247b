package io.sluice.storage.segmentstore.maintenance;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.PhysicalDesign;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.index.IndexPlanner;
import io.sluice.storage.segmentstore.index.PartitionPlanner;
import io.sluice.storage.segmentstore.log.Versioned;
import io.sluice.storage.segmentstore.maintenance.IndexWorkers.Worker;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.TaskBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assigns the tasks of one generation, and commits their results. One thread at a time may use it.
 *
 * <p>Any worker indexes, newest parts first. A partition compacts on its owner, one task at a time,
 * and before further indexing, which bounds level 0.
 */
public final class IndexScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexScheduler.class);

  /** One report of damage may come from a task that was paused while its inputs were collected. */
  private static final int DAMAGE_REPORT_COUNT = 2;

  private record SlotGroup(Worker worker, boolean isSmall) {}

  private record Completion(
      Worker worker, TableIndexing table, IndexTask task, long startNanos, TaskResult result) {}

  private final StoreGeneration generation;
  private final FooterCache footers;
  private final MemoryPool pool;
  private final Clock clock;
  private final IndexLimits limits;
  private final Runnable onCompletion;

  private final Map<Long, TableIndexing> activeTables = new LinkedHashMap<>();

  /** For each table with a log that the catalog lacks, when it last had it or may have. */
  private final Map<Long, Long> presenceNanos = new HashMap<>();

  private final List<Long> runningStartNanos = new ArrayList<>();
  private final Map<SlotGroup, Integer> runningCounts = new HashMap<>();
  private final Set<PartitionId> compactingPartitions = new HashSet<>();
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();
  private final Map<Object, Integer> damageCounts = new HashMap<>();

  /** The tables that have files in {@link #followedCatalog}. */
  private Set<Long> liveTableIds = Set.of();

  private @Nullable CatalogSnapshot followedCatalog;
  private @Nullable String lastError;
  private boolean isFailing;
  private @Nullable String damage;

  /**
   * @param onCompletion runs on any thread when a task has ended, so that a pass is due
   */
  public IndexScheduler(
      StoreGeneration generation,
      FooterCache footers,
      MemoryPool pool,
      Clock clock,
      IndexLimits limits,
      Runnable onCompletion) {
    this.generation = generation;
    this.footers = footers;
    this.pool = pool;
    this.clock = clock;
    this.limits = limits;
    this.onCompletion = onCompletion;
  }

  public StoreGeneration getGeneration() {
    return generation;
  }

  /**
   * Takes the results of ended tasks, starts further ones, and commits. Blocks for the store, but
   * not for a task. The first pass with rows plans the partitions for these {@code workers}.
   *
   * @throws QueryException if the store fails. The next pass continues
   */
  public void runPass(CatalogSnapshot catalog, IndexWorkers workers) {
    while (completions.poll() instanceof Completion completion) {
      finishTask(completion);
    }
    followCatalog(catalog);
    emptyAbsentTables(catalog.hasOutage());
    long mapVersion = liveTableIds.isEmpty() ? 0 : planMap(catalog, workers.listWorkers().size());
    startTasks(workers, mapVersion);
    for (TableIndexing table : activeTables.values()) {
      table.commitChanges(!runningCounts.isEmpty(), clock.getNanos());
    }
    startTasks(workers, mapVersion);
  }

  /** Returns whether all is compacted that has not failed {@code maxFailureCount} times. */
  public boolean isSettled(int maxFailureCount) {
    return runningCounts.isEmpty()
        && activeTables.values().stream()
            .allMatch(table ->
                table.parts.getMinFailureCount() >= maxFailureCount
                    && (table.isSettled()
                        || table.compactions.getMaxFailureCount() >= maxFailureCount));
  }

  /** Notes tables that have logs. The rows of those that stay out of the catalog are removed. */
  public void addStoredTables(Set<Long> tableIds) {
    tableIds.stream()
        .filter(tableId -> !liveTableIds.contains(tableId))
        .forEach(tableId -> presenceNanos.putIfAbsent(tableId, clock.getNanos()));
  }

  /** Returns the start of the oldest task that has not committed, or else the present. */
  public long getOldestStartNanos() {
    long nanos = clock.getNanos();
    return nanos
        - LongStream.concat(
                runningStartNanos.stream().mapToLong(Long::longValue),
                activeTables.values().stream()
                    .flatMapToLong(TableIndexing::streamUncommittedStarts))
            .map(startNanos -> nanos - startNanos)
            .max()
            .orElse(0);
  }

  /** Returns why the latest failed task has failed, or null if none has. */
  public @Nullable String getLastError() {
    return lastError;
  }

  /** Returns whether the task that ended last has failed as a whole. */
  public boolean isFailing() {
    return isFailing;
  }

  /** Returns the damage for which the store needs a new generation, or null. */
  public @Nullable String findDamage() {
    return damage;
  }

  private void followCatalog(CatalogSnapshot catalog) {
    if (catalog == followedCatalog) {
      return;
    }
    pinDesign(catalog);
    long nanos = clock.getNanos();
    Set<Long> tableIds = new HashSet<>();
    for (TableSnapshot snapshot : catalog.listTables()) {
      if (snapshot.getRowCount() > 0 && snapshot.getFailure() == null) {
        IndexedTable described = IndexPlanner.describeTable(catalog, snapshot);
        long tableId = described.computeTableId();
        if (tableIds.add(tableId)) {
          getTable(tableId).followTable(snapshot, described, nanos);
        }
      }
    }
    Set<Long> previousIds = liveTableIds;
    liveTableIds = tableIds;
    presenceNanos.keySet().removeAll(tableIds);
    addStoredTables(previousIds);
    followedCatalog = catalog;
  }

  private void pinDesign(CatalogSnapshot catalog) {
    Map<String, String> timeColumns = new HashMap<>();
    Map<String, String> shardKeys = new HashMap<>();
    for (TableSnapshot table : catalog.listTables()) {
      int timeIndex = table.getTimeColumnIndex();
      int keyIndex = catalog.getShardKeyIndex(table.getName());
      if (table.getRowCount() > 0 && timeIndex >= 0) {
        timeColumns.put(table.getName(), table.getColumns().get(timeIndex).name());
      }
      if (table.getRowCount() > 0 && keyIndex >= 0) {
        shardKeys.put(table.getName(), table.getColumns().get(keyIndex).name());
      }
    }
    PhysicalDesign current = new PhysicalDesign(timeColumns, shardKeys);
    Function<PhysicalDesign, @Nullable PhysicalDesign> planner =
        pins -> pins.withDefaults(current).equals(pins) ? null : pins.withDefaults(current);
    if (planner.apply(generation.getDesignLog().getCached().state()) != null) {
      generation.getDesignLog().commitDelta(planner);
    }
  }

  /** A table's rows outlast a short absence, such as the replacement of its directory. */
  private void emptyAbsentTables(boolean hasOutage) {
    long nanos = clock.getNanos();
    for (Map.Entry<Long, Long> entry : presenceNanos.entrySet()) {
      if (hasOutage) {
        entry.setValue(nanos);
      } else if (nanos - entry.getValue() >= limits.purgeDelay().toNanos()) {
        getTable(entry.getKey()).followTable(null, null, nanos);
      }
    }
  }

  private TableIndexing getTable(long tableId) {
    return activeTables.computeIfAbsent(
        tableId,
        _ -> new TableIndexing(tableId, generation.getTableLog(tableId), limits, clock.getNanos()));
  }

  private long planMap(CatalogSnapshot catalog, int workerCount) {
    Versioned<PartitionMap> map = generation.getMapLog().getCached();
    if (map.version() == 0) {
      map = generation.getMapLog().readLatest();
    }
    if (map.version() == 0) {
      try (TaskBudget budget = new TaskBudget(pool)) {
        PartitionMap planned =
            PartitionPlanner.planPartitions(
                catalog, footers, workerCount, limits.minRangeRowCount(), budget);
        var _ = generation.getMapLog().tryCommit(map, planned);
      }
      map = generation.getMapLog().readAtLeast(1);
      LOGGER.info(
          "The segment store has partition_count={} for worker_count={}",
          map.state().listTenantPartitions().size(),
          workerCount);
    }
    return map.version();
  }

  private void startTasks(IndexWorkers workers, long mapVersion) {
    for (TableIndexing table : activeTables.values()) {
      table.updateQueues(clock.getNanos());
      for (PartitionId partition : table.compactions.listDuePartitions(clock.getNanos())) {
        Worker owner = workers.findOwner(partition);
        IndexTask task =
            table.compactions.createTask(
                generation.getId(), table.tableId, table.getCommitId(), partition);
        if (countFreeSlots(new SlotGroup(owner, task.isSmall())) > 0
            && compactingPartitions.add(partition)) {
          startTask(owner, table, task);
        }
      }
    }
    // A small backlog goes first, so that arrivals do not wait for another table's backfill.
    List<TableIndexing> ordered = new ArrayList<>(activeTables.values());
    ordered.removeIf(table -> !liveTableIds.contains(table.tableId));
    ordered.sort(Comparator.comparingLong(table -> table.parts.getWaitingRowCount()));
    ordered.forEach(table -> startIndexing(table, workers.listWorkers(), mapVersion));
  }

  private void startIndexing(TableIndexing table, List<Worker> workers, long mapVersion) {
    while (table.parts.getWaitingRowCount() > 0
        && table.findTable() instanceof IndexedTable described) {
      Worker worker =
          workers.stream().max(Comparator.comparingInt(this::countFreeSlots)).orElseThrow();
      List<FilePart> parts =
          countFreeSlots(worker) > 0
              ? table.parts.takeParts(
                  workers.stream().mapToInt(Worker::getSlotCount).sum(), clock.getNanos())
              : List.of();
      if (parts.isEmpty()) {
        return;
      }
      startTask(
          worker,
          table,
          new IndexTask.IndexParts(generation.getId(), mapVersion, described, parts));
    }
  }

  private int countFreeSlots(Worker worker) {
    return countFreeSlots(new SlotGroup(worker, false));
  }

  private int countFreeSlots(SlotGroup group) {
    int slotCount = group.worker().getSlotCount();
    return (group.isSmall() ? TaskRunner.countSmallSlots(slotCount) : slotCount)
        - runningCounts.getOrDefault(group, 0);
  }

  private void startTask(Worker worker, TableIndexing table, IndexTask task) {
    long startNanos = clock.getNanos();
    runningStartNanos.add(startNanos);
    runningCounts.merge(new SlotGroup(worker, task.isSmall()), 1, Integer::sum);
    worker
        .startTask(task)
        .exceptionally(failure -> new TaskResult.Failed(failure.toString(), false))
        .thenAccept(result -> {
          completions.add(new Completion(worker, table, task, startNanos, result));
          onCompletion.run();
        });
  }

  private void finishTask(Completion completion) {
    runningCounts.compute(
        new SlotGroup(completion.worker(), completion.task().isSmall()),
        (_, count) -> count == null || count == 1 ? null : count - 1);
    runningStartNanos.remove(Long.valueOf(completion.startNanos()));
    TableIndexing table = completion.table();
    TaskResult result = completion.result();
    long nanos = clock.getNanos();
    switch (completion.task()) {
      case IndexTask.IndexParts task -> {
        table.finishTask(
            task,
            result instanceof TaskResult.Indexed indexed ? indexed.result().batch() : null,
            completion.startNanos(),
            nanos);
        recordErrors(table, result);
      }
      case IndexTask.CompactPartition task -> {
        compactingPartitions.remove(task.partition());
        if (result instanceof TaskResult.Compacted(long consumedRowId)) {
          table.compactions.recordSuccess(task, consumedRowId);
        } else {
          table.compactions.recordFailure(task.partition(), nanos);
        }
        recordErrors(List.of(task.partition(), table), result);
      }
    }
  }

  /** {@code subject} identifies the tasks that would meet the same damage. */
  private void recordErrors(Object subject, TaskResult result) {
    isFailing = result instanceof TaskResult.Failed;
    if (result instanceof TaskResult.Failed(String message, boolean isDamage)) {
      reportError(message);
      if (isDamage && damageCounts.merge(subject, 1, Integer::sum) >= DAMAGE_REPORT_COUNT) {
        damage = message;
      }
      return;
    }
    damageCounts.remove(subject);
    if (result instanceof TaskResult.Indexed indexed) {
      indexed.result().failedParts().values().stream()
          .findFirst()
          .ifPresent(failure -> reportError(failure.message()));
    }
  }

  private void reportError(String message) {
    if (!message.equals(lastError)) {
      LOGGER.warn("A task of the segment store is repeated later: {}", message);
    }
    lastError = message;
  }
}
