package io.sluice.storage.segmentstore.maintenance;

import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.index.CompactionPolicy;
import io.sluice.storage.segmentstore.manifest.Level0Batch;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the partitions have yet to compact and purge of one table, as far as their tasks have
 * reported. A new instance assumes all that the table's log has not retired. Not thread-safe.
 */
final class CompactionQueue {
  private static final long MAX_SMALL_TASK_BYTES = 4 << 20;

  private record PendingBatch(long firstRowId, long nanos, List<Section> sections) {}

  private record RemovalTime(long version, long nanos) {}

  private static final class Backlog {
    final Deque<PendingBatch> batches = new ArrayDeque<>();
    long rowCount;
    long byteCount;
    boolean isFull;
    long consumedRowId;
    long purgedVersion;
    int failureCount;
    long retryNanos;

    void measureBatches() {
      List<Section> sections =
          batches.stream().flatMap(batch -> batch.sections().stream()).toList();
      rowCount = sections.stream().mapToLong(Section::rowCount).sum();
      byteCount = sections.stream().mapToLong(Section::byteCount).sum();
      isFull = CompactionPolicy.isFull(sections);
    }
  }

  private final IndexLimits limits;

  /** Every partition that has ever had rows of the table. */
  private final Map<PartitionId, Backlog> backlogs = new LinkedHashMap<>();

  private final Deque<RemovalTime> removalTimes = new ArrayDeque<>();
  private TableManifest manifest = TableManifest.EMPTY;

  /** The batches below this row id are compacted however small they are. */
  private long dueRowId;

  private long purgeVersion;

  CompactionQueue(IndexLimits limits) {
    this.limits = limits;
  }

  void followLog(TableManifest latest, long nanos) {
    if (latest.version() > manifest.version()) {
      if (manifest.version() == 0) {
        dueRowId =
            latest.level0().isEmpty()
                ? latest.rowIdLimit()
                : latest.level0().getFirst().firstRowId();
      }
      latest.retiredRowIds().keySet().forEach(this::getBacklog);
      addBatches(latest, nanos);
      if (!latest.removals().isEmpty()
          && latest.removals().getLast().version() > manifest.version()) {
        removalTimes.add(new RemovalTime(latest.removals().getLast().version(), nanos));
      }
      manifest = latest;
    }
    // All removals up to half the delay later share one rewrite of the segments.
    long delayNanos = limits.purgeDelay().toNanos();
    if (!removalTimes.isEmpty() && nanos - removalTimes.element().nanos() >= delayNanos) {
      while (!removalTimes.isEmpty() && nanos - removalTimes.element().nanos() >= delayNanos / 2) {
        purgeVersion = removalTimes.remove().version();
      }
    }
  }

  /** Makes all level 0 that has been committed due. */
  void flushLevel0() {
    dueRowId = manifest.rowIdLimit();
  }

  /** Returns the partitions that should compact now, from the largest backlog. */
  List<PartitionId> listDuePartitions(long nanos) {
    List<Map.Entry<PartitionId, Backlog>> due = new ArrayList<>();
    for (Map.Entry<PartitionId, Backlog> entry : backlogs.entrySet()) {
      Backlog backlog = entry.getValue();
      if (isDue(backlog, nanos) && (backlog.failureCount == 0 || nanos - backlog.retryNanos >= 0)) {
        due.add(entry);
      }
    }
    due.sort(Comparator.comparingLong(entry -> -entry.getValue().rowCount));
    return due.stream().map(Map.Entry::getKey).toList();
  }

  IndexTask.CompactPartition createTask(
      long generationId, long tableId, long commitId, PartitionId partition) {
    Backlog backlog = getBacklog(partition);
    boolean isSmall =
        backlog.byteCount <= MAX_SMALL_TASK_BYTES && backlog.purgedVersion >= purgeVersion;
    return new IndexTask.CompactPartition(
        generationId, partition, tableId, manifest.version(), commitId, purgeVersion, isSmall);
  }

  void recordSuccess(IndexTask.CompactPartition task, long consumedRowId) {
    Backlog backlog = getBacklog(task.partition());
    backlog.consumedRowId = Math.max(backlog.consumedRowId, consumedRowId);
    backlog.batches.removeIf(batch -> batch.firstRowId() < consumedRowId);
    backlog.measureBatches();
    backlog.purgedVersion = Math.max(backlog.purgedVersion, task.purgeVersion());
    backlog.failureCount = 0;
  }

  void recordFailure(PartitionId partition, long nanos) {
    Backlog backlog = getBacklog(partition);
    backlog.retryNanos = nanos + limits.computeRetryNanos(++backlog.failureCount);
  }

  /** Returns the row id below which every partition has consumed its level 0. */
  long computeRetiredRowId() {
    return backlogs.values().stream()
        .filter(backlog -> !backlog.batches.isEmpty())
        .mapToLong(backlog -> backlog.batches.element().firstRowId())
        .min()
        .orElse(manifest.rowIdLimit());
  }

  /** Returns the version up to which every partition has dropped the rows of the removals. */
  long computeRetiredVersion() {
    return backlogs.values().stream()
        .mapToLong(backlog -> backlog.purgedVersion)
        .min()
        .orElse(purgeVersion);
  }

  /** Returns the rows that were indexed after the last {@link #flushLevel0}. */
  long countUnflushedRows() {
    return manifest.rowIdLimit() - dueRowId;
  }

  int getMaxFailureCount() {
    return backlogs.values().stream().mapToInt(backlog -> backlog.failureCount).max().orElse(0);
  }

  private boolean isDue(Backlog backlog, long nanos) {
    return backlog.isFull
        || backlog.purgedVersion < purgeVersion
        || (backlog.batches.peek() instanceof PendingBatch oldest
            && (oldest.firstRowId() < dueRowId
                || nanos - oldest.nanos() >= limits.compactionDelay().toNanos()));
  }

  private void addBatches(TableManifest latest, long nanos) {
    Map<PartitionId, Backlog> changed = new LinkedHashMap<>();
    for (Level0Batch batch : latest.level0()) {
      if (batch.firstRowId() >= manifest.rowIdLimit()) {
        batch.sections().stream()
            .collect(
                Collectors.groupingBy(Section::partition, LinkedHashMap::new, Collectors.toList()))
            .forEach((partition, sections) -> {
              Backlog backlog = getBacklog(partition);
              if (batch.firstRowId() >= backlog.consumedRowId) {
                backlog.batches.add(new PendingBatch(batch.firstRowId(), nanos, sections));
                changed.put(partition, backlog);
              }
            });
      }
    }
    changed.values().forEach(Backlog::measureBatches);
  }

  private Backlog getBacklog(PartitionId partition) {
    return backlogs.computeIfAbsent(partition, _ -> new Backlog());
  }
}
