package io.sluice.storage.scan;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.group.CachePolicy;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.cache.group.MissHistory;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.load.LoadOutcome;
import io.sluice.storage.cache.load.SegmentLoad;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.segment.ChunkRead;
import io.sluice.storage.segment.FileRowSource;
import io.sluice.storage.segment.PeerWaits;
import io.sluice.storage.segment.RowGroupStream;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Gets a scan the rows of one file group that are not in memory: by loading them, alone or with
 * their neighbors, or by streaming them past the cache. Runs on the I/O executor.
 */
final class MissResolver {
  /** A query waits for a load that decodes at most this many rows, even if it could stream. */
  private static final int MAX_EAGER_ROW_COUNT = 64 * 1024;

  /**
   * A stream of one of so many key ranges mostly decodes other rows, so a load costs little more.
   */
  private static final int MIN_EAGER_RANGE_COUNT = 4;

  /** Each load of unsorted files decodes them all, so more loads are not worth running. */
  private static final int MAX_UNCLUSTERED_LOAD_COUNT = 8;

  /** An extract that is larger reserves the rest when it has arrived. */
  private static final long MAX_ESTIMATED_EXTRACT_BYTES = 1 << 20;

  /** A stream takes this many remote row groups at once, so that it can read ahead in them. */
  private static final int REMOTE_ROW_GROUPS_PER_BATCH = 16;

  private static final int CONCURRENT_FOOTER_READS = 16;

  private final ColdReads reads;
  private final ScanContext context;
  private final RunPinner pinner;
  private final SegmentCache cache;
  private final SegmentLoader loader;
  private final List<CachedColumn> columns;
  private final GroupView view;
  private final FileGroup group;

  MissResolver(ColdReads reads, GroupMiss miss) {
    this.reads = reads;
    this.context = reads.getContext();
    this.cache = context.cache();
    this.loader = cache.getLoader();
    this.pinner = miss.pinner();
    this.columns = pinner.columns();
    this.view = miss.view();
    this.group = view.getGroup();
  }

  /** Delivers the rows of {@code miss}, or schedules the tasks that do. */
  void resolveMiss(GroupMiss miss, ColdTask.Output output) {
    if (miss.listsTenants()
        && readGroup(() -> joinFill(miss) ? planExtracts(miss) : null)
            instanceof List<ColdTask> tasks) {
      output.addTasks(tasks);
      return;
    }
    Plan plan =
        readUntilDeadline(miss, () -> miss.listsTenants() ? planTenants(miss) : planBuckets(miss));
    if (plan == null) {
      if (!miss.listsTenants() && group.getMissHistory().recordMiss(List.of(), columns)) {
        cache.getPreloader().requestStores(group, miss.listBuckets(), columns);
      }
      output.addTasks(planStreams(miss));
    } else if (plan.loads().size() == 1) {
      runLoad(plan.loads().getFirst(), plan.cause(), miss, output);
    } else {
      output.addTasks(divideMiss(plan, miss.expandBuckets()));
    }
  }

  /** Like {@link #readGroup}, and also returns null once {@code miss} is to be streamed. */
  private <T> @Nullable T readUntilDeadline(GroupMiss miss, Supplier<@Nullable T> reader) {
    return readGroup(() -> PeerWaits.runLoad(() -> tryBypassLoad(miss), reader));
  }

  /**
   * Returns whether to stream {@code miss}, because the scan has waited long enough for peers. Many
   * cold queries keep waiting, since they share the loads.
   */
  private boolean tryBypassLoad(GroupMiss miss) {
    LoadDeadline deadline = reads.getLoadDeadline();
    if (!deadline.hasPassed()
        || cache.hasManyColdQueries()
        || !loader.usesPeers(group, LoadCause.DEMAND)) {
      return false;
    }
    RowGroupIndex index = group.findIndex();
    return deadline.tryChargeRows(
        group.getParts().getFirst().id(),
        group.getRowCount(),
        index == null ? group.getRowCount() : index.countRows(findRowGroups(miss, index)));
  }

