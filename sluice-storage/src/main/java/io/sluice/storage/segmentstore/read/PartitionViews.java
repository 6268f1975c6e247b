package io.sluice.storage.segmentstore.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.catalog.IndexedSnapshot.LogVersion;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.log.ManifestLog;
import io.sluice.storage.segmentstore.log.Versioned;
import io.sluice.storage.segmentstore.manifest.PartitionDelta;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.segmentstore.manifest.StoredDictionary;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.segmentstore.manifest.TableSegments;
import io.sluice.storage.segmentstore.page.PageCache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's copies of the logs of one generation of the store. A split names the version of a
 * table's log, so that is read on demand. Any version of a partition's manifest gives the same
 * rows, unless the table's log has retired what it lacks, so it is refreshed in the background.
 * Thread-safe.
 */
final class PartitionViews {
  /**
   * While a partition has level-0 sections, its refreshes back off from the first to the second.
   */
  private static final long MIN_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(32);

  /** An older manifest is not used, because the garbage collector may delete its objects. */
  private static final long MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(4);

  private static final int MAX_PARTITION_COUNT = 8192;

  /**
   * A completed read of a partition's latest manifest.
   *
   * @param retiredVersions by table id, what each log had retired before that read
   */
  private record Refresh(long nanos, long intervalNanos, Map<Long, Long> retiredVersions) {}

  private final class Partition {
    final ManifestLog<PartitionManifest, PartitionDelta> log;
    final Map<Long, PartitionView> viewsByTable = new ConcurrentHashMap<>();
    volatile @Nullable Refresh refresh;

    Partition(PartitionId id) {

      this.log = generation.getPartitionLog(id);
    }
  }

  private record MinVersion(ManifestLog<?, ?> log, long version) {}

