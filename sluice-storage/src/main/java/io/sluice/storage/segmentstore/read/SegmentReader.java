package io.sluice.storage.segmentstore.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.sluice.columnar.Column;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.io.Timer;
import io.sluice.storage.catalog.IndexedSnapshot;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.scan.CacheStatus;
import io.sluice.storage.scan.FileStreams;
import io.sluice.storage.scan.ReadHints;
import io.sluice.storage.scan.RunSink;
import io.sluice.storage.scan.RunSource;
import io.sluice.storage.scan.ScanRequest;
import io.sluice.storage.scan.StreamExecutor;
import io.sluice.storage.scan.TableReader;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.segmentstore.page.PageCache;
import io.sluice.storage.segmentstore.page.TieredPageCache;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A worker's access to tables through the segment store. Thread-safe. */
public final class SegmentReader implements TableReader {
  private static final int MAX_CACHED_MASK_COUNT = 256;
  private static final int MAX_HOT_COLUMN_COUNT = 256;
  private static final int MAX_CACHED_COLUMN_LIST_COUNT = 4096;

  /** Coordinators may use two generations while the store is built again. */
  private static final int MAX_GENERATION_COUNT = 2;

  private record ColumnsKey(long tableId, int keyColumnIndex, List<Column> columns) {}

  /** A mask omits the removals that its version of the log has retired. */
  private record MaskKey(long snapshotId, long retiredVersion) {}

  private final StoreRoot root;
  private final TieredPageCache pages;
  private final Prefetcher prefetcher;

  /** By the table's location id. */
  private final Cache<Long, Set<Column>> hotColumnsByTable =
      createCache(MAX_CACHED_COLUMN_LIST_COUNT).build();

  private final Set<Long> hotColumnIds = ConcurrentHashMap.newKeySet();

  /** The generation that a split has last named, or 0. */
  private volatile long generationId;

  private final FooterCache footers;
  private final long poolBytes;
  private final Timer timer;
  private final StreamExecutor streamExecutor;
  private final DeleteCache deletes;
  private final TailCache tail;
  private final LoadingCache<Long, PartitionViews> viewsByGeneration;
  private final Cache<MaskKey, SnapshotMask> masksBySnapshot =
      createCache(MAX_CACHED_MASK_COUNT).build();
  private final Cache<ColumnsKey, ScanColumns> scanColumns =
      createCache(MAX_CACHED_COLUMN_LIST_COUNT).build();

  /**
   * Creates a reader.
   *
   * @param diskBytes the capacity of the disk tier of {@code pages}, or 0
   * @param logExecutor runs the reads of logs, which block without using a core
   */
  public SegmentReader(
      StoreRoot root,
      TieredPageCache pages,
      long diskBytes,
      FooterCache footers,
      long poolBytes,
      Clock clock,
      Timer timer,
      IoExecutor ioExecutor,
      Executor logExecutor) {
    this.streamExecutor = new StreamExecutor(ioExecutor);
    this.root = root;
    this.pages = pages;
    this.prefetcher = new Prefetcher(this, root, diskBytes);
    this.footers = footers;
    this.poolBytes = poolBytes;
    this.timer = timer;
    this.deletes = new DeleteCache(footers, poolBytes);
    this.tail = new TailCache(footers, deletes, poolBytes);
    this.viewsByGeneration =
        createCache(MAX_GENERATION_COUNT)
            .build(id -> new PartitionViews(root.getGeneration(id), pages, clock, logExecutor));
  }

  @Override
  public RunSource openSource(ScanRequest request, ReadHints hints, RunSink sink) {
    Split first = request.splits().getFirst();
    first.getTable().checkTrustedWriters(footers);
    if (first.indexed() instanceof Split.Indexed indexed
        && indexed.snapshot().getLog().generationId() != generationId) {
      generationId = indexed.snapshot().getLog().generationId();
    }
    if (first.tenant() != null) {
      ScanColumns columns = resolveColumns(first, request.conditions().getColumns());
      if (columns.markUsed()) {
        Arrays.stream(columns.storedIds).forEach(hotColumnIds::add);
        Set<Column> used =
            hotColumnsByTable.get(
                first.getTable().getLocationId(), _ -> ConcurrentHashMap.newKeySet());
        columns.columns.stream().filter(_ -> used.size() < MAX_HOT_COLUMN_COUNT).forEach(used::add);
        if (columns.key != null) {
          used.add(columns.key.column());
        }
      }
    }
    return new SegmentRunSource(this, request, hints, sink);
  }

