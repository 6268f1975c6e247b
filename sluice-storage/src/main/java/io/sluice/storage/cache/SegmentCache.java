package io.sluice.storage.cache;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SliceSource;
import io.sluice.storage.segment.TenantDirectory;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.SourceSet;
import io.sluice.storage.source.TenantBuckets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The segments in one worker's memory. Thread-safe. Methods that block say so. */
public final class SegmentCache {
  /** All running loads together use at most one part in this many of the pool. */
  private static final int LOAD_CAPACITY_DIVISOR = 4;

  private static final int MAX_STREAMING_SCAN_COUNT = 4;

  private final FooterCache footers;
  private final @Nullable DiskTier diskTier;
  private final Clock clock;

  private final long capacityBytes;
  private final EvictionQueue queue;
  private final SegmentLoader loader;
  private final CacheFiller filler;
  private final SliceServer sliceServer;
  private final AtomicInteger coldScanCount = new AtomicInteger();
  private final Map<Long, CachedSet> sets = new ConcurrentHashMap<>();
  private final Map<Column, ColumnFamily> families = new ConcurrentHashMap<>();
  private volatile LongPredicate ownership = _ -> true;
  private volatile LongPredicate secondOwnership = _ -> false;

  private volatile PeerWorkers peers = _ -> null;
  private volatile BiConsumer<SourceSet, BitSet> fillListener = (_, _) -> {};

  /** Creates a cache whose background fills run on {@code ioExecutor}. */
  public SegmentCache(
      FooterCache footers,
      @Nullable DiskTier diskTier,
      MemoryPool pool,
      Clock clock,
      IoExecutor ioExecutor,
      Timer timer) {
    this.diskTier = diskTier;
    this.footers = footers;
    this.clock = clock;

    this.capacityBytes = pool.getCapacityBytes();
    this.queue = new EvictionQueue(pool, clock);
    this.loader = new SegmentLoader(queue, diskTier, capacityBytes / LOAD_CAPACITY_DIVISOR);
    this.filler = new CacheFiller(this, queue, ioExecutor, timer);
    this.sliceServer = new SliceServer(this, queue);
  }

  public void setPeers(PeerWorkers peers) {
    this.peers = peers;
  }

  /** Sets the observer of the columns that tenant queries keep missing in a source set. */
  public void setFillListener(BiConsumer<SourceSet, BitSet> fillListener) {
    this.fillListener = fillListener;
  }

  public CacheFiller getFiller() {
    return filler;
  }

  public SliceServer getSliceServer() {
    return sliceServer;
  }

  /**
   * Limits the tenants that are loaded ahead of their queries to those whose placement key passes
   * {@code ownership} or, once those are loaded, {@code secondOwnership}. It does not limit what a
   * scan may read.
   */
  public void setOwnership(LongPredicate ownership, LongPredicate secondOwnership) {
    this.ownership = ownership;
    this.secondOwnership = secondOwnership;
    filler.repeatPasses();
  }

  /** Removes the source sets in {@code setIds} from memory and disk. Blocks. */
  public void deleteSets(LongPredicate setIds) {
    long reservedBytes = queue.getReservedBytes();
    queue.evictSets(setIds);
    filler.dropTargets(setIds);
    if (queue.getReservedBytes() < reservedBytes && queue.hasBeenFull()) {
      filler.repeatPasses();
    }
    if (diskTier != null) {
      diskTier.deleteSets(setIds);
    }
  }

  /**
   * Counts a scan of tenants that has missed the cache, until it is closed. Returns whether it is
   * contended: so many are open that they had better share loads than stream.
   */
  public boolean openColdScan() {
    boolean isContended = coldScanCount.incrementAndGet() > MAX_STREAMING_SCAN_COUNT;
    filler.recordColdScan(isContended);
    return isContended;
  }

  public void closeColdScan() {
    coldScanCount.decrementAndGet();
  }

  /** Returns whether loads of {@code set} take their rows from other workers. */
  public boolean isDecodedByPeers(CachedSet set) {
    return findSliceSource(set) != null;
  }

  public long getReservedBytes() {
    return queue.getReservedBytes();
  }

  /** Returns the bytes that this node has read from the tables' files. */
  public long getReadBytes() {
    return footers.getStore().getReadBytes();
  }

  /** Returns the size of the memory pool, which the cache shares with queries. */
  public long getCapacityBytes() {
    return capacityBytes;
  }

  public Clock getClock() {
    return clock;
  }

  /** Returns whether {@code bytes} fit without displacing anything that is in use. */
  public boolean hasFreeBytes(long bytes) {
    return queue.hasFreeBytes(bytes);
  }

