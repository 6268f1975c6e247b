package io.sluice.storage.cache;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.storage.cache.dictionary.DictionarySets;
import io.sluice.storage.cache.erasure.DictionaryEraser;
import io.sluice.storage.cache.export.ExtractServer;
import io.sluice.storage.cache.fill.DiskFill;
import io.sluice.storage.cache.fill.HeldUnits;
import io.sluice.storage.cache.fill.Preloader;
import io.sluice.storage.cache.fill.WarmUp;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.CachedTables;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.GroupMaintenance;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.cache.group.MissHistory;
import io.sluice.storage.cache.group.Ownership;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.cache.merge.GroupReplacer;
import io.sluice.storage.cache.merge.GroupTransfer;
import io.sluice.storage.cache.merge.MaskedRowEraser;
import io.sluice.storage.cache.merge.MergeScheduler;
import io.sluice.storage.cache.resource.BackgroundQueue;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.cache.resource.StateStore;
import io.sluice.storage.cache.resource.StoredGroups;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.source.DeletedRows;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.PreloadState;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.store.StallMonitor;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The segments in one worker's memory and on its disk. Thread-safe. Methods that block say so. */
public final class SegmentCache {
  private static final int MAX_STREAMING_SCAN_COUNT = 4;

  /** Above this share of the pool, segments might be evicted before a deferred write. */
  private static final double DEFERRED_WRITE_MEMORY_LIMIT = 0.5;

  private final CacheResources resources;
  private final Ownership ownership;
  private final ExtractServer extractServer;
  private final SegmentLoader loader;
  private final BackgroundQueue steps;
  private final Preloader preloader;
  private final DiskFill diskFill;
  private final MergeScheduler merges;
  private final GroupReplacer replacer;
  private final MaskedRowEraser maskedRows;
  private final HeldUnits heldUnits;
  private final WarmUp warmUp;

  private final AtomicInteger coldScanCount = new AtomicInteger();

  /** The number of open scans that have needed files, by the memory of their query. */
  private final Map<QueryMemory, Integer> sourceScanCounts = new ConcurrentHashMap<>();

  private final CachedTables tables;
  private final DictionaryEraser eraser;
  private volatile BiConsumer<TableDefinition, BitSet> hotColumnListener = (_, _) -> {};

  /** Creates a cache whose background work runs on {@code ioExecutor}. */
  public SegmentCache(
      FooterCache footers,
      @Nullable DiskTier diskTier,
      @Nullable DiskTier stateTier,
      MemoryPool pool,
      Clock clock,
      IoExecutor ioExecutor,
      Timer timer) {
    Timer blockingTimer =
        (nanos, action) -> timer.scheduleAction(nanos, () -> ioExecutor.execute(null, action));
    EvictionQueue queue = new EvictionQueue(pool, clock);
    this.resources =
        new CacheResources(
            queue,
            diskTier,
            new StoredGroups(diskTier, stateTier, queue),
            footers,
            clock,
            blockingTimer);

    DictionarySets dictionarySets = new DictionarySets(resources);
    this.ownership = new Ownership(queue);
    this.tables = new CachedTables(resources, dictionarySets, ownership, new Maintenance());
    this.steps =
        new BackgroundQueue(
            ioExecutor, timer, clock, () -> queue.getUsedShare(0) < DEFERRED_WRITE_MEMORY_LIMIT);
    this.loader =
        new SegmentLoader(queue, this::decodeLocally, steps, ownership, timer, getStallMonitor());

    this.diskFill = new DiskFill(tables, loader, resources, steps, ownership);
    this.preloader = new Preloader(tables, resources, loader, steps, ownership, diskFill);
    this.heldUnits = new HeldUnits(preloader, diskFill, resources, ownership, steps);
    this.warmUp = new WarmUp(steps, clock, preloader::computeFillShare, heldUnits);

    this.eraser = new DictionaryEraser(tables, loader, diskFill, resources, dictionarySets);
    this.replacer =
        new GroupReplacer(
            tables, preloader, eraser, this::deleteParts, resources, steps, ownership);
    this.merges =
        new MergeScheduler(
            tables, loader, preloader, replacer, eraser, resources, steps, ownership);
    this.maskedRows =
        new MaskedRowEraser(tables, merges, eraser, this::deleteStoredParts, resources);
    this.extractServer =
        new ExtractServer(tables, loader, preloader, diskFill, eraser, ownership, resources);
  }