  @Override
  public boolean canLocateRuns() {
    return true;
  }

  @Override
  public long getFileReadBytes() {
    return footers.getStore().getReadBytes();
  }

  @Override
  public long getStoredReadBytes() {
    TieredPageCache.Statistics statistics = pages.getStatistics();
    return statistics.diskReadBytes() + statistics.storeReadBytes();
  }

  @Override
  public void setOwnership(OwnedRows rows) {
    prefetcher.setOwnership(rows);
  }

  @Override
  public CacheStatus sampleStatus() {
    return prefetcher.getStatus();
  }

  /** Loads the announced rows in the columns that scans have used. The future never fails. */
  public CompletableFuture<?> loadAnnounced(List<Announcement> announcements) {
    List<CompletableFuture<?>> loads = new ArrayList<>();
    List<CompletableFuture<?>> logReads = new ArrayList<>();
    for (Announcement announcement : announcements) {
      switch (announcement) {
        case Announcement.Arrival(TableDefinition table, List<FilePart> parts) -> {
          if (hotColumnsByTable.getIfPresent(table.getLocationId()) instanceof Set<Column> used) {
            loads.add(loadArrival(table, parts, List.copyOf(used)));
          }
        }
        case Announcement.Commit(long generation, long tableId, long version) ->
            logReads.add(getViews(generation).readTable(tableId, version));
      }
    }
    if (!logReads.isEmpty()) {
      loads.add(
          CompletableFuture.allOf(logReads.toArray(CompletableFuture<?>[]::new))
              .thenCompose(_ -> prefetcher.requestRound()));
    }
    // A query that needs the rows reports the error.
    return CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null);
  }

  private CompletableFuture<?> loadArrival(
      TableDefinition table, List<FilePart> parts, List<Column> columns) {
    IoExecutor executor = streamExecutor.openScan(table.isRemote(footers), () -> false);
    return CompletableFuture.allOf(
        parts.stream()
            .map(part ->
                CompletableFuture.supplyAsync(
                        () -> tail.loadPart(table, part, columns, pages),
                        load -> executor.execute(null, load))
                    .thenCompose(end -> end))
            .toArray(CompletableFuture<?>[]::new));
  }

  public Prefetcher getPrefetcher() {
    return prefetcher;
  }

  /** Returns the columns that scans of listed tenants have read. */
  Set<Long> getHotColumnIds() {
    return hotColumnIds;
  }

  @Nullable StoreGeneration findGeneration() {
    return generationId == 0 ? null : root.getGeneration(generationId);
  }

  ScanColumns resolveColumns(Split split, List<Column> columns) {
    TableDefinition table;
    int keyColumnIndex;
    if (split.indexed() instanceof Split.Indexed indexed) {
      table = indexed.snapshot().getTable();
      keyColumnIndex = indexed.snapshot().getKeyColumnIndex();
    } else {
      table = split.getTable().selectShard(null);
      keyColumnIndex =
          split.getTable().getLayout().shardFilter() instanceof ShardFilter filter
              ? filter.keyColumnIndex()
              : -1;
    }
    return scanColumns.get(
        new ColumnsKey(table.getId(), keyColumnIndex, columns),
        _ -> new ScanColumns(table, keyColumnIndex, columns));
  }

  /** {@code table} is the snapshot's version of its log, or a later one. */
  SnapshotMask getMask(IndexedSnapshot snapshot, TableManifest table) {
    return masksBySnapshot.get(
        new MaskKey(snapshot.getId(), table.retiredVersion()),
        _ -> new SnapshotMask(snapshot, table));
  }

  PartitionViews getViews(long id) {
    return viewsByGeneration.get(id);
  }

  FileStreams openStreams(ScanRequest request, RunSink sink) {
    return new FileStreams(request, sink, streamExecutor, footers, poolBytes, timer);
  }

  PageCache getPages() {
    return pages;
  }

  DeleteCache getDeletes() {
    return deletes;
  }

  TailCache getTail() {
    return tail;
  }

  ColumnDeriver getDeriver() {
    return new ColumnDeriver(pages, footers.getPool());
  }

  long getPoolBytes() {
    return poolBytes;
  }

  private static Caffeine<Object, Object> createCache(int maxEntryCount) {
    return Caffeine.newBuilder().executor(Runnable::run).maximumSize(maxEntryCount);
  }
}