  /** Adds the scan's columns to the disk fill, and returns whether that will store the rows. */
  private boolean joinFill(GroupMiss miss) {
    if (!cache.hasDiskTier()
        || group.isSmall()
        || group.isMergedFromSmallParts()
        || view.hasAbsentParts()
        || columns.stream().anyMatch(CachedColumn::isDerived)) {
      return false;
    }
    // Every plan for such a group needs its footers, and the choice of peers uses them if open.
    var _ = group.openData();
    if (!loader.usesPeers(group, LoadCause.DEMAND)) {
      return false;
    }
    if (!cache.getDiskFill().hasHotColumns(view.getManifest(), columns)) {
      cache.addHotColumns(view, columns);
    }
    return cache.getDiskFill().isStoring(view.getManifest(), miss.listBuckets());
  }

  private List<ColdTask> planExtracts(GroupMiss miss) {
    RowGroupIndex index = group.openData().getIndex();
    List<Integer> columnIndexes = Arrays.stream(CachedColumn.listIndexes(columns)).boxed().toList();
    ColdTenantScan scan = reads.openTenantScan();
    List<ColdTask> tasks = new ArrayList<>();
    for (List<SegmentRequest> requests :
        miss.requests().stream()
            .collect(Collectors.groupingBy(request -> request.key().getBucket()))
            .values()) {
      GroupMiss bucketMiss = new GroupMiss(view, pinner, requests, new BitSet());
      List<Value> tenants =
          requests.stream().map(request -> requireNonNull(request.tenant())).toList();
      BitSet buckets = bucketMiss.listBuckets();
      BitSet rowGroups = findRowGroups(bucketMiss, index);
      for (ChunkRead read :
          ChunkRead.planReads(group.selectBuckets(buckets), buckets, rowGroups, columnIndexes)) {
        BitSet chunkRowGroups = read.listRowGroups(index);
        chunkRowGroups.and(rowGroups);
        long estimatedBytes =
            index.countRows(chunkRowGroups) * CachedColumn.estimateRowBytes(columns);
        tasks.add(
            new ExtractTask(
                cache,
                scan,
                reads.getLoadDeadline(),
                view,
                tenants,
                read,
                Math.min(estimatedBytes, MAX_ESTIMATED_EXTRACT_BYTES),
                pinner.nanos() + scan.addChunk(read.request().chunk().getRowCount()),
                () -> planStreams(bucketMiss, view.openFiles(), chunkRowGroups)));
      }
    }
    return tasks;
  }

  /** Loads that together hold all rows of a miss. */
  private record Plan(List<SegmentLoad> loads, LoadCause cause) {}

  private @Nullable Plan planBuckets(GroupMiss miss) {
    if (group.isSmall()) {
      return planOwnLoads(miss, LoadCause.DEMAND);
    }
    boolean isClustered = group.openData().getIndex().isClustered();
    if (context.exceedsPool(columns)) {

      return null;
    }
    boolean isSelective = pinner.isSelective();
    Plan plan = planOwnLoads(miss, isSelective ? LoadCause.DEMAND : LoadCause.SPECULATION);
    return plan != null
            && (isClustered
                || plan.loads().size() <= MAX_UNCLUSTERED_LOAD_COUNT
                || loader.usesPeers(group, plan.cause()))
            && (isSelective || cache.hasFreeBytes(SegmentLoad.estimateResultBytes(plan.loads())))
        ? plan
        : null;
  }