  /** Sets the observer of the columns that tenant queries keep missing. */
  public void setHotColumnListener(BiConsumer<TableDefinition, BitSet> listener) {
    this.hotColumnListener = listener;
  }

  /** Returns the most loads of arriving files that run at once. */
  public int getArrivalThreadCount() {
    return steps.getArrivalThreadCount();
  }

  /** Loads arriving files on {@code executor}, so that they do not queue behind other reads. */
  public void setArrivalExecutor(Executor executor) {
    steps.setArrivalExecutor(executor);
  }

  /**
   * Writes to the disk tier on {@code executor}, so that the writes keep up with the loads of
   * queries.
   */
  public void setWriteExecutor(Executor executor) {
    steps.setWriteExecutor(executor);
  }

  /**
   * Loads ahead on {@code executor} while there are other workers, for which those loads wait. A
   * fill that scans are waiting for runs on {@code urgentExecutor}.
   */
  public void setPreloadExecutors(Executor executor, Executor urgentExecutor) {
    steps.setPreloadExecutors(executor, urgentExecutor);
  }

  /** Slows the loads of standby rows while {@code isBusy} returns true. */
  public void setQueryLoadProbe(BooleanSupplier isBusy) {
    steps.setQueryLoadProbe(isBusy);
  }

  public SegmentLoader getLoader() {
    return loader;
  }

  public DiskFill getDiskFill() {
    return diskFill;
  }

  public DictionaryEraser getEraser() {
    return eraser;
  }

  public Preloader getPreloader() {
    return preloader;
  }

  /** Gives up all buckets until coordinators assign some; see {@link WarmUp#startLoading}. */
  public void startWarmUp(LongSupplier compilationMillis) {
    ownership.setRows(new OwnedRows(new BitSet(), new BitSet()));
    warmUp.startLoading(compilationMillis);
  }

  public WarmUp getWarmUp() {
    return warmUp;
  }

  public ExtractServer getExtractServer() {
    return extractServer;
  }

  public CachedTable getTable(TableDefinition definition) {
    return tables.getTable(definition);
  }

  /**
   * Sets the rows that are loaded ahead of their queries. They do not limit what a scan may read.
   */
  public void setOwnership(OwnedRows rows) {
    heldUnits.setOwnership(rows);
    warmUp.recordBuckets();
  }

  /** Returns a new set of the buckets of {@code table} whose queries are placed on this worker. */
  public BitSet listOwnedBuckets(CachedTable table) {
    return ownership.listBuckets(table.getDefinition(), false);
  }

  /** Returns the {@linkplain HeldUnits units that the worker has caught up on}. */
  public OwnedRows.Units listHeldUnits() {
    return warmUp.hasHints() ? heldUnits.listUnits() : OwnedRows.Units.createEmpty();
  }

  public PreloadState getPreloadState() {
    return preloader.getState();
  }

  /** Returns the sorted ids of the parts that have a file group. */
  public long[] listPartIds() {
    return streamPartIds(streamTables()).sorted().toArray();
  }

  /** Returns the sorted parts, in memory or on disk, of the tables with these location ids. */
  public long[] listPartIdsOfTables(LongPredicate tableIds) {
    return LongStream.concat(
            streamPartIds(
                streamTables()
                    .filter(table -> tableIds.test(table.getDefinition().getLocationId()))),
            Arrays.stream(resources.storedGroups().listPartIds(tableIds)))
        .sorted()
        .toArray();
  }

  private static LongStream streamPartIds(Stream<CachedTable> selected) {
    return selected
        .flatMap(table -> table.listGroups().stream())
        .flatMap(group -> group.getParts().stream())
        .mapToLong(FilePart::id);
  }

