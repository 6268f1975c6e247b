package io.sluice.storage.segmentstore.maintenance;

import io.sluice.storage.catalog.PartChanges;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segmentstore.log.ManifestLog;
import io.sluice.storage.segmentstore.log.Versioned;
import io.sluice.storage.segmentstore.manifest.IndexedBatch;
import io.sluice.storage.segmentstore.manifest.IndexedPart;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.segmentstore.manifest.TableDelta;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.source.ColumnIdentity;
import io.sluice.storage.source.FilePart;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The difference between one table and its log, and the commits that remove it. An arrival costs
 * only its own parts. Not thread-safe.
 */
final class TableIndexing {
  /**
   * After one part in this many of the rows, all level 0 is compacted as soon as indexing pauses.
   */
  private static final int BACKFILL_DIVISOR = 8;

  private record FinishedBatch(IndexedBatch batch, long startNanos) {}

  final long tableId;
  final PartQueue parts;
  final CompactionQueue compactions;

  private final ManifestLog<TableManifest, TableDelta> log;
  private final IndexLimits limits;

  /** The parts that have left the table, and that the log has or a running task may add. */
  private final Set<Long> absentIds = new HashSet<>();

  private final List<FinishedBatch> finishedBatches = new ArrayList<>();

  /** Null until the first {@link #followTable}, and for a table that has left the catalog. */
  private @Nullable TableSnapshot snapshot;

  private @Nullable IndexedTable table;
  private Set<ColumnIdentity> columns = Set.of();

  /** The version with which the queues agree. Null if they must be derived anew. */
  private @Nullable Versioned<TableManifest> base;

  private long changeNanos;
  private long commitNanos;

  TableIndexing(
      long tableId, ManifestLog<TableManifest, TableDelta> log, IndexLimits limits, long nanos) {
    this.tableId = tableId;
    this.log = log;
    this.limits = limits;
    this.parts = new PartQueue(limits);
    this.compactions = new CompactionQueue(limits);
    this.changeNanos = nanos;
    this.commitNanos = nanos - limits.commitInterval().toNanos();
  }

  @Nullable IndexedTable findTable() {
    return table;
  }

  TableManifest getManifest() {
    return base == null ? TableManifest.EMPTY : base.state();
  }

  long getCommitId() {
    return base == null ? 0 : base.commitId();
  }

  /** Sets the table's present files. Both arguments are null if it has none. */
  void followTable(@Nullable TableSnapshot latest, @Nullable IndexedTable described, long nanos) {
    Set<ColumnIdentity> latestColumns =
        latest == null || described == null
            ? Set.of()
            : latest.getColumns().stream()
                .map(described.definition()::identifyBaseColumn)
                .collect(Collectors.toSet());
    if (latest == snapshot) {
      table = described;
      return;
    } else if (latest == null || base == null || !latestColumns.equals(columns)) {
      base = null;
    } else {
      applyChanges(latest.findChangesSince(snapshot), nanos);
    }
    snapshot = latest;
    table = described;
    columns = latestColumns;
  }

  /** Updates what is due. Blocks if the log has to be read. */
  void updateQueues(long nanos) {
    if (base == null || log.getCached().version() > base.version()) {
      compareWithLog(log.readLatest(), nanos);
    }
    parts.releaseDelayedParts(nanos);
    compactions.followLog(getManifest(), nanos);
    boolean endsBackfill =
        snapshot != null
            && (compactions.countUnflushedRows() - parts.getWaitingRowCount()) * BACKFILL_DIVISOR
                >= snapshot.getRowCount();
    if (parts.getWaitingRowCount() < limits.minTaskRowCount()
        && !parts.hasTakenParts()
        && (endsBackfill || nanos - changeNanos >= limits.compactionPause().toNanos())) {
      compactions.flushLevel0();
    }
  }

  /** Takes the outcome of a task that started at {@code startNanos}. */
  void finishTask(
      IndexTask.IndexParts task, @Nullable IndexedBatch batch, long startNanos, long nanos) {
    Set<Long> indexedIds = new HashSet<>();
    if (batch != null && !batch.parts().isEmpty()) {
      finishedBatches.add(new FinishedBatch(batch, startNanos));
      batch.parts().forEach(part -> indexedIds.add(part.partId()));
    }
    for (FilePart part : task.parts()) {
      if (!indexedIds.contains(part.id())) {
        parts.delayPart(part, nanos);
        if (absentIds.contains(part.id())) {
          parts.removePart(part.id());
        }
      }
    }
  }

