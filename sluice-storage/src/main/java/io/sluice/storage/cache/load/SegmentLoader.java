package io.sluice.storage.cache.load;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.io.BlockingCalls;
import io.sluice.runtime.io.Timer;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Ownership;
import io.sluice.storage.cache.group.PartDeletes;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.resource.BackgroundQueue;
import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.segment.ExtractSource;
import io.sluice.storage.segment.PeerRequest;
import io.sluice.storage.segment.RequestPriority;
import io.sluice.storage.segment.RowSource;
import io.sluice.storage.segment.SegmentBuilder;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.store.ExclusiveRead;
import io.sluice.storage.store.StallMonitor;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans and runs the loads of a worker. Thread-safe. Calls block. */
public final class SegmentLoader {
  /** One load uses at most one part in this many of the pool. */
  static final int LOAD_CAPACITY_DIVISOR = 2;

  /** Loads run at the same time while their scratch memory is below this fraction of the pool. */
  private static final int SCRATCH_CAPACITY_DIVISOR = 4;

  /** A load fetches columns together up to this fraction of the pool. */
  private static final int SLICE_CAPACITY_DIVISOR = 24;

  /** Opening more files costs more than asking other workers, however few rows they have. */
  private static final int MAX_CHEAP_PART_COUNT = 32;

  /** Up to this many workers may each decode the row groups that they share. */
  private static final int MAX_INDEPENDENT_PEER_COUNT = 4;

  /** An outstanding extract of a scan reserves up to an eighth of this. */
  private static final int POOL_BYTES_PER_EXTRACT = 8 << 20;

  private final EvictionQueue queue;
  private final Function<ExtractRequest, byte[]> localDecoder;
  private final BackgroundQueue steps;
  private final Ownership ownership;
  private final Timer timer;

  private final long maxScratchBytes;
  private final long maxSliceBytes;
  private final LoadClaims claims;
  private final ExtractPermits extractPermits;
  private final SegmentWriter segmentWriter;
  private final AtomicInteger peerRequestCount = new AtomicInteger();
  private volatile ExtractSource peers = ExtractSource.NONE;
  private volatile int peerCount;
  private final LongAdder scannedExtractCount = new LongAdder();

  public SegmentLoader(
      EvictionQueue queue,
      Function<ExtractRequest, byte[]> localDecoder,
      BackgroundQueue steps,
      Ownership ownership,
      Timer timer,
      @Nullable StallMonitor stalls) {
    this.steps = steps;
    this.ownership = ownership;
    this.timer = timer;
    this.queue = queue;
    this.localDecoder = localDecoder;

    this.maxScratchBytes = queue.getCapacityBytes() / SCRATCH_CAPACITY_DIVISOR;
    this.maxSliceBytes = queue.getCapacityBytes() / SLICE_CAPACITY_DIVISOR;
    this.claims = new LoadClaims(maxScratchBytes, stalls);
    this.extractPermits =
        new ExtractPermits(
            Math.clamp(queue.getCapacityBytes() / POOL_BYTES_PER_EXTRACT, 1, Integer.MAX_VALUE),
            timer);
    this.segmentWriter = new SegmentWriter(queue, steps);
  }

  /** Sets the {@code peerCount} workers, this one included, that decode chunks for each other. */
  public void setPeers(ExtractSource peers, int peerCount) {
    this.peers = peers;
    this.peerCount = peerCount;
    steps.setHasPeers(peerCount > 1);
  }

  public ExtractPermits getExtractPermits() {
    return extractPermits;
  }

  /**
   * Asks the decoder of a chunk for rows that a query waits for. After {@code timeout}, it ends
   * without an extract. Does not block.
   */
  public CompletableFuture<Optional<byte[]>> requestExtract(
      ExtractRequest request, long slackNanos, Duration timeout) {
    scannedExtractCount.increment();
    CompletableFuture<Optional<byte[]>> reply =
        countRequest(peers.sendScanRequest(request, slackNanos)).copy();
    Timer.Timeout expiry =
        timer.scheduleAction(timeout.toNanos(), () -> reply.complete(Optional.empty()));
    return reply.whenComplete((_, _) -> expiry.cancel());
  }