  private final StoreGeneration generation;
  private final PageCache pages;
  private final Clock clock;
  private final Executor executor;
  private final Cache<PartitionId, Partition> partitions =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_PARTITION_COUNT).build();

  /** The views hold the versions, and those their dictionary. */
  private final Cache<Long, SharedDictionary> dictionaries =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private final Set<Long> tableIds = ConcurrentHashMap.newKeySet();
  private final Map<Object, CompletableFuture<Void>> runningReads = new ConcurrentHashMap<>();

  /** {@code executor} runs the blocking reads of logs. */
  PartitionViews(StoreGeneration generation, PageCache pages, Clock clock, Executor executor) {
    this.generation = generation;
    this.pages = pages;
    this.clock = clock;
    this.executor = executor;
  }

  /** Reads a table's log up to {@code version}. */
  CompletableFuture<?> readTable(long tableId, long version) {
    tableIds.add(tableId);
    ManifestLog<?, ?> log = generation.getTableLog(tableId);
    return startRead(
        new MinVersion(log, version),
        () -> {
          var _ = log.readAtLeast(version);
        });
  }

  /** Returns the partitions, or null until they are planned. It blocks unless they are known. */
  @Nullable PartitionMap readMap() {
    Versioned<PartitionMap> map = generation.getMapLog().getCached();
    map = map.version() > 0 ? map : generation.getMapLog().readLatest();
    return map.version() > 0 ? map.state() : null;
  }

  /** Returns a recent manifest of a partition, or adds its read to {@code reads}. */
  @Nullable PartitionManifest findManifest(PartitionId id, List<CompletableFuture<?>> reads) {
    Partition partition = partitions.get(id, Partition::new);
    Refresh refresh = partition.refresh;
    if (refresh == null) {
      reads.add(refreshPartition(partition));
      return null;
    } else if (clock.getNanos() - refresh.nanos() > refresh.intervalNanos()) {
      var _ = refreshPartition(partition);
    }
    return partition.log.getCached().state();
  }

  /**
   * Returns the level-0 sections that {@code manifest} lacks, in the logs that splits have named.
   */
  Stream<Section> streamLevel0(PartitionId id, PartitionManifest manifest) {
    return tableIds.stream()
        .flatMap(tableId -> {
          TableManifest table = generation.getTableLog(tableId).getCached().state();
          return findOrCreateView(partitions.get(id, Partition::new), id, tableId, table, manifest)
              .getLevel0()
              .stream();
        });
  }

  /** Returns the share of the indexed rows in level 0, in the logs that splits have named. */
  double measureLevel0Share() {
    long level0RowCount = 0;
    long rowCount = 1;
    for (long tableId : tableIds) {
      TableManifest table = generation.getTableLog(tableId).getCached().state();
      rowCount += table.rowIdLimit();
      level0RowCount +=
          table.level0().isEmpty()
              ? 0
              : table.rowIdLimit() - table.level0().getFirst().firstRowId();
    }
    return (double) level0RowCount / (double) rowCount;
  }

  /** Returns a map that covers {@code version}, or adds its read to {@code reads}. */
  @Nullable PartitionMap findMap(LogVersion version, List<CompletableFuture<?>> reads) {
    return findState(generation.getMapLog(), version.mapVersion(), reads);
  }

  /** Returns {@code version} of a table's log or a later one, or adds its read to {@code reads}. */
  @Nullable TableManifest findTable(LogVersion version, List<CompletableFuture<?>> reads) {
    tableIds.add(version.tableId());
    ManifestLog<TableManifest, ?> log = generation.getTableLog(version.tableId());
    if (log.findDescendant(version.version(), version.commitId())
        instanceof Versioned<TableManifest> cached) {
      return cached.state();
    }
    reads.add(
        startRead(
            version,
            () -> {
              var _ = log.readDescendant(version.version(), version.commitId());
            }));
    return null;
  }

  /**
   * Returns a partition's sections in {@code table}, or adds a read to {@code reads}, after which
   * the caller starts again with {@link #findTable}.
   */
  @Nullable PartitionView findView(
      PartitionId id, long tableId, TableManifest table, List<CompletableFuture<?>> reads) {
    Partition partition = partitions.get(id, Partition::new);
    Refresh refresh = partition.refresh;
    long ageNanos = refresh == null ? Long.MAX_VALUE : clock.getNanos() - refresh.nanos();
    PartitionManifest manifest = partition.log.getCached().state();
    TableSegments segments = manifest.getTable(tableId);

    if (refresh == null
        || ageNanos > MAX_AGE_NANOS
        || (segments.cleanVersion() < table.retiredVersion()
            && refresh.retiredVersions().getOrDefault(tableId, 0L) < table.retiredVersion())) {
      reads.add(refreshPartition(partition));
      return null;
    }
    PartitionView view = findOrCreateView(partition, id, tableId, table, manifest);
    if (view.isOutdated()) {
      reads.add(
          startRead(
              List.of(partition, manifest.version()),
              () -> {
                // The retirement proves that there is a later version.
                var _ = partition.log.readAtLeast(manifest.version() + 1);
                readLatest(partition);
              }));
      return null;
    } else if (segments.purgedVersion() > table.version()) {
      var _ = findState(generation.getTableLog(tableId), segments.purgedVersion(), reads);
      if (reads.isEmpty()) {
        reads.add(CompletableFuture.allOf());
      }
      return null;
    }
    if (ageNanos > (view.getLevel0().isEmpty() ? MAX_AGE_NANOS / 4 : refresh.intervalNanos())) {
      var _ = refreshPartition(partition);
    }
    return view;
  }

  private PartitionView findOrCreateView(
      Partition partition,
      PartitionId id,
      long tableId,
      TableManifest table,
      PartitionManifest manifest) {
    PartitionView view = partition.viewsByTable.get(tableId);
    if (view == null || !view.isBuiltFrom(table, manifest)) {
      view = new PartitionView(id, tableId, table, manifest, this::selectDictionary);
      partition.viewsByTable.put(tableId, view);
    }
    return view;
  }

  private SharedDictionary.Version selectDictionary(StoredDictionary stored) {
    return dictionaries
        .get(stored.contentId(), _ -> new SharedDictionary(stored, pages))
        .selectVersion(stored);
  }

  private <T> @Nullable T findState(
      ManifestLog<T, ?> log, long version, List<CompletableFuture<?>> reads) {
    Versioned<T> cached = log.getCached();
    if (cached.version() >= version) {
      return cached.state();
    }
    reads.add(
        startRead(
            new MinVersion(log, version),
            () -> {
              var _ = log.readAtLeast(version);
            }));
    return null;
  }

  private CompletableFuture<Void> refreshPartition(Partition partition) {
    return startRead(partition, () -> readLatest(partition));
  }

  private void readLatest(Partition partition) {
    long nanos = clock.getNanos();
    Map<Long, Long> retiredVersions = new HashMap<>();
    for (long tableId : tableIds) {
      retiredVersions.put(
          tableId, generation.getTableLog(tableId).getCached().state().retiredVersion());
    }

    long previousVersion = partition.log.getCached().version();
    boolean hasChanged = partition.log.readLatest().version() != previousVersion;
    long intervalNanos =
        partition.refresh instanceof Refresh previous && !hasChanged
            ? Math.min(MAX_REFRESH_NANOS, 2 * previous.intervalNanos())
            : MIN_REFRESH_NANOS;
    partition.refresh = new Refresh(nanos, intervalNanos, retiredVersions);
  }

  /** Runs {@code read}, unless one with the same {@code key} is running. */
  private CompletableFuture<Void> startRead(Object key, Runnable read) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    if (runningReads.putIfAbsent(key, end) instanceof CompletableFuture<Void> running) {
      return running;
    }
    var _ =
        CompletableFuture.runAsync(read, executor)
            .whenComplete((_, failure) -> {
              runningReads.remove(key);
              if (failure == null) {
                end.complete(null);
              } else {
                end.completeExceptionally(failure);
              }
            });
    return end;
  }
}
