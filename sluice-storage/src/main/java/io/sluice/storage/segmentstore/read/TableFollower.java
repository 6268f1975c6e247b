package io.sluice.storage.segmentstore.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.columnar.Column;
import io.sluice.storage.catalog.IndexCoverage;
import io.sluice.storage.catalog.IndexLag;
import io.sluice.storage.catalog.IndexedSnapshot.LogVersion;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.log.Versioned;
import io.sluice.storage.segmentstore.manifest.ColumnSet;
import io.sluice.storage.segmentstore.manifest.IndexedPart;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.source.ColumnIdentity;
import io.sluice.storage.source.TableDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link IndexCoverage} of one table's log current, on a coordinator. Thread-safe. */
final class TableFollower {
  /** Bounds the coverages of old snapshots, and of columns that only some parts have. */
  private static final int MAX_VARIANT_COUNT = 8;

  /**
   * What queries see.
   *
   * @param partCounts the number of the log's parts that have each set of columns
   * @param commonColumnIds the columns that all of them have
   */
  private record State(
      IndexCoverage coverage, Map<ColumnSet, Integer> partCounts, Set<Long> commonColumnIds) {}

  private final StoreGeneration generation;
  private final long tableId;
  private final long rowOrderId;
  private final int keyColumnIndex;
  private final Map<Long, Long> tableIdsByDefinition = new ConcurrentHashMap<>();
  private final Cache<List<Object>, ColumnIdentity> identities =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(4096).build();

  /** By the required columns. Each is advanced by the queries that need it. */
  private final Cache<Set<ColumnIdentity>, IndexCoverage> variants =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_VARIANT_COUNT).build();

  /** Null while the log is empty. */
  private volatile @Nullable State state;

  // Only the polling thread uses these.
  private TableSnapshot latestTable;
  private TableManifest latestLog = TableManifest.EMPTY;
  private long latestCommitId;

  TableFollower(StoreGeneration generation, TableSnapshot table, int keyColumnIndex) {
    this.generation = generation;
    this.keyColumnIndex = keyColumnIndex;
    this.rowOrderId = table.getDefinition().getRowOrderId();
    this.tableId = computeTableId(table.getDefinition());
    this.latestTable = table;
  }

  /** Returns whether a snapshot with files has this follower's log. */
  boolean isFor(@Nullable StoreGeneration current, TableSnapshot table, int tableKeyIndex) {
    return current != null
        && current.getId() == generation.getId()
        && tableKeyIndex == keyColumnIndex
        && table.getDefinition().getRowOrderId() == rowOrderId
        && computeTableId(table.getDefinition()) == tableId;
  }

  @Nullable IndexLag measureLag() {
    return state instanceof State current ? current.coverage().measureLag() : null;
  }

  boolean containsPart(long partId) {
    return state instanceof State current
        && current.coverage().getLog().manifest().parts().findPart(partId) != null;
  }

  boolean isComplete() {
    return state instanceof State current && current.coverage().isComplete();
  }

  void followSnapshot(TableSnapshot table) {
    latestTable = table;
    if (state instanceof State current && current.coverage().getTable() != table) {
      state =
          new State(
              current.coverage().followSnapshot(table),
              current.partCounts(),
              current.commonColumnIds());
    }
  }

  /** Reads the log for the next {@link #followLog}, and returns it. Blocks. */
  TableManifest readLog() {
    Versioned<TableManifest> latest = generation.getTableLog(tableId).readLatest();
    latestLog = latest.state();
    latestCommitId = latest.commitId();
    return latestLog;
  }

  /** Returns the version that the next {@link #followLog} adopts, or null if it is not new. */
  @Nullable Announcement findCommit() {
    long version =
        state instanceof State current ? current.coverage().getLog().manifest().version() : 0;
    return latestLog.version() == version
        ? null
        : new Announcement.Commit(generation.getId(), tableId, latestLog.version());
  }

  /** {@code map} was read after the log. */
  void followLog(Versioned<PartitionMap> map) {
    State previous = state;
    TableManifest known =
        previous == null ? TableManifest.EMPTY : previous.coverage().getLog().manifest();
    if (latestLog.version() == known.version()) {
      return;
    }

    IndexCoverage.Log log =
        new IndexCoverage.Log(
            new LogVersion(
                generation.getId(),
                tableId,
                latestLog.version(),
                latestCommitId,
                map.version(),
                latestLog.rowIdLimit()),
            latestLog,
            map.state().listTablePartitions(tableId).size());
    Map<ColumnSet, Integer> partCounts =
        previous == null ? new HashMap<>() : new HashMap<>(previous.partCounts());
    addCounts(known.parts().listPartsAbsentFrom(latestLog.parts()), -1, partCounts);
    addCounts(latestLog.parts().listPartsAbsentFrom(known.parts()), 1, partCounts);

    state =
        new State(
            previous == null
                ? IndexCoverage.compareParts(latestTable, keyColumnIndex, log, Set.of())
                : previous.coverage().followLog(log),
            partCounts,
            partCounts.keySet().stream()
                .flatMap(columns -> columns.columnIds().stream())
                .filter(id -> partCounts.keySet().stream().allMatch(set -> set.containsColumn(id)))
                .collect(Collectors.toUnmodifiableSet()));
  }

  /** Returns null if no indexed part has all {@code columns}. */
  @Nullable IndexCoverage findCoverage(TableSnapshot table, List<Column> columns) {
    State current = state;
    if (current == null) {
      return null;
    }

    TableDefinition definition = table.getDefinition();
    Set<ColumnIdentity> required = new HashSet<>(0);
    for (Column column : columns) {
      ColumnIdentity identity =
          identities.get(
              List.of(definition.getId(), column), _ -> definition.identifyBaseColumn(column));
      if (!current.commonColumnIds().contains(identity.id())
          && !current.partCounts().keySet().stream().allMatch(set -> set.coversColumn(identity))) {
        required.add(identity);
      }
    }
    IndexCoverage base = current.coverage();
    if (required.isEmpty() && base.getTable() == table && !current.partCounts().isEmpty()) {
      return base;
    } else if (current.partCounts().keySet().stream()
        .noneMatch(set -> set.coversColumns(required))) {
      return null;
    }
    return variants
        .asMap()
        .compute(
            required,
            (_, known) -> {
              if (required.isEmpty() && (known == null || known.getLog() != base.getLog())) {
                return base.followSnapshot(table);
              }
              return known == null
                  ? IndexCoverage.compareParts(table, keyColumnIndex, base.getLog(), required)
                  : known.followSnapshot(table).followLog(base.getLog());
            });
  }

  private long computeTableId(TableDefinition definition) {
    return tableIdsByDefinition.computeIfAbsent(
        definition.getId(), _ -> new IndexedTable(definition, keyColumnIndex).computeTableId());
  }

  private static void addCounts(List<IndexedPart> parts, int step, Map<ColumnSet, Integer> counts) {
    for (IndexedPart part : parts) {
      counts.merge(part.columns(), step, (count, _) -> count + step == 0 ? null : count + step);
    }
  }
}