  /** Returns how many extracts scans have requested in place of a load. */
  public long getScannedExtractCount() {
    return scannedExtractCount.sum();
  }

  public CompletableFuture<Optional<byte[]>> requestInBackground(PeerRequest request) {
    return sendRequest(request, RequestPriority.BACKGROUND);
  }

  private CompletableFuture<Optional<byte[]>> sendRequest(
      PeerRequest request, RequestPriority priority) {
    return countRequest(peers.sendRequest(request, priority));
  }

  private CompletableFuture<Optional<byte[]>> countRequest(
      CompletableFuture<Optional<byte[]>> reply) {
    peerRequestCount.incrementAndGet();
    return reply.whenComplete((_, _) -> peerRequestCount.decrementAndGet());
  }

  public int getPeerCount() {
    return peerCount;
  }

  /** Returns whether any load waits for the reply of another worker. */
  public boolean waitsForPeers() {
    return peerRequestCount.get() > 0;
  }

  public PartDeletes.Reader createDeleteReader(FooterCache footers) {
    return new SharedDeleteReader(this::sendRequest, peerCount, footers);
  }

  /** Returns whether loads of {@code group} take their rows from other workers. Does not block. */
  public boolean usesPeers(FileGroup group, LoadCause cause) {
    boolean isCheap = group.isSmall() && group.getParts().size() <= MAX_CHEAP_PART_COUNT;
    return peerCount > 1
        && group.hasTenants()
        && !group.hasOversizedChunk
        && (!isCheap || cause == LoadCause.ARRIVAL)
        && !prefersOwnFiles(group, cause);
  }

  /**
   * A few workers fill their memory from sorted local files sooner if each decodes the row groups
   * of its tenants than if they exchange extracts (journal/cold-rate.md).
   */
  private boolean prefersOwnFiles(FileGroup group, LoadCause cause) {
    return peerCount <= MAX_INDEPENDENT_PEER_COUNT
        && cause != LoadCause.ARRIVAL
        && !cause.isTransient()
        && group.hasLargeParts()
        && steps.isFillingMemory()
        && !isRemote(group)
        && group.findIndex() instanceof RowGroupIndex index
        && index.isClustered();
  }

  static boolean isRemote(FileGroup group) {
    return group.getTable().getDefinition().isRemote(group.getResources().footers());
  }

  /** Returns whether the disk tier has the rows of {@code keys} and {@code buckets}. */
  public boolean isOnDisk(
      FileGroup group, List<SegmentKey> keys, BitSet buckets, List<CachedColumn> columns) {
    DiskTier diskTier = group.findDiskTier();
    if (diskTier == null) {
      return false;
    }
    BitSet allBuckets = SegmentLoad.forKeys(group, keys, columns, 0).buckets();
    allBuckets.or(buckets);
    restoreDirectories(group, allBuckets);
    return group.findUnknownBuckets(buckets).isEmpty()
        && Stream.concat(
                keys.stream().map(group::locateKey),
                group.listEntries(buckets).stream().map(BucketDirectory.Entry::key))
            .allMatch(key ->
                isStored(diskTier, group, key, columns, column -> group.hasColumn(key, column)));
  }

  /** Reads those directories of {@code buckets} that are only in the disk tier. */
  public static void restoreDirectories(FileGroup group, BitSet buckets) {
    if (!group.findUnknownBuckets(buckets).isEmpty()) {
      GroupWriter.writeGroup(
          group, LoadCause.DEMAND, (writer, _) -> writer.restoreDirectories(buckets));
    }
  }