  /** Starts removing the rows of {@code partIds}, which have left their tables. */
  public void deleteParts(LongPredicate partIds) {
    resources
        .timer()
        .scheduleAction(
            0,
            () -> {
              for (CachedTable table : streamTables().toList()) {
                table.markObsolete(partIds).forEach(merges::rewriteGroup);
                table.removeOutdatedManifestViews();
              }
            });
    deleteStoredParts(partIds);
  }

  /** See {@link MaskedRowEraser#announceVersions}. Does not block. */
  public void announceVersions(Map<Long, Long> versionIdsByPart) {
    if (!versionIdsByPart.isEmpty()) {
      resources
          .timer()
          .scheduleAction(
              0,
              () -> maskedRows.announceVersions(versionIdsByPart, listPartIdsOfTables(_ -> true)));
    }
  }

  /**
   * Starts deleting the results that derive from any of {@code partIds}, and the stored groups that
   * have any, unless those are in use.
   */
  public void deleteStoredParts(LongPredicate partIds) {
    extractServer.deleteParts(partIds);
    resources
        .timer()
        .scheduleAction(
            0,
            () -> {
              eraser.removeDerivedValues(partIds);
              resources.footers().removeParts(partIds);
              Set<Long> groupIds = resources.storedGroups().findGroups(partIds);
              tables.deleteStoredGroups(groupIds);
              if (!groupIds.isEmpty()) {
                eraser.requestPass();
              }
            });
  }

  /**
   * Starts removing the parts that {@code view} masks and whose file {@code failure} shows to be
   * gone. Another masked part may only be newer than the view's snapshot.
   */
  public void deleteVanishedParts(GroupView view, QueryException failure) {
    if (failure.getSqlState() == SqlState.UNDEFINED_FILE) {
      TableDefinition table = view.getGroup().getTable().getDefinition();
      deleteParts(
          view.listParts(true).stream()
                  .filter(part -> table.concernsPart(failure, part))
                  .map(FilePart::id)
                  .collect(Collectors.toSet())
              ::contains);
    }
  }

  /** Starts loading {@code columns} of all owned tenants of a manifest into free memory. */
  public void addHotColumns(GroupView view, List<CachedColumn> columns) {
    Manifest manifest = view.getManifest().selectShard(null);
    preloader.addHotColumns(manifest, reportHotColumns(manifest, columns));
  }

  /** Tells the coordinators that {@code columns} are hot, and returns their indexes. */
  BitSet reportHotColumns(Manifest manifest, List<CachedColumn> columns) {
    BitSet columnIndexes = new BitSet();
    // Other nodes do not know the indexes of derived columns.
    columns.stream()
        .filter(column -> !column.isDerived())
        .forEach(column -> columnIndexes.set(column.getIndex()));

    hotColumnListener.accept(manifest.table(), columnIndexes);
    return columnIndexes;
  }

  /**
   * Notes that a tenant's query has read from disk. After a restart, that shows what is hot. It
   * does not show that anything is missing, so columns that are hot already start no pass.
   */
  public void reportDiskHit(GroupView view, List<CachedColumn> columns) {
    MissHistory history = view.getGroup().getMissHistory();
    if (columns.stream().mapToInt(history::countMiss).min().orElse(0) == 1
        && !diskFill.hasHotColumns(view.getManifest(), columns)) {
      addHotColumns(view, columns);
    }
  }

  /**
   * Counts a scan of tenants that has to read files, until it is closed. Returns whether it is
   * contended: so many are open or recent that they had better share loads than stream.
   */
  public boolean openColdScan() {
    boolean isContended =
        coldScanCount.incrementAndGet() > MAX_STREAMING_SCAN_COUNT || steps.hasSustainedColdScans();
    steps.recordColdScan(isContended);
    return isContended;
  }

  public void closeColdScan() {
    coldScanCount.decrementAndGet();
  }

  /** Counts a scan of any kind that has to read files, until {@link #closeSourceScan}. */
  public void openSourceScan(QueryMemory query) {
    sourceScanCounts.merge(query, 1, Integer::sum);
  }