  /** Commits the finished tasks, removals and retirements, if any are due. Blocks. */
  void commitChanges(boolean hasRunningTasks, long nanos) {
    Versioned<TableManifest> known = base;
    if (known == null
        || (hasRunningTasks && nanos - commitNanos < limits.commitInterval().toNanos())) {
      return;
    }
    TableDelta delta = planDelta(known.state());
    if (delta == null) {
      return;
    }
    commitNanos = nanos;
    // After a failure or a lost race, only the log can tell what has been committed.
    base = null;
    base = log.tryCommit(known, delta);
    if (base != null) {
      finishBatches();
      changeNanos = delta.batches().isEmpty() ? changeNanos : nanos;
    }
  }

  /** Returns the starts of the tasks whose results are yet to be committed. */
  LongStream streamUncommittedStarts() {
    return finishedBatches.stream().mapToLong(FinishedBatch::startNanos);
  }

  /** Returns whether nothing remains to do, apart from parts that have failed and from purges. */
  boolean isSettled() {
    return base != null
        && parts.getWaitingRowCount() == 0
        && !parts.hasTakenParts()
        && absentIds.isEmpty()
        && base.state().level0().isEmpty();
  }

  private void applyChanges(PartChanges changes, long nanos) {
    Set<Long> addedIds =
        changes.addedParts().stream().map(FilePart::id).collect(Collectors.toSet());
    for (FilePart part : changes.removedParts()) {
      if (!addedIds.contains(part.id())) {
        parts.removePart(part.id());
        absentIds.add(part.id());
      }
    }
    for (FilePart part : changes.addedParts()) {
      absentIds.remove(part.id());
      if (getManifest().parts().findPart(part.id()) == null) {
        parts.addArrival(part, nanos);
        changeNanos = nanos;
      }
    }
  }

  /** Takes time in proportion to the table, so it follows only a new schema or another's commit. */
  private void compareWithLog(Versioned<TableManifest> latest, long nanos) {
    TableManifest manifest = latest.state();
    Set<Long> presentIds = new HashSet<>();
    parts.removeWaitingParts();
    for (FilePart part :
        snapshot == null ? List.<FilePart>of() : snapshot.findChangesSince(null).addedParts()) {
      presentIds.add(part.id());
      IndexedPart indexed = manifest.parts().findPart(part.id());
      if (indexed == null || !indexed.columns().coversColumns(columns)) {
        parts.addBacklog(part, indexed == null, nanos);
      }
    }
    absentIds.clear();
    parts.listTakenIds().stream().filter(id -> !presentIds.contains(id)).forEach(absentIds::add);
    parts.listDelayedIds().stream()
        .filter(id -> !presentIds.contains(id))
        .forEach(parts::removePart);
    manifest
        .parts()
        .streamParts()
        .map(IndexedPart::partId)
        .filter(id -> !presentIds.contains(id))
        .forEach(absentIds::add);
    base = latest;
  }

  private @Nullable TableDelta planDelta(TableManifest manifest) {
    absentIds.removeIf(id -> !parts.isTaken(id) && manifest.parts().findPart(id) == null);
    List<IndexedPart> removed =
        absentIds.stream()
            .map(manifest.parts()::findPart)
            .filter(Objects::nonNull)
            .collect(Collectors.toCollection(ArrayList::new));
    List<IndexedBatch> batches = new ArrayList<>();
    for (FinishedBatch finished : List.copyOf(finishedBatches)) {
      List<IndexedPart> added = finished.batch().parts();
      if (added.stream().allMatch(part -> isCovered(part, manifest))) {
        finishBatch(finished);
      } else {
        batches.add(finished.batch());
        added.stream()
            .filter(part -> !isCovered(part, manifest))
            .map(part -> manifest.parts().findPart(part.partId()))
            .filter(Objects::nonNull)
            .forEach(removed::add);
      }
    }
    long retiredRowId = compactions.computeRetiredRowId();
    long retiredVersion = compactions.computeRetiredVersion();
    boolean retires =
        retiredVersion > manifest.retiredVersion()
            || (!manifest.level0().isEmpty()
                && manifest.level0().getFirst().endRowId() <= retiredRowId);
    return removed.isEmpty() && batches.isEmpty() && !retires
        ? null
        : new TableDelta(removed, batches, retiredRowId, retiredVersion);
  }

  private void finishBatches() {
    List.copyOf(finishedBatches).forEach(this::finishBatch);
  }

  private void finishBatch(FinishedBatch finished) {
    finishedBatches.removeIf(other -> other == finished);
    finished.batch().parts().forEach(part -> parts.finishPart(part.partId()));
  }

  /** Returns whether the log has {@code part} with all of its columns. */
  private static boolean isCovered(IndexedPart part, TableManifest manifest) {
    return manifest.parts().findPart(part.partId()) instanceof IndexedPart indexed
        && indexed.columns().columnIds().containsAll(part.columns().columnIds());
  }
}