  /**
   * Counts those of {@code buckets} as loaded that have a directory, with the stored columns of
   * their first segment. An earlier process, or an evicted instance of the group, may have written
   * them.
   */
  public static void recordStoredSegments(FileGroup group, BitSet buckets) {
    if (!(group.isStored() && group.findDiskTier() instanceof DiskTier diskTier)) {
      return;
    }
    restoreDirectories(group, buckets);
    BitSet knownBuckets = (BitSet) buckets.clone();
    knownBuckets.andNot(group.findUnknownBuckets(buckets));
    List<SegmentKey> keys =
        knownBuckets.stream()
            .mapToObj(bucket -> requireNonNull(group.findDirectory(bucket)).entries())
            .flatMap(entries -> entries.stream().limit(1))
            .map(BucketDirectory.Entry::key)
            .toList();
    group.recordLoad(
        knownBuckets,
        IntStream.range(0, group.getLayout().columns().size())
            .mapToObj(group.getTable()::getColumn)
            .filter(column ->
                keys.stream()
                    .anyMatch(key -> isStored(diskTier, group, key, List.of(column), _ -> false)))
            .toList());
  }

  /** Prepares {@link #planLoads} for {@code buckets}. Returns false if memory does not suffice. */
  public boolean loadDirectories(FileGroup group, BitSet buckets, LoadCause cause) {
    if (group.isSmall() || group.findUnknownBuckets(buckets).isEmpty()) {
      return true;
    }
    ExclusiveRead read =
        cause.isBackground() ? group.backgroundDirectoryRead : group.demandedDirectoryRead;
    return read.runRead(() ->
        GroupWriter.writeGroup(
                group,
                cause,
                (writer, budget) -> {
                  try (LazyBuilder builder =
                      new LazyBuilder(
                          SegmentLoad.forBuckets(group, buckets, List.of()), cause, null, budget)) {
                    if (readDirectories(writer, buckets, builder)) {
                      segmentWriter.scheduleWrite(group, List.of());
                    }
                    return group;
                  }
                })
            != null);
  }

  /** Divides the segments of {@code buckets} that pass {@code filter} into loads. */
  public List<SegmentLoad> planLoads(
      FileGroup group,
      BitSet buckets,
      Predicate<SegmentKey> filter,
      List<CachedColumn> columns,
      LoadCause cause) {
    if (group.isSmall()) {
      return List.of(SegmentLoad.forBuckets(group, buckets, columns));
    }
    List<BucketDirectory.Entry> entries =
        group.listEntries(buckets).stream().filter(entry -> filter.test(entry.key())).toList();
    boolean isByBucket =
        entries.isEmpty()
            || isOnDisk(
                group,
                entries.stream().map(BucketDirectory.Entry::key).toList(),
                new BitSet(),
                columns)
            || usesPeers(group, cause);
    List<SegmentLoad> loads =
        SegmentLoad.divideEntries(group, entries, columns, isByBucket, maxScratchBytes);
    boolean usesSlices = cause.isBackground() && usesPeers(group, cause);
    if (!usesSlices && cause != LoadCause.OVERFLOW) {
      return loads;
    }
    // The disk tier gets a segment even if all its columns together exceed the pool.
    long maxBytes = usesSlices ? maxSliceBytes : maxScratchBytes;
    return loads.stream().flatMap(load -> load.divideColumns(maxBytes).stream()).toList();
  }

  /** Plans the loads of those segments of {@code buckets} that lack any of {@code columns}. */
  public List<SegmentLoad> planMissingLoads(
      FileGroup group, BitSet buckets, List<CachedColumn> columns, LoadCause cause) {
    List<CachedColumn> missing =
        SegmentLoad.forBuckets(group, buckets, columns).findMissingColumns();
    return missing.isEmpty() || !loadDirectories(group, buckets, cause)
        ? List.of()
        : planLoads(
            group,
            buckets,
            key -> !missing.stream().allMatch(column -> group.hasColumn(key, column)),
            missing,
            cause);
  }

  /**
   * Plans the loads of those segments of {@code buckets} that the disk tier lacks.
   *
   * @param isWorthStoring is asked only about columns that are not stored
   */
  public List<SegmentLoad> planUnstoredLoads(
      FileGroup group,
      BitSet buckets,
      List<CachedColumn> columns,
      Predicate<CachedColumn> isWorthStoring) {
    DiskTier diskTier = group.findDiskTier();
    if (diskTier == null) {
      return List.of();
    } else if (!loadDirectories(group, buckets, LoadCause.OVERFLOW)) {
      // Stands for the unknown segments, so that the pass is repeated.
      return List.of(new SegmentLoad(group, List.of(), new BitSet(), columns, 1));
    }
    List<BucketDirectory.Entry> entries = group.listEntries(buckets);
    List<CachedColumn> missing =
        columns.stream()
            .filter(column ->
                !entries.stream()
                    .allMatch(entry ->
                        isStored(diskTier, group, entry.key(), List.of(column), _ -> false)))
            .filter(isWorthStoring)
            .toList();
    return missing.isEmpty()
        ? List.of()
        : planLoads(
            group,
            buckets,
            key -> !isStored(diskTier, group, key, missing, _ -> false),
            missing,
            LoadCause.OVERFLOW);
  }

