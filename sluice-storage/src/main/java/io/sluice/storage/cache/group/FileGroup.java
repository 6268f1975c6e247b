package io.sluice.storage.cache.group;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.cache.resource.CacheItem;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.catalog.PartInventory;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.ErasedRows;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SegmentMerger;
import io.sluice.storage.segment.SliceFetcher;
import io.sluice.storage.segment.SourceChunk;
import io.sluice.storage.segment.SourceRows;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.PartIds;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.ExclusiveRead;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * File parts whose rows a worker caches together, with one segment for each tenant. Grouping is
 * local to the worker, and a group's parts never change: a merge makes a new group and retires its
 * inputs. The stored rows are numbered from 0 in the order of the parts. Its {@link ErasedRows}
 * never change either, and are part of its id. Thread-safe.
 *
 * <p>Each segment pins its group. A group that has been evicted can still be streamed.
 */
public final class FileGroup extends CacheItem {
  private static final int OVERHEAD_BYTES = 2048;
  private static final int SMALL_GROUP_WEIGHT = 1024;
  private static final int BYTES_PER_PART = 96;
  private static final int POOL_BYTES_PER_SMALL_ROW = 2048;

  /**
   * Merged arrivals stay small up to this size. Leaving it restores the dictionaries of all their
   * tenants, whatever the number of rows (journal/production-profile.md).
   */
  private static final int MAX_SELF_CONTAINED_ROW_COUNT = 1 << 20;

  private static final int POOL_BYTES_PER_MERGED_ROW = 1024;

  /** Every worker opens all files, once for each of its shards, so it cannot keep their footers. */
  private static final Duration OPEN_TIME = Duration.ofSeconds(15);

  private static final long VANISHED_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Loading this many rows again takes a fraction of a second. */
  private static final int MAX_RELOADED_ROW_COUNT = 512 * 1024;