  private @Nullable Plan planTenants(GroupMiss miss) {
    ColdTenantScan scan = reads.openTenantScan();
    // Other workers decode a merged group's many files, so their footers are not read here.
    boolean needsIndex =
        !group.isSmall()
            && !(group.isMergedFromSmallParts() && loader.usesPeers(group, LoadCause.DEMAND));
    RowGroupIndex index = needsIndex ? group.openData().getIndex() : null;
    if (index != null && !context.conditions().mayMatchFiles(index)) {
      return new Plan(List.of(), LoadCause.DEMAND);
    } else if (!group.isSmall() && group.hasVanishedFile() && !view.hasAbsentParts()) {
      return null;
    }
    long rowCount =
        index == null ? 0 : index.countRows(FileRowSource.findRowGroups(index, miss.listKeys()));

    int rangeCount =
        group.getLayout().findShard() instanceof Shard.KeyRange range ? range.count() : 1;
    MissHistory history = group.getMissHistory();
    int[] missCounts = columns.stream().mapToInt(history::countMiss).toArray();
    CachePolicy.Miss facts =
        new CachePolicy.Miss(
            index != null && index.isClustered(),
            group.isSmall(),
            rowCount <= MAX_EAGER_ROW_COUNT
                || rangeCount >= MIN_EAGER_RANGE_COUNT
                || loader.usesPeers(group, LoadCause.DEMAND),
            scan.isContended(),
            history.recordMiss(miss.listKeys(), columns),
            Arrays.stream(missCounts).min().orElse(0));
    if (Arrays.stream(missCounts).anyMatch(count -> CachePolicy.startsPass(facts, count))) {
      cache.addHotColumns(view, columns);
    }
    Supplier<@Nullable Plan> planner = () -> planTenantLoads(miss, facts, rowCount / rangeCount);
    return switch (CachePolicy.chooseAction(facts)) {
      case LOAD -> planner.get();
      case STREAM -> null;
      case STREAM_THEN_LOAD -> {
        scan.deferAction(() -> cache.getPreloader().requestLoads(() -> listLoads(planner.get())));
        yield null;
      }
    };
  }

  /** Plans the loads of tenants whose row groups have {@code rowCount} rows. */
  private @Nullable Plan planTenantLoads(GroupMiss miss, CachePolicy.Miss facts, long rowCount) {
    boolean keepsOnDisk =
        !group.isSmall() && (facts.isClustered() ? cache.hasFreeDiskSpace() : cache.hasDiskTier());
    // The decoder of a chunk keeps the slices of the other buckets.
    boolean readsOnlyOwnRows = facts.isClustered() && loader.usesPeers(group, LoadCause.DEMAND);
    if (!readsOnlyOwnRows
        && CachePolicy.includesNeighbors(facts)
        && (keepsOnDisk || cache.hasFreeBytes(0))) {
      Plan plan = planNeighborLoads(miss, facts.isClustered());
      if (plan != null
          && (keepsOnDisk || cache.hasFreeBytes(SegmentLoad.estimateResultBytes(plan.loads())))) {
        return plan;
      }
    }
    return facts.isClustered()
        ? new Plan(
            List.of(SegmentLoad.forKeys(group, miss.listKeys(), columns, rowCount)),
            LoadCause.DEMAND)
        : planOwnLoads(miss, LoadCause.DEMAND);
  }

  private @Nullable Plan planOwnLoads(GroupMiss miss, LoadCause cause) {
    if (!loader.loadDirectories(group, miss.listBuckets(), cause)) {
      return null;
    }
    Set<SegmentKey> keys = locateKeys(miss.expandBuckets());
    return new Plan(
        loader.planLoads(group, miss.listBuckets(), keys::contains, columns, cause), cause);
  }

  /**
   * Plans those loads of all owned tenants that hold the missing ones. A load of unsorted files is
   * slow, so it does not claim the tenants whose queries could read from disk meanwhile.
   */
  private @Nullable Plan planNeighborLoads(GroupMiss miss, boolean isClustered) {
    BitSet owned = cache.listOwnedBuckets(group.getTable());
    BitSet buckets = miss.listBuckets();
    buckets.or(owned);
    if (!loader.loadDirectories(group, buckets, LoadCause.DEMAND)) {
      return null;
    }
    Set<SegmentKey> keys = locateKeys(miss);
    List<SegmentLoad> loads =
        loader.planLoads(
            group,
            buckets,
            key ->
                keys.contains(key)
                    || (owned.get(key.getBucket())
                        && (isClustered
                            || !loader.isOnDisk(group, List.of(key), new BitSet(), columns))),
            columns,
            LoadCause.DEMAND);
    return new Plan(
        loads.stream()
            .filter(load -> group.isSmall() || !Collections.disjoint(keys, load.keys()))
            .toList(),
        LoadCause.DEMAND);
  }