  /** Loads what the segments lack, from the disk tier or else from their files. */
  public LoadOutcome loadSegments(SegmentLoad load, LoadCause cause) {
    if (cause == LoadCause.OVERFLOW && load.group().findDiskTier() instanceof DiskTier diskTier) {
      // Queries may have loaded some segments since the pass was planned.
      List<SegmentKey> keys =
          load.keys().stream()
              .filter(key -> !isStored(diskTier, load.group(), key, load.columns(), _ -> false))
              .toList();
      if (keys.isEmpty()) {
        return new LoadOutcome.Loaded(List.of());
      } else if (keys.size() < load.keys().size()) {
        return loadSegments(
            SegmentLoad.forKeys(load.group(), keys, load.columns(), load.rowCount()), cause);
      }
    }
    long scratchBytes = load.estimateScratchBytes();
    if (exceedsLimit(load)) {
      return new LoadOutcome.Refused();
    }
    long sliceBytes =
        usesPeers(load.group(), cause) ? SegmentLoad.estimateResultBytes(List.of(load)) : 0;
    LoadOutcome outcome =
        cause.isBackground() && sliceBytes > 0
            ? runPrefetchedLoad(load, cause, scratchBytes)
            : claims.runClaimed(load, scratchBytes + sliceBytes, () -> runLoad(load, cause, null));
    // No query waits for such a load, and its writes limit the rate of the following ones.
    if (cause == LoadCause.OVERFLOW && outcome instanceof LoadOutcome.Loaded) {
      SegmentWriter.writeSegments(load.group(), load.listKeys());
    }
    return outcome;
  }

  /**
   * Loads what the disk tier has of the segments. It never reads their files, so they may still
   * lack columns.
   */
  LoadOutcome restoreSegments(SegmentLoad load, LoadCause cause) {
    return claims.runClaimed(
        load,
        0,
        () -> {
          List<Segment> segments =
              GroupWriter.writeGroup(
                  load.group(),
                  cause,
                  (writer, _) -> {
                    writer.restoreSegments(load);
                    return writer.takeSegments();
                  });
          if (segments == null) {
            return new LoadOutcome.Refused();
          }
          load.group().recordLoad(load.buckets(), load.columns());
          if (cause == LoadCause.DEMAND) {
            segments.forEach(queue::addCandidate);
          }
          return new LoadOutcome.Loaded(segments);
        });
  }

  /** Runs {@code action} unless a load of the same segments is running. */
  public LoadOutcome runClaimed(SegmentLoad load, Supplier<LoadOutcome> action) {
    return claims.runClaimed(load, 0, action);
  }

  public boolean exceedsLimit(SegmentLoad load) {
    return load.estimateScratchBytes() > queue.getCapacityBytes() / LOAD_CAPACITY_DIVISOR;
  }

  /** Returns the rows of {@code columns} above which {@link #planLoads} divides a load. */
  public long computeMaxLoadRowCount(List<CachedColumn> columns) {
    return maxScratchBytes / SegmentLoad.getScratchRowBytes(columns);
  }

  /**
   * Fetches the slices before claiming the segments, so that no query waits for that round trip.
   */
  private LoadOutcome runPrefetchedLoad(SegmentLoad load, LoadCause cause, long scratchBytes) {
    LoadOutcome outcome =
        GroupWriter.writeGroup(
            load.group(),
            cause,
            (_, budget) -> {
              RowSource source = createSource(load, cause).prefetchSource(budget);
              while (true) {
                LoadOutcome attempt =
                    claims.runClaimed(load, scratchBytes, () -> runLoad(load, cause, source));
                if (!(attempt instanceof LoadOutcome.Deferred(var end))) {
                  return attempt;
                }
                BlockingCalls.awaitResult(end);
              }
            });
    return outcome == null ? new LoadOutcome.Refused() : outcome;
  }