  public boolean hasDiskTier() {
    return diskTier != null;
  }

  /** Returns whether the disk tier lists the given columns of all {@code keys}. Blocks. */
  public boolean isOnDisk(CachedSet set, Collection<SegmentKey> keys, int[] columnIndexes) {
    DiskTier tier = diskTier;
    return tier != null && keys.stream().allMatch(key -> tier.hasColumns(set, key, columnIndexes));
  }

  public @Nullable CachedSet findSet(long setId) {
    return sets.get(setId);
  }

  /** Opens a source set. If it does not fit, the result can be streamed but not loaded. Blocks. */
  public CachedSet openSet(SourceSet sourceSet) {
    CachedSet known = findSet(sourceSet.id());
    if (known != null) {
      return known;
    }
    long id = sourceSet.id();
    SourceData data = sourceSet.openData(footers);
    List<ColumnFamily> setFamilies =
        data.getIndex().getLayout().columns().stream().map(this::getFamily).toList();
    CachedSet set =
        new CachedSet(sourceSet, data, setFamilies, evicted -> sets.remove(id, evicted));
    long byteCount = set.getData().estimateRetainedBytes();
    if (!queue.tryReserve(byteCount, true)) {
      set.releasePin();
      set.tryEvict();
      return set;
    }
    known = sets.putIfAbsent(id, set);
    if (known != null) {
      queue.release(byteCount);
      return known;
    }
    set.addReservedBytes(byteCount);
    set.recordUse(clock.getNanos(), true);
    queue.addItem(set);
    set.releasePin();
    return set;
  }

  /** Returns the tenant directory of {@code set}, or null if it does not fit. Blocks. */
  public @Nullable TenantDirectory loadDirectory(CachedSet set) {
    synchronized (set) {
      if (set.directory == null && set.tryPin()) {
        try (LoadBudget budget = new LoadBudget(queue, true)) {
          TenantDirectory directory =
              TenantDirectory.readDirectory(set.getData(), findSliceSource(set), budget);
          budget.reserve(directory.estimateRetainedBytes());
          budget.transferBytes(directory.estimateRetainedBytes(), set);
          set.directory = directory;
        } catch (QueryException failure) {
          if (!LoadBudget.isRefusal(failure)) {
            throw failure;
          }
        } finally {
          set.releasePin();
        }
      }
      return set.directory;
    }
  }

  /** Divides the segments of {@code directory} that pass {@code filter} into loadable groups. */
  public List<SegmentGroup> planGroups(
      CachedSet set,
      TenantDirectory directory,
      Predicate<TenantDirectory.Entry> filter,
      int[] columnIndexes) {
    return SegmentGroup.divideEntries(
        set,
        directory.listEntries().stream().filter(filter).toList(),
        columnIndexes,
        capacityBytes / LOAD_CAPACITY_DIVISOR);
  }

  /** Returns whether queries for the tenants of {@code entry} are placed on this worker. */
  public boolean isOwned(TenantDirectory.Entry entry) {
    return ownership.test(TenantBuckets.getPlacementKey(entry.bucket()));
  }

  /** Returns the buckets of which this worker is the first owner, or else the second. */
  BitSet listOwnedBuckets(boolean isFirstOwner) {
    LongPredicate owns = isFirstOwner ? ownership : secondOwnership;
    BitSet buckets = new BitSet();
    for (int bucket = 0; bucket < TenantBuckets.COUNT; bucket++) {
      buckets.set(bucket, owns.test(TenantBuckets.getPlacementKey(bucket)));
    }
    return buckets;
  }

  /**
   * Loads what is missing of {@code group}. Blocks.
   *
   * @param retryAction runs later, on another load's thread, if the outcome is deferred
   */
  public LoadOutcome loadGroup(SegmentGroup group, boolean mayEvict, Runnable retryAction) {
    return loader.loadGroup(group, findSliceSource(group.set()), mayEvict, retryAction);
  }

  /** Starts loading columns of all owned tenants of {@code set} into free memory. */
  public void startFill(CachedSet set, int[] columnIndexes) {
    BitSet columns = new BitSet();
    Arrays.stream(columnIndexes).forEach(columns::set);
    filler.requestColumns(List.of(set.getSourceSet()), columns, true);
    fillListener.accept(set.getSourceSet(), columns);
  }

  /** In files that are sorted by tenant, few workers need the same row group. */
  private @Nullable SliceSource findSliceSource(CachedSet set) {
    return set.getIndex().isClustered() ? null : peers.findSliceSource(set.getSourceSet());
  }

  private ColumnFamily getFamily(Column column) {
    return families.computeIfAbsent(column, _ -> new ColumnFamily(column.type(), queue));
  }
}