  public void closeSourceScan(QueryMemory query) {
    sourceScanCounts.computeIfPresent(query, (_, count) -> count == 1 ? null : count - 1);
  }

  /** Returns whether so many queries need files that their streams would multiply the work. */
  public boolean hasManyColdQueries() {
    return sourceScanCounts.size() > MAX_STREAMING_SCAN_COUNT;
  }

  public long getReservedBytes() {
    return resources.queue().getReservedBytes();
  }

  /** Returns the bytes that this node has read from the tables' files. */
  public long getReadBytes() {
    return resources.footers().getStore().getReadBytes();
  }

  /** Identifies the copy of the data that this cache reads. */
  public String getDataOrigin() {
    return resources.footers().getStore().getOrigin();
  }

  public @Nullable StallMonitor getStallMonitor() {
    return resources.footers().getStore().getStallMonitor();
  }

  /** Returns whether a read of a table's file has had no answer for seconds. Does not block. */
  public boolean hasStalledRead() {
    return resources.footers().getStore().hasStalledRead();
  }

  public long getDiskBytes() {
    return resources.getDiskBytes();
  }

  public long getStoredStateBytes() {
    return resources.getStoredStateBytes();
  }

  public @Nullable StateStore findStateStore() {
    return resources.storedGroups().findStateStore();
  }

  public long getDiskReadNanos() {
    return resources.diskTier() instanceof DiskTier diskTier ? diskTier.getReadNanos() : 0;
  }

  public long getDiskReadCount() {
    return resources.diskTier() instanceof DiskTier diskTier ? diskTier.getReadCount() : 0;
  }

  public long getDiskReadBytes() {
    DiskTier diskTier = resources.diskTier();
    return diskTier == null ? 0 : diskTier.getReadBytes();
  }

  public int countGroups() {
    return tables.streamTables().mapToInt(table -> table.listGroups().size()).sum();
  }

  /** Returns the size of the memory pool, which the cache shares with queries. */
  public long getCapacityBytes() {
    return resources.queue().getCapacityBytes();
  }

  /** Returns a future that completes after {@code delay}. */
  public CompletableFuture<Void> createDelay(Duration delay) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    resources.timer().scheduleAction(delay.toNanos(), () -> end.complete(null));
    return end;
  }

  public Clock getClock() {
    return resources.clock();
  }

  /** Returns whether {@code bytes} fit without displacing anything that is in use. */
  public boolean hasFreeBytes(long bytes) {
    return resources.queue().hasFreeBytes(bytes);
  }

  /** See {@link EvictionQueue#sampleMarginalReadRate}. */
  public double sampleMarginalReadRate() {
    return resources.queue().sampleMarginalReadRate();
  }

  public boolean hasDiskTier() {
    return resources.hasDiskTier();
  }

  public boolean hasFreeDiskSpace() {
    return resources.hasFreeDiskSpace();
  }

  MergeScheduler getMerges() {
    return merges;
  }

  public CachedTables getTables() {
    return tables;
  }

  public Stream<CachedTable> streamTables() {
    return tables.streamTables();
  }

  private byte[] decodeLocally(ExtractRequest request) {
    ExtractServer.Extract extract = extractServer.createExtract(request);
    extract.releaseAction().run();
    return extract.content();
  }

  private final class Maintenance implements GroupMaintenance {
    @Override
    public void scheduleMerge(Manifest manifest) {
      merges.scheduleMerge(manifest);
    }

    @Override
    public void divideGroup(FileGroup group) {
      replacer.divideGroup(group);
    }

    @Override
    public void discardGroup(FileGroup group) {
      replacer.retireGroups(List.of(group));
    }

    @Override
    public void recordDeletes(FileGroup group, Map<Long, DeletedRows> deletesById) {
      maskedRows.recordDeletes(group, deletesById);
    }

    @Override
    public void transferGroup(FileGroup source, CachedTable table) {
      GroupTransfer.transferGroup(source, table, replacer);
    }
  }
}