  private LoadOutcome runLoad(SegmentLoad load, LoadCause cause, @Nullable RowSource source) {
    List<Segment> segments =
        GroupWriter.writeGroup(
            load.group(),
            cause,
            (writer, budget) -> {
              try (LazyBuilder builder = new LazyBuilder(load, cause, source, budget)) {
                if (load.keys().isEmpty()) {
                  readDirectories(writer, load.buckets(), builder);
                }
                load.group().recordLoad(load.buckets(), load.columns());
                Set<SegmentKey> residentKeys =
                    load.keys().stream()
                        .filter(load.group()::hasSegment)
                        .collect(Collectors.toSet());
                writer.loadSegments(load, builder::getBuilder);
                List<Segment> loaded = writer.takeSegments();
                loaded.forEach(segment ->
                    segment.isTransient =
                        cause.isTransient() && !residentKeys.contains(segment.getKey()));
                if (cause != LoadCause.OVERFLOW && builder.builder != null) {
                  segmentWriter.scheduleWrite(load.group(), loaded);
                } else if (cause == LoadCause.DEMAND && load.group().findDiskTier() != null) {
                  loaded.forEach(queue::addCandidate);
                }
                return loaded;
              }
            });
    return segments == null ? new LoadOutcome.Refused() : new LoadOutcome.Loaded(segments);
  }

  static boolean isStored(
      DiskTier diskTier,
      FileGroup group,
      SegmentKey key,
      List<CachedColumn> columns,
      Predicate<CachedColumn> isExempt) {
    return diskTier.hasRecord(group.createRecordKey(key, null))
        && columns.stream()
            .allMatch(column ->
                ColumnStore.findConstant(column, key) != null
                    || isExempt.test(column)
                    || diskTier.hasRecord(group.createRecordKey(key, column)));
  }

  private LoadSource createSource(SegmentLoad load, LoadCause cause) {
    return new LoadSource(
        load,
        cause,
        usesPeers(load.group(), cause) ? this::sendRequest : ExtractSource.NONE,
        localDecoder,
        ownership,
        steps,
        maxSliceBytes);
  }

  /** Returns whether the tenant column had to be read. */
  private boolean readDirectories(GroupWriter writer, BitSet buckets, LazyBuilder builder) {
    if (writer.restoreDirectories(buckets).isEmpty()) {
      return false;
    }
    Map<SegmentKey, Integer> rowCounts = builder.getBuilder().countTenants();
    FileGroup group = builder.load.group();
    // A shard has rows in one bucket only.
    BitSet countedBuckets =
        group.getLayout().findShard() == null ? builder.getBuilder().getBuckets() : buckets;
    writer.addDirectories(writer.restoreDirectories(countedBuckets), rowCounts, _ -> false);
    return true;
  }

  /** Chooses the source of a load's rows only if it needs any, since that may read footers. */
  private final class LazyBuilder implements AutoCloseable {
    private final SegmentLoad load;
    private final LoadCause cause;
    private final @Nullable RowSource prefetchedSource;
    private final LoadBudget budget;
    private @Nullable SegmentBuilder builder;

    LazyBuilder(
        SegmentLoad load,
        LoadCause cause,
        @Nullable RowSource prefetchedSource,
        LoadBudget budget) {
      this.prefetchedSource = prefetchedSource;
      this.load = load;
      this.cause = cause;
      this.budget = budget;
    }

    SegmentBuilder getBuilder() {
      if (builder == null) {
        builder =
            new SegmentBuilder(
                load.group().getLayout(),
                load.group().getRowCount(),
                load.group().getErasedRows(),
                prefetchedSource != null
                    ? prefetchedSource
                    : createSource(load, cause).openSource(budget),
                steps.getIoExecutor(),
                budget);
      }
      return builder;
    }

    @Override
    public void close() {
      if (builder != null) {
        builder.close();
      }
    }
  }
}