  private Set<SegmentKey> locateKeys(GroupMiss miss) {
    return miss.listKeys().stream()
        .map(group::locateKey)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * Gives each load the requests that it satisfies. The others, such as those of a tenant without
   * rows, are looked up again and else streamed.
   */
  private List<ColdTask> divideMiss(Plan plan, GroupMiss miss) {
    Map<SegmentKey, List<SegmentRequest>> requestsByKey =
        miss.requests().stream()
            .collect(Collectors.groupingBy(request -> group.locateKey(request.key())));
    List<ColdTask> tasks = new ArrayList<>();
    for (SegmentLoad load : plan.loads()) {
      GroupMiss part = new GroupMiss(view, pinner);
      for (SegmentKey key : load.keys()) {
        part.requests().addAll(Objects.requireNonNullElse(requestsByKey.remove(key), List.of()));
      }
      tasks.add(output -> runLoad(load, plan.cause(), part, output));
    }
    GroupMiss uncovered = new GroupMiss(view, pinner, new ArrayList<>(), miss.buckets());
    requestsByKey.values().forEach(uncovered.requests()::addAll);
    if (!uncovered.listBuckets().isEmpty()) {
      tasks.add(output -> deliverRuns(uncovered, output));
    }
    return tasks;
  }

  private void runLoad(SegmentLoad load, LoadCause cause, GroupMiss miss, ColdTask.Output output) {
    LoadOutcome outcome = readUntilDeadline(miss, () -> loader.loadSegments(load, cause));
    if (outcome instanceof LoadOutcome.Loaded(var segments)) {
      try {
        deliverRuns(miss.expandBuckets(), output);
      } finally {
        segments.forEach(Segment::releasePin);
      }
    } else if (outcome instanceof LoadOutcome.Deferred(var end)) {
      // The other load may be one that no deadline ends, and may wait for a slow peer.
      LoadDeadline deadline = reads.getLoadDeadline();
      output.addTaskAfter(
          deadline.hasPassed() || !loader.usesPeers(group, LoadCause.DEMAND)
              ? end
              : CompletableFuture.anyOf(end, cache.createDelay(deadline.getRemainingTime())),
          next -> {
            // Repeating a load whose files do not answer would make each waiter wait for its own
            // timeout.
            if (end.getNow(Optional.empty()).orElse(null) instanceof QueryException failure) {
              handleGroupFailure(failure);
              next.addTasks(planStreams(miss));
            } else {
              resumeLoad(load, cause, miss, next);
            }
          });
    } else {
      output.addTasks(planStreams(miss));
    }
  }

  /**
   * Continues after another load has ended. If that had the same rows, the scan must not wait for a
   * turn to load all their neighbors again.
   */
  private void resumeLoad(
      SegmentLoad load, LoadCause cause, GroupMiss miss, ColdTask.Output output) {
    if (miss.listsTenants()) {
      miss.requests().removeIf(request -> pinner.tryPinRun(view, request, output::addRun));
      if (miss.requests().isEmpty()) {
        return;
      } else if (loader.isOnDisk(group, miss.listKeys(), miss.buckets(), columns)) {
        output.addTasks(List.of(new StoredReadPlan(reads, List.of(miss), 1)));
        return;
      }
    }
    runLoad(load, cause, miss, output);
  }

  /** A column that has become a join key since it was loaded counts as missing, and is streamed. */
  private void deliverRuns(GroupMiss miss, ColdTask.Output output) {
    GroupMiss remaining = new GroupMiss(view, pinner, new ArrayList<>(), miss.buckets());
    for (SegmentRequest request : miss.requests()) {
      if (!pinner.tryPinRun(view, request, output::addRun)) {
        remaining.requests().add(request);
      }
    }
    if (!remaining.listBuckets().isEmpty()) {
      output.addTasks(planStreams(remaining));
    }
  }

  /** Returns null if {@code reader} fails, possibly on a file that the scan does not need. */
  private <T> @Nullable T readGroup(Supplier<@Nullable T> reader) {
    try {
      return reader.get();
    } catch (QueryException failure) {
      handleGroupFailure(failure);
      return null;
    }
  }

  /** Throws {@code failure}, unless a stream of only the needed files may avoid it. */
  private void handleGroupFailure(QueryException failure) {
    if (view.hasAbsentParts()) {
      cache.deleteVanishedParts(view, failure);
    } else if (!concernsOnlySomeFiles(failure)) {
      throw failure;
    }
  }

  private List<ColdTask> planStreams(GroupMiss miss) {
    GroupView.OpenFiles files;
    try {
      files = view.openFiles();
    } catch (QueryException failure) {
      if (!concernsOnlySomeFiles(failure)) {
        throw failure;
      }
      List<FilePart> parts = view.listParts(false);
      List<FilePart> neededParts = listNeededParts(miss, parts);
      if (neededParts.size() == parts.size()) {
        throw failure;
      } else if (neededParts.isEmpty()) {
        return List.of();
      }
      files = view.openFiles(neededParts);
    }
    return planStreams(miss, files, findRowGroups(miss, files.data().getIndex()));
  }

  /**
   * Omits the parts that their partition values exclude, and the unreadable ones that their ranges
   * do.
   */
  private List<FilePart> listNeededParts(GroupMiss miss, List<FilePart> parts) {
    TableDefinition table = group.getTable().getDefinition();
    BitSet needed = findRowGroups(miss, table.indexPartitions(parts));
    BitSet outsideRanges = (BitSet) needed.clone();
    outsideRanges.andNot(findRowGroups(miss, table.indexRanges(parts)));
    outsideRanges.stream()
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_FOOTER_READS, index -> Map.entry(index, isReadable(parts.get(index)))))
        .forEach(result -> needed.set(result.getKey(), result.getValue()));
    return needed.stream().mapToObj(parts::get).toList();
  }

  private boolean isReadable(FilePart part) {
    try {
      var _ =
          group.getTable().getDefinition().openParts(List.of(part), group.getResources().footers());
      return true;
    } catch (QueryException failure) {
      if (!concernsOnlySomeFiles(failure)) {
        throw failure;
      }
      return false;
    }
  }

  static boolean concernsOnlySomeFiles(QueryException failure) {
    return FileStreams.concernsOnlySomeFiles(failure);
  }

  private BitSet findRowGroups(GroupMiss miss, RowGroupIndex index) {
    BitSet rowGroups =
        miss.buckets().isEmpty()
            ? FileRowSource.findRowGroups(index, miss.listKeys())
            : index.selectAllRowGroups();
    context.conditions().pruneRowGroups(index, rowGroups);
    Predicate<Value> tenantFilter = miss.createTenantFilter();
    if (tenantFilter != null) {
      rowGroups.and(FileRowSource.findShardRowGroups(index));
      FileRowSource.pruneRowGroups(index, tenantFilter, rowGroups);
    }
    return rowGroups;
  }

  private List<ColdTask> planStreams(GroupMiss miss, GroupView.OpenFiles files, BitSet rowGroups) {
    Predicate<Value> tenantFilter = miss.createTenantFilter();
    Queue<BitSet> queue = new ConcurrentLinkedQueue<>();
    int batchSize = files.data().isRemote() ? REMOTE_ROW_GROUPS_PER_BATCH : 1;
    for (PrimitiveIterator.OfInt remaining = rowGroups.stream().iterator(); remaining.hasNext(); ) {
      BitSet batch = new BitSet();
      for (int count = 0; count < batchSize && remaining.hasNext(); count++) {
        batch.set(remaining.nextInt());
      }
      queue.add(batch);
    }
    int taskCount = Math.min(context.taskLimit(), queue.size());
    List<ColdTask> tasks = new ArrayList<>();
    while (tasks.size() < taskCount) {
      StreamBudget budget = new StreamBudget(reads.getStreamGate());
      RowGroupStream stream =
          new RowGroupStream(
              files.data(),
              CachedColumn.listIndexes(columns),
              tenantFilter,
              rowGroup ->
                  context.conditions().findExcludingPosition(files.data().getIndex(), rowGroup),
              files.deletedRows(),
              budget,
              context.memory().getMaxBytes());
      // The streams retain the footers, which the group has not reserved if the cache is full.
      Runnable leaseRelease = group.tryLeaseData(files.data());
      if (leaseRelease == null) {
        stream.reserveBytes(files.data().estimateRetainedBytes() / taskCount);
      }
      tasks.add(
          new StreamTask(
              stream,
              queue,
              budget,
              leaseRelease,
              reads.getStreamGate(),
              context.memory(),
              cache::createDelay));
    }
    return tasks;
  }

  private static List<SegmentLoad> listLoads(@Nullable Plan plan) {
    return plan == null ? List.of() : plan.loads();
  }
}