  /** A younger group that comes from no merge has probably not been loaded yet. */
  private static final long MAX_COLD_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Conflicts with a longer gap are unrelated; see {@link #recordConflict}. */
  private static final long CONFLICT_GAP_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final CachedTable table;
  private final List<FilePart> parts;
  private final PartIds partIds;
  private final ErasedRows erasedRows;
  private final int[] firstRows;
  private final long id;
  private final long manifestKey;
  private final int maxSmallRowCount;
  private final Map<SegmentKey, Segment> segments = new ConcurrentHashMap<>();
  private final AtomicReferenceArray<@Nullable BucketDirectory> directories =
      new AtomicReferenceArray<>(TenantBuckets.COUNT);

  /** The results of {@link GroupView#uniteViews}, by a hash of their inputs. */
  final Map<Long, GroupView> unitedViews = new ConcurrentHashMap<>();

  private final MissHistory missHistory = new MissHistory();

  private final ExclusiveRead opening = new ExclusiveRead();

  /** Held while the group is copied to a table with another schema. */
  public final Object transferLock = new Object();

  /** Reads the directories that a query waits for. */
  public final ExclusiveRead demandedDirectoryRead = new ExclusiveRead();

  /** Reads the others, which may wait long for other workers. */
  public final ExclusiveRead backgroundDirectoryRead = new ExclusiveRead();

  /** Set while the group is an input of a merge, or is being loaded because it has arrived. */
  public final AtomicBoolean isBusy = new AtomicBoolean();

  /** Set while columns that only large scans read are waiting to be stored. */
  public final AtomicBoolean isStoreRequested = new AtomicBoolean();

  /** Whether the group was formed beside others, so that it is not merged before it is loaded. */
  public volatile boolean isDivided;

  /** Whether the group has been loaded on its arrival, or comes from a merge. */
  public volatile boolean isPreloaded;

  /** Whether the group has got its segments from other groups. */
  public volatile boolean isMerged;

  /** Whether a part, or a deleted row of one, has to leave the worker. */
  public volatile boolean hasLostParts;

  /** Whether decoding a chunk has taken too much memory. */
  public volatile boolean hasOversizedChunk;

  private final AtomicInteger recordReaderCount = new AtomicInteger();
  private final long creationNanos;

  /** The time until which a file counts as vanished. A directory may only have been unmounted. */
  private final AtomicLong vanishedEndNanos;

  private volatile @Nullable SourceData data;

  /** Set while {@link #data} is reserved. */
  private volatile @Nullable FooterReservation footerReservation;

  private volatile @Nullable BitSet nullColumnIndexes;

  /** The column names of the first schema with which the worker has known the parts. */
  private volatile Set<String> originalColumnNames;

  private volatile boolean isRetired;

  @GuardedBy("this")
  private long firstConflictNanos;

  @GuardedBy("this")
  private long lastConflictNanos;

  // What loads have covered. Eviction does not reduce these.
  @GuardedBy("this")
  private final BitSet loadedBuckets = new BitSet();

  @GuardedBy("this")
  private final Set<CachedColumn> loadedColumns = new LinkedHashSet<>();

  /**
   * Creates a pinned group that holds no memory yet.
   *
   * @param manifestKey that of the manifest in which the parts were first seen
   */
  public FileGroup(CachedTable table, List<FilePart> parts, long manifestKey) {
    this(table, parts, ErasedRows.NONE, manifestKey, false);
  }

  /** Creates such a group without {@code erasedRows}. */
  FileGroup(CachedTable table, List<FilePart> parts, ErasedRows erasedRows, long manifestKey) {
    this(table, parts, erasedRows, manifestKey, false);
  }

  /** Creates such a group for the rows of {@code sources}. */
  public FileGroup(
      CachedTable table,
      List<FilePart> parts,
      ErasedRows erasedRows,
      long manifestKey,
      List<FileGroup> sources) {
    this(
        table,
        parts,
        erasedRows,
        manifestKey,
        sources.stream().allMatch(FileGroup::isSelfContained));
  }

  private FileGroup(
      CachedTable table,
      List<FilePart> parts,
      ErasedRows erasedRows,
      long manifestKey,
      boolean hasSelfContainedSources) {
    long poolBytes = table.getResources().queue().getCapacityBytes();
    this.maxSmallRowCount =
        (int)
            (hasSelfContainedSources
                ? Math.min(MAX_SELF_CONTAINED_ROW_COUNT, poolBytes / POOL_BYTES_PER_MERGED_ROW)
                : Math.min(SourceChunk.MAX_ROW_COUNT, poolBytes / POOL_BYTES_PER_SMALL_ROW));
    this.table = table;
    this.originalColumnNames = table.getColumnNames();
    this.parts = parts;
    this.partIds = new PartIds(parts.stream());
    this.creationNanos = table.getResources().clock().getNanos();
    this.lastConflictNanos = creationNanos - CONFLICT_GAP_NANOS;
    this.vanishedEndNanos = new AtomicLong(creationNanos);
    this.erasedRows = erasedRows;
    this.id =
        erasedRows.extendHash(
            VectorHasher.hashWords(table.getDefinition().getRowOrderId(), FilePart.hashIds(parts)));
    this.manifestKey = manifestKey;
    this.firstRows = new int[parts.size() + 1];
    for (int index = 0; index < parts.size(); index++) {
      firstRows[index + 1] = Math.addExact(firstRows[index], parts.get(index).rowCount());
    }
    if (!hasTenants()) {
      int rowCount = getRowCount() - erasedRows.getRowCount();
      directories.set(
          0,
          rowCount == 0
              ? BucketDirectory.EMPTY
              : new BucketDirectory(
                  List.of(new BucketDirectory.Entry(new SegmentKey.Whole(), rowCount))));
    }
    if (!isSmall()) {
      table.recordLargeGroup();
    }
    isProtected = true;
  }

  public CachedTable getTable() {
    return table;
  }

  public TableLayout getLayout() {
    return table.getDefinition().getLayout();
  }

  public boolean hasTenants() {
    return getLayout().tenantColumnIndex() >= 0;
  }

  public int getRowCount() {
    return firstRows[parts.size()];
  }

  /** Returns whether decoding all rows is so cheap that the group is loaded in one step. */
  public boolean isSmall() {
    return getRowCount() <= maxSmallRowCount;
  }

  /** Returns whether the disk tier may have segments of the group. */
  public boolean isStored() {
    return findDiskTier() != null && getResources().storedGroups().hasGroup(id);
  }

  /** Keeps a merge from deleting the group's records until the returned action has run. */
  public Runnable retainRecords() {
    recordReaderCount.incrementAndGet();
    return recordReaderCount::decrementAndGet;
  }

  public MissHistory getMissHistory() {
    return isSmall() ? table.getSmallGroupMisses() : missHistory;
  }

  /** Returns the segments of {@code bucket}, or null if no load has needed them. Never changes. */
  public @Nullable BucketDirectory findDirectory(int bucket) {
    return directories.get(bucket);
  }

  /** Pins and returns the segment of {@code key} if it is cached with all the given columns. */
  public @Nullable Segment tryPinSegment(SegmentKey key, List<CachedColumn> columns) {
    Segment segment = segments.get(key);
    if (segment == null || !segment.tryPin()) {
      return null;
    } else if (!segment.hasColumns(columns)) {
      segment.releasePin();
      return null;
    }
    return segment;
  }

  /**
   * Returns whether new segments keep dictionaries of their own. The few rows of a small group in a
   * large table must not bring all tenants' shared dictionaries into memory.
   */
  public boolean isSelfContained() {
    return table.hasLargeGroups() && hasTenants() && isSmall();
  }

  /** Returns the key of the segment that holds the rows of {@code key}, as far as it is known. */
  public SegmentKey locateKey(SegmentKey key) {
    BucketDirectory directory = findDirectory(key.getBucket());
    BucketDirectory.Entry entry = directory == null ? null : directory.findEntry(key);
    return entry == null ? key : entry.key();
  }

  /** Returns the segments of those of {@code buckets} whose directories are known. */
  public List<BucketDirectory.Entry> listEntries(BitSet buckets) {
    List<BucketDirectory.Entry> entries = new ArrayList<>();
    buckets.stream()
        .forEach(bucket ->
            entries.addAll(
                Objects.requireNonNullElse(findDirectory(bucket), BucketDirectory.EMPTY)
                    .entries()));
    return entries;
  }

  /** Returns the index of the files if they are open, or else null. */
  public @Nullable RowGroupIndex findIndex() {
    SourceData opened = data;
    return opened == null ? null : opened.getIndex();
  }

  /** Returns the opened files. Blocks while it reads their footers, unless a recent call has. */
  public SourceData openData() {
    SourceData opened = data;
    return opened != null ? opened : opening.runRead(this::readFooters);
  }

  private SourceData readFooters() {
    SourceData opened = data;
    if (opened == null) {
      opened = table.openParts(parts);
      long bytes = opened.estimateRetainedBytes();
      if (tryReserveBytes(bytes)) {
        data = opened;
        FooterReservation reservation = new FooterReservation(() -> closeData(bytes));
        footerReservation = reservation;
        getResources().timer().scheduleAction(OPEN_TIME.toNanos(), reservation::releaseReference);
      } else if (isRetired) {
        data = opened;
      }
    }
    return opened;
  }

  /**
   * Keeps the footers of {@code opened} reserved until the returned action has run once. Returns
   * null if the group does not reserve them.
   */
  public @Nullable Runnable tryLeaseData(SourceData opened) {
    FooterReservation reservation = footerReservation;
    if (reservation == null || data != opened || !tryPin()) {
      return null;
    } else if (!reservation.tryAddReference()) {
      releasePin();
      return null;
    }
    return () -> {
      reservation.releaseReference();
      releasePin();
    };
  }

  /** Records that {@code source} has the same parts in an earlier schema. */
  public void inheritSchemaHistory(FileGroup source) {
    originalColumnNames = source.originalColumnNames;
  }

  /** Returns whether the table has got {@code column} after the parts, which then lack it. */
  public boolean predatesColumn(CachedColumn column) {
    return !originalColumnNames.contains(column.getColumn().findBaseColumn().name());
  }

  /** Returns whether the files' statistics show no value of {@code column}. Blocks. */
  public boolean hasOnlyNulls(CachedColumn column) {
    BitSet indexes = nullColumnIndexes;
    if (indexes == null) {
      RowGroupIndex index = openData().getIndex();
      indexes = new BitSet();
      for (int columnIndex = 0; columnIndex < getLayout().columns().size(); columnIndex++) {
        indexes.set(columnIndex, index.getSummary(columnIndex).nullCount() >= getRowCount());
      }
      nullColumnIndexes = indexes;
    }
    return indexes.get(column.getIndex());
  }

  /** Describes the rows of {@code buckets} for requests to other workers. Blocks. */
  public SliceFetcher.Selection selectBuckets(BitSet buckets) {
    boolean usesIndex = SourceChunk.needsIndex(parts) || findIndex() != null;
    return new SliceFetcher.Selection(
        table.getDefinition(),
        manifestKey,
        parts,
        usesIndex ? openData().getIndex() : null,
        buckets);
  }

  public long getId() {
    return id;
  }

  public long getManifestKey() {
    return manifestKey;
  }

  public CacheResources getResources() {
    return table.getResources();
  }

  public List<FilePart> getParts() {
    return parts;
  }

  public ErasedRows getErasedRows() {
    return erasedRows;
  }

  /** Returns a new set of the erased rows of a part, counted from its first row. */
  public RoaringBitmap listErasedRows(int partIndex) {
    return erasedRows.selectRange(firstRows[partIndex], firstRows[partIndex + 1]);
  }

  /** Returns whether any of the {@code rows} of a part, counted from its first, is not erased. */
  public boolean hasAnyRow(int partIndex, RoaringBitmap rows) {
    return RoaringBitmap.andNotCardinality(rows, listErasedRows(partIndex)) > 0;
  }

  /**
   * Records that a manifest needs erased rows. Returns whether that has lasted for longer than a
   * coordinator lags behind another, as after a rollback of the table.
   */
  synchronized boolean recordConflict() {
    long nanos = getResources().clock().getNanos();
    if (nanos - lastConflictNanos >= CONFLICT_GAP_NANOS) {
      firstConflictNanos = nanos;
    }
    lastConflictNanos = nanos;
    return nanos - firstConflictNanos >= PartInventory.RETENTION_TIME.toNanos();
  }

  PartIds getPartIds() {
    return partIds;
  }

  /** Returns the number of the first row of a part. {@code partIndex} may be the part count. */
  public int getFirstRow(int partIndex) {
    return firstRows[partIndex];
  }

  /**
   * Returns the numbers that {@code sourceRows} have in another group.
   *
   * @param otherFirstRows for each part, its first row there, or {@link SegmentMerger#OMITTED_ROW}
   */
  public int[] renumberRows(SourceRows sourceRows, int[] otherFirstRows) {
    int[] rows = sourceRows.listRows();
    for (int index = 0, part = 0; index < rows.length; index++) {
      if (rows[index] < firstRows[part] || rows[index] >= firstRows[part + 1]) {
        int found = Arrays.binarySearch(firstRows, rows[index]);
        part = found >= 0 ? found : -found - 2;
      }
      rows[index] =
          otherFirstRows[part] == SegmentMerger.OMITTED_ROW
              ? SegmentMerger.OMITTED_ROW
              : otherFirstRows[part] + rows[index] - firstRows[part];
    }
    return rows;
  }

  /** Returns the tier that stores the segments. Small groups are merged before they repay that. */
  public @Nullable DiskTier findDiskTier() {
    return isSmall() ? null : getResources().diskTier();
  }

  public boolean isMergedFromSmallParts() {
    return isMerged && !SourceChunk.needsIndex(parts);
  }

  public boolean hasLargeParts() {
    return getRowCount() / parts.size() > SourceChunk.MAX_ROW_COUNT;
  }

  /** Returns whether a load has recently failed because a file was deleted or replaced. */
  public boolean hasVanishedFile() {
    return getResources().clock().getNanos() - vanishedEndNanos.get() < 0;
  }

  /** Divides the group if that loses little, so that its other files can still be loaded. */
  public void recordVanishedFile() {
    long nanos = getResources().clock().getNanos();
    boolean isFirst = nanos - vanishedEndNanos.getAndSet(nanos + VANISHED_NANOS) >= 0;
    if (isFirst
        && parts.size() > 1
        && (getRowCount() <= MAX_RELOADED_ROW_COUNT
            || (!isMerged && nanos - creationNanos < MAX_COLD_AGE_NANOS))) {
      table.getMaintenance().divideGroup(this);
    }
  }

  public boolean isRetired() {
    return isRetired;
  }

  /** Makes the next scans choose other groups. Those that have chosen this one continue. */
  public void markRetired() {
    isRetired = true;
    table.removeGroup(this);
  }

  /** Reserves the memory of the new group, or evicts it. The creator's pin remains on success. */
  public boolean tryAdmit() {
    if (!tryReserveBytes(
        OVERHEAD_BYTES
            + erasedRows.getRetainedBytes()
            + parts.stream()
                .mapToLong(part -> BYTES_PER_PART + part.estimateRetainedBytes())
                .sum())) {
      releasePin();
      getResources().queue().evictItem(this);
      return false;
    }
    getResources().queue().addItem(this);
    return true;
  }

  /** Reserves {@code bytes} until the group is evicted. */
  boolean tryReserveBytes(long bytes) {
    if (!tryPin()) {
      return false;
    }
    boolean isReserved = getResources().queue().tryReserve(bytes, true);
    addReservedBytes(isReserved ? bytes : 0);
    releasePin();
    return isReserved;
  }

  /**
   * Evicts the segments and then the group, and returns false if a scan still needs the group or
   * its records.
   */
  public boolean evictSegments() {
    segments.values().forEach(getResources().queue()::evictItem);
    return getResources().queue().evictItem(this) && recordReaderCount.get() == 0;
  }

  /** Returns those of {@code buckets} whose directories are unknown. */
  public BitSet findUnknownBuckets(BitSet buckets) {
    BitSet unknown = new BitSet();
    buckets.stream().filter(bucket -> findDirectory(bucket) == null).forEach(unknown::set);
    return unknown;
  }

  /**
   * Sets the directory of a bucket, unless it has one. That of an evicted group lasts only as long
   * as its scans.
   */
  public void addDirectory(int bucket, BucketDirectory directory, LoadBudget budget) {
    if (tryPin()) {
      try {
        budget.reserveForItem(directory.estimateRetainedBytes(), this);
      } finally {
        releasePin();
      }
    }
    directories.compareAndSet(bucket, null, directory);
  }

  /** Returns a hash of what decides, besides {@code key}, which tenants its segment holds. */
  long hashMembership(SegmentKey key) {
    return key instanceof SegmentKey.Remainder(int bucket)
        ? requireNonNull(findDirectory(bucket)).hashMembership(key)
        : 0;
  }

  /** Returns the key of a column of a segment, or of its source rows if {@code column} is null. */
  public RecordKey createRecordKey(SegmentKey key, @Nullable CachedColumn column) {
    return column == null
        ? RecordKey.forSourceRows(id, key, hashMembership(key))
        : RecordKey.forColumn(id, key, hashMembership(key), column.getId());
  }

  public void recordUse(SegmentKey key, long nanos) {
    getResources().queue().getSketch().recordUse(hashUse(key), nanos);
  }

  /** A small group is not on disk, so a miss in it costs far more than its few rows take. */
  public double estimateFrequency(SegmentKey key) {
    double frequency = getResources().queue().getSketch().estimateFrequency(hashUse(key));
    return isRetired ? -1 : isSmall() ? SMALL_GROUP_WEIGHT * (frequency + 1) : frequency;
  }

  public boolean hasSegment(SegmentKey key) {
    return segments.containsKey(key);
  }

  public boolean hasColumn(SegmentKey key, CachedColumn column) {
    Segment segment = segments.get(key);
    return segment != null && segment.hasColumn(column);
  }

  /** Adds a pinned segment without columns to this pinned group. */
  public Segment createSegment(SegmentKey key, SourceRows rows, LoadBudget budget) {
    Segment segment = new Segment(this, key, rows, budget);
    segments.put(key, segment);
    getResources().queue().addItem(segment);
    return segment;
  }

  void removeSegment(Segment segment) {
    segments.remove(segment.getKey(), segment);
    releasePin();
  }

  public synchronized void recordLoad(BitSet buckets, List<CachedColumn> columns) {
    lastUseNanos = getResources().clock().getNanos();
    loadedBuckets.or(buckets);
    loadedColumns.addAll(columns);
  }

  public synchronized BitSet listLoadedBuckets() {
    return (BitSet) loadedBuckets.clone();
  }

  public synchronized List<CachedColumn> listLoadedColumns() {
    return List.copyOf(loadedColumns);
  }

  /**
   * Without its footers a group is small, and the scans that read it could load nothing after its
   * eviction.
   */
  @Override
  public boolean isEvictable() {
    return super.isEvictable() && (data != null || recordReaderCount.get() == 0);
  }

  @Override
  public boolean isEvictedLast() {
    return true;
  }

  @Override
  public long detachItem() {
    markRetired();
    footerReservation = null;
    data = null;
    return 0;
  }

  private void closeData(long bytes) {
    if (tryPin()) {
      footerReservation = null;
      data = null;
      addReservedBytes(-bytes);
      releasePin();
      getResources().queue().release(bytes);
    }
  }

  /** Shared by a tenant's segments of one manifest, so that a merge keeps their frequency. */
  private long hashUse(SegmentKey key) {
    return VectorHasher.hashWords(manifestKey, key.hashCode());
  }
}
