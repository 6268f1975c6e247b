package io.sluice.storage.segmentstore.read;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Timer;
import io.sluice.storage.scan.CacheStatus;
import io.sluice.storage.segmentstore.format.Extent;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.format.SectionDirectory;
import io.sluice.storage.segmentstore.format.SectionDirectory.ColumnEntry;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.segmentstore.manifest.StoredDictionary;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.segmentstore.page.PageKey;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.PreloadState;
import io.sluice.storage.source.Shard;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the sections of a worker's partitions from a remote store to its disk, ahead of their
 * queries. The columns that its queries have used come first, and within a stage the newest
 * sections. It only saves time, so it skips what is damaged or does not fit. One round runs at a
 * time.
 */
public final class Prefetcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Prefetcher.class);

  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  /**
   * The sections of one batch are read concurrently, and take this fraction of the pool at most.
   */
  private static final int BATCH_POOL_DIVISOR = 32;

  private static final long MAX_BATCH_BYTES = 64 << 20;
  private static final int MAX_BATCH_SECTION_COUNT = 256;

  /** After this many batches, new owners, columns and sections take effect. */
  private static final int BATCHES_PER_ROUND = 16;

  /** The rest of the disk is left to the misses of queries. */
  private static final double MAX_DISK_SHARE = 0.875;

  /**
   * With a larger share of the rows in level 0, the store is being built, and needs the network.
   */
  private static final double MAX_LEVEL0_SHARE = 0.125;

  /** In the order of the work. */
  private enum Stage {
    FIRST_HOT,
    SECOND_HOT,
    FIRST_OTHER,
    SECOND_OTHER
  }

  /** A section or a dictionary's chunk of an owned unit, and what the disk has got of it. */
  private static final class Item {
    final @Nullable Section section;

    /** The section's directory, or the chunk. */
    final Extent extent;

    Set<Long> columnIds = Set.of();

    /** Compaction soon replaces such a section, so only its hot columns are copied. */
    boolean isLevel0;

    boolean isComplete;
    long fetchedBytes;

    Item(@Nullable Section section, Extent extent) {
      this.section = section;
      this.extent = extent;
    }
  }

  private record Unit(OwnedRows.Units units, boolean isFirst, List<Item> items) {}

  private final SegmentReader reader;
  private final StoreRoot root;
  private final long diskBytes;
  private volatile @Nullable OwnedRows ownedRows;
  private volatile CacheStatus status =
      new CacheStatus(false, false, PreloadState.STORED, OwnedRows.Units.createEmpty(), true, 1);
  private volatile boolean isClosed;
  private volatile @Nullable Executor roundExecutor;

  // Only the running round uses these.
  private Map<Extent, Item> itemsByExtent = new HashMap<>();
  private final Map<Extent, Item> nextItems = new HashMap<>();
  private boolean isFailing;

  /** {@code diskBytes} is 0 if the store is local, or the worker has no disk for its pages. */
  Prefetcher(SegmentReader reader, StoreRoot root, long diskBytes) {
    this.reader = reader;
    this.root = root;
    this.diskBytes = diskBytes;
  }

  /** Runs rounds on {@code executor}, which has one thread, until {@link #close}. */
  public void startRounds(Timer timer, Executor executor) {
    if (diskBytes > 0 && !isClosed) {
      roundExecutor = executor;
      executor.execute(() -> {
        long delayNanos = IDLE_INTERVAL.toNanos();
        try {
          delayNanos = runRound() ? 0 : delayNanos;
          isFailing = false;
        } catch (RuntimeException failure) {
          if (!isFailing && !isClosed) {
            LOGGER.warn(
                "Prefetching is tried again: {}", QueryException.wrapFailure(failure).getMessage());
          }
          isFailing = true;
        } finally {
          timer.scheduleAction(delayNanos, () -> startRounds(timer, executor));
        }
      });
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** Returns the end of an additional round, if rounds run. */
  CompletableFuture<?> requestRound() {
    return roundExecutor instanceof Executor executor
        ? CompletableFuture.supplyAsync(this::runRound, executor)
        : CompletableFuture.allOf();
  }

  void setOwnership(OwnedRows rows) {
    if (diskBytes == 0) {
      status = new CacheStatus(false, false, PreloadState.STORED, rows.listAllUnits(), true, 1);
    } else if (ownedRows == null) {
      status =
          new CacheStatus(
              false, false, PreloadState.LOADING_FIRST, OwnedRows.Units.createEmpty(), false, 0);
    }
    ownedRows = rows;
  }

  CacheStatus getStatus() {
    return status;
  }

  /** Does some of the remaining work, and returns whether there was any. Blocks. */
  boolean runRound() {
    OwnedRows rows = ownedRows;
    if (rows == null) {
      return false;
    }
    if (reader.findGeneration() instanceof StoreGeneration generation
        && reader.getViews(generation.getId()).measureLevel0Share() > MAX_LEVEL0_SHARE) {
      status = new CacheStatus(false, false, PreloadState.STORED, rows.listAllUnits(), true, 0);
      return false;
    }

    List<Unit> units = listUnits(rows);
    Set<Long> hotIds = Set.copyOf(reader.getHotColumnIds());
    long freeBytes =
        (long) (MAX_DISK_SHARE * (double) diskBytes)
            - itemsByExtent.values().stream().mapToLong(item -> item.fetchedBytes).sum();

    for (Stage stage : Stage.values()) {
      // Until a query has shown which columns are hot, all are.
      Set<Long> columnIds = stage.compareTo(Stage.FIRST_OTHER) < 0 ? hotIds : Set.of();
      boolean isFirst = stage == Stage.FIRST_HOT || stage == Stage.FIRST_OTHER;
      List<Item> items =
          units.stream()
              .filter(unit -> unit.isFirst() == isFirst && freeBytes > 0)
              .flatMap(unit -> unit.items().stream())
              .filter(item -> lacksColumns(item, columnIds))
              .sorted(
                  Comparator.comparingLong(
                      item -> item.section == null ? Long.MIN_VALUE : ~item.section.times().high()))
              .toList();
      if (!items.isEmpty()) {
        updateStatus(units, hotIds);
        fetchItems(items, columnIds, freeBytes);
        return true;
      }
    }
    status = new CacheStatus(false, false, PreloadState.STORED, rows.listAllUnits(), true, 1);
    return false;
  }

  /** A unit stays held once it is, since only its newest sections can then be missing. */
  private void updateStatus(List<Unit> units, Set<Long> hotIds) {
    OwnedRows.Units held = OwnedRows.Units.createEmpty();
    boolean holdsFirst = true;
    boolean holdsAll = true;
    for (Unit unit : units) {
      if (status.heldUnits().containsUnits(unit.units())
          || unit.items().stream().noneMatch(item -> lacksColumns(item, hotIds))) {
        held.buckets().or(unit.units().buckets());
        held.shards().addAll(unit.units().shards());
      } else {
        holdsFirst &= !unit.isFirst();
        holdsAll = false;
      }
    }

    long totalBytes = 0;
    long fetchedBytes = 0;
    for (Item item : itemsByExtent.values()) {
      long byteCount = countBytes(item);
      totalBytes += byteCount;
      fetchedBytes += item.isComplete ? byteCount : item.fetchedBytes;
    }
    PreloadState state = holdsFirst ? PreloadState.MEMORY_LOADED : PreloadState.LOADING_FIRST;
    status =
        new CacheStatus(
            false,
            false,
            holdsAll ? PreloadState.STORED : state,
            held,
            holdsAll || status.hasWarmedUp(),
            (double) fetchedBytes / (double) (totalBytes + 1));
  }

  private List<Unit> listUnits(OwnedRows rows) {
    List<Unit> units = new ArrayList<>();
    while (true) {
      StoreGeneration generation =
          reader.findGeneration() instanceof StoreGeneration used ? used : root.readCurrent();
      PartitionViews views = generation == null ? null : reader.getViews(generation.getId());
      List<CompletableFuture<?>> reads = new ArrayList<>();
      PartitionMap map = views == null ? null : views.readMap();
      for (boolean isFirst : new boolean[] {true, false}) {
        for (OwnedRows.Units unit :
            (isFirst ? rows.first() : rows.second().subtractUnits(rows.first())).separateUnits()) {
          units.add(
              new Unit(
                  unit,
                  isFirst,
                  views == null || map == null ? List.of() : listItems(unit, views, map, reads)));
        }
      }
      if (reads.isEmpty()) {
        itemsByExtent = new HashMap<>(nextItems);
        nextItems.clear();
        return units;
      }
      awaitReads(CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)));
      units.clear();
    }
  }

  private List<Item> listItems(
      OwnedRows.Units unit,
      PartitionViews views,
      PartitionMap map,
      List<CompletableFuture<?>> reads) {
    Shard shard =
        unit.shards().isEmpty()
            ? new Shard.OtherTenants(unit.buckets().nextSetBit(0), List.of())
            : unit.shards().iterator().next();
    List<Item> items = new ArrayList<>();
    for (PartitionId partition : new RowScope(null, shard, null).listPartitions(map, true)) {
      if (!(views.findManifest(partition, reads) instanceof PartitionManifest manifest)) {
        continue;
      }
      for (StoredDictionary dictionary : manifest.dictionaries().values()) {
        dictionary.chunks().forEach(chunk -> items.add(findItem(chunk.extent(), null)));
      }
      manifest.tables().values().stream()
          .flatMap(table -> table.segments().stream())
          .flatMap(segment -> segment.sections().stream())
          .forEach(section -> items.add(findItem(section.directory(), section)));
      views
          .streamLevel0(partition, manifest)
          .forEach(section -> {
            items.add(findItem(section.directory(), section));
            items.getLast().isLevel0 = true;
          });
    }
    return items;
  }

  private Item findItem(Extent extent, @Nullable Section section) {
    return nextItems.computeIfAbsent(
        extent,
        _ ->
            Objects.requireNonNullElseGet(
                itemsByExtent.get(extent), () -> new Item(section, extent)));
  }

  /** An empty {@code columnIds} stands for all columns. */
  private static boolean lacksColumns(Item item, Set<Long> columnIds) {
    return !item.isComplete
        && (columnIds.isEmpty() ? !item.isLevel0 : !columnIds.equals(item.columnIds));
  }

  private static long countBytes(Item item) {
    if (item.isLevel0) {
      return item.fetchedBytes;
    }
    return item.section == null ? item.extent.length() : item.section.byteCount();
  }

  private void fetchItems(List<Item> items, Set<Long> columnIds, long freeBytes) {
    long maxBatchBytes = Math.min(MAX_BATCH_BYTES, reader.getPoolBytes() / BATCH_POOL_DIVISOR);
    long remainingBytes = Math.min(freeBytes, BATCHES_PER_ROUND * maxBatchBytes);
    for (List<Item> batch :
        items.stream().gather(Gatherers.windowFixed(MAX_BATCH_SECTION_COUNT)).toList()) {
      List<List<PageKey>> keysByItem = listPages(batch, columnIds);
      List<PageKey> keys = new ArrayList<>();
      long keyBytes = 0;
      int endIndex = 0;
      for (; endIndex < batch.size() && remainingBytes > 0 && !isClosed; endIndex++) {
        for (PageKey key : keysByItem.get(endIndex)) {
          keys.add(key);
          remainingBytes -= key.length();
          keyBytes += key.length();
          if (keyBytes >= maxBatchBytes) {
            fetchPages(keys);
            keyBytes = 0;
          }
        }
      }
      fetchPages(keys);

      for (int index = 0; index < endIndex; index++) {
        Item item = batch.get(index);
        item.isComplete = columnIds.isEmpty() || item.section == null;
        item.columnIds = columnIds;
        item.fetchedBytes += keysByItem.get(index).stream().mapToLong(PageKey::length).sum();
      }
      if (remainingBytes <= 0 || isClosed) {
        return;
      }
    }
  }

  /** A damaged page is skipped. A query that needs it reports the error. */
  private void fetchPages(List<PageKey> keys) {
    try {
      awaitReads(reader.getPages().prefetchPages(List.copyOf(keys)));
    } catch (QueryException failure) {
      if (!SegmentStore.isDamage(failure)) {
        throw failure;
      }
    }
    keys.clear();
  }

  private static void awaitReads(CompletableFuture<?> reads) {
    try {
      var _ = reads.join();
    } catch (CompletionException failure) {
      throw QueryException.wrapFailure(Objects.requireNonNullElse(failure.getCause(), failure));
    }
  }

  /** Reads the directories of {@code items}, and returns the pages that each lacks. */
  private List<List<PageKey>> listPages(List<Item> items, Set<Long> columnIds) {
    Iterator<byte[]> directories;
    try {
      directories =
          reader
              .getPages()
              .readBytes(
                  items.stream()
                      .filter(item -> item.section != null)
                      .map(item -> item.extent.toPageKey())
                      .toList())
              .iterator();
    } catch (QueryException failure) {
      if (SegmentStore.isDamage(failure)) {
        items.forEach(item -> item.isComplete = true);
      }
      throw failure;
    }

    List<List<PageKey>> keysByItem = new ArrayList<>();
    for (Item item : items) {
      if (item.section == null) {
        keysByItem.add(List.of(item.extent.toPageKey()));
        continue;
      }
      List<ColumnEntry> columns =
          SectionDirectory.decode(
                  item.extent, ByteBuffer.wrap(directories.next(), 0, item.extent.length()))
              .columns()
              .stream()
              .filter(column -> columnIds.isEmpty() || columnIds.contains(column.columnId()))
              .filter(column -> !item.columnIds.contains(column.columnId()))
              .toList();
      keysByItem.add(
          Stream.concat(
                  columns.stream().map(ColumnEntry::head),
                  columns.stream().flatMap(column -> column.pages().stream()))
              .map(Extent::toPageKey)
              .toList());
    }
    return keysByItem;
  }
}
