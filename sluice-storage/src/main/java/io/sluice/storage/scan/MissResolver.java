package io.sluice.storage.scan;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Value;
import io.sluice.storage.cache.CachedSet;
import io.sluice.storage.cache.LoadOutcome;
import io.sluice.storage.cache.Segment;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.SegmentGroup;
import io.sluice.storage.segment.RowGroupStream;
import io.sluice.storage.segment.SegmentBuilder;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.TenantDirectory;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides how a scan gets the rows of one source set that are not cached: by loading them, alone or
 * with their neighbors, or by streaming them past the cache. Runs on the I/O executor.
 */
final class MissResolver {
  /** After this many misses of a column of a clustered set, all owned tenants are loaded. */
  private static final int MISSES_BEFORE_FILL = 3;

  /**
   * Misses that continue start another fill: memory may have become free, or tenants have moved.
   */
  private static final int MISSES_BETWEEN_FILLS = 256;

  /** A query waits for a load that decodes at most this many rows, even if it could stream. */
  private static final int MAX_EAGER_ROW_COUNT = 64 * 1024;

  /** Each group of an unclustered set decodes all of it, so more groups are not worth loading. */
  private static final int MAX_UNCLUSTERED_GROUP_COUNT = 8;

  /** A stream takes this many remote row groups at once, so that it can read ahead in them. */
  private static final int REMOTE_ROW_GROUPS_PER_BATCH = 16;

  private final Context context;
  private final SegmentCache cache;
  private final CachedSet set;
  private final RowGroupIndex index;
  private final int[] columnIndexes;

  /**
   * What the resolvers of one scan share.
   *
   * @param estimatedRowCount of the whole scan on this worker
   * @param streamCount the number of streams that may read a set at once
   * @param tenantScan null unless the scan lists tenants
   */
  record Context(
      SegmentCache cache,
      ScanConditions conditions,
      MemoryBudget streamBudget,
      boolean isSelective,
      long estimatedRowCount,
      int streamCount,
      @Nullable ColdTenantScan tenantScan) {}

  /** Groups to load, and the requests that they satisfy. */
  private record LoadPlan(List<SegmentGroup> groups, List<SegmentRequest> requests) {}

  MissResolver(Context context, CachedSet set) {
    this.context = context;
    this.cache = context.cache();
    this.set = set;
    this.index = set.getIndex();
    this.columnIndexes = context.conditions().resolveColumns(index.getLayout());
  }

  /** Returns the tasks that deliver {@code missing}, or all of {@code selection} if it is null. */
  List<ColdTask> planTasks(SetSelection selection, @Nullable List<SegmentRequest> missing) {
    set.recordUse(cache.getClock().getNanos(), true);
    BitSet buckets = selection.getBuckets();
    if (buckets != null) {
      return planBuckets(buckets, missing);
    }
    List<SegmentRequest> requests = missing != null ? missing : selection.listRequests();
    if (!selection.listsTenants()) {
      SegmentGroup group =
          new SegmentGroup(set, listKeys(requests), columnIndexes, index.getRowCount());
      return isAdmissible(List.of(group))
          ? List.of(createLoad(group, requests))
          : planStreams(requests);
    }
    return planTenants(requests);
  }

  private List<ColdTask> planBuckets(BitSet buckets, @Nullable List<SegmentRequest> missing) {
    TenantDirectory directory = fitsInPool() ? cache.loadDirectory(set) : set.findDirectory();
    if (directory == null) {
      BitSet rowGroups = index.selectAllRowGroups();
      boolean hasAllBuckets = buckets.cardinality() == TenantBuckets.COUNT;
      return createStreams(
          rowGroups, hasAllBuckets ? null : tenant -> buckets.get(TenantBuckets.getBucket(tenant)));
    }
    List<SegmentRequest> requests =
        missing != null
            ? missing
            : buckets.stream()
                .mapToObj(directory::listKeys)
                .flatMap(List::stream)
                .map(key -> new SegmentRequest(key, null))
                .toList();
    Set<SegmentKey> keys = Set.copyOf(listKeys(requests));
    List<SegmentGroup> groups =
        cache.planGroups(set, directory, entry -> keys.contains(entry.key()), columnIndexes);
    return isAdmissible(groups) ? createLoads(groups, requests) : planStreams(requests);
  }

  /**
   * A stream is pruned by time, runs on all I/O threads and builds no dictionaries, so it answers
   * sooner than a load. The load then follows in the background. Streams share no work, though, so
   * a query waits for the load if many others are cold too, if other workers take part in it, or if
   * it is cheap and the same columns of the same tenants have been streamed before.
   */
  private List<ColdTask> planTenants(List<SegmentRequest> requests) {
    ColdTenantScan scan = requireNonNull(context.tenantScan());
    int[] missCounts = Arrays.stream(columnIndexes).map(set::recordMiss).toArray();
    int missCount = Arrays.stream(missCounts).min().orElse(0);
    List<SegmentKey> keys = listKeys(requests);
    long rowCount = index.countRows(SegmentBuilder.findRowGroups(index, keys));
    boolean isLoadCheap = rowCount <= MAX_EAGER_ROW_COUNT || cache.isDecodedByPeers(set);
    // The miss that loads an unclustered set is the last one, since it loads all owned tenants.
    int fillMissCount = index.isClustered() ? MISSES_BEFORE_FILL : isLoadCheap ? 1 : 2;
    if (Arrays.stream(missCounts)
        .anyMatch(count -> count % MISSES_BETWEEN_FILLS == fillMissCount)) {
      cache.startFill(set, columnIndexes);
    }
    boolean isLoadDue = index.isClustered() || missCount >= fillMissCount;
    boolean waitsForLoad =
        isLoadCheap
            || (scan.isContended() && isLoadDue)
            || (index.isClustered() && set.recordStream(keys, columnIndexes))
            || cache.isOnDisk(set, keys, columnIndexes);

    boolean includesNeighbors = scan.isContended() && missCount >= MISSES_BEFORE_FILL;
    Supplier<@Nullable LoadPlan> planner =
        () ->
            index.isClustered()
                ? planClusteredLoad(requests, rowCount, includesNeighbors)
                : planUnclusteredLoad(requests);
    if (!waitsForLoad && isLoadDue) {
      scan.deferAction(() -> cache.getFiller().requestGroups(() -> listGroups(planner.get())));
    }
    LoadPlan plan = waitsForLoad ? planner.get() : null;
    return plan == null ? planStreams(requests) : createLoads(plan.groups(), plan.requests());
  }

  /**
   * Reads only the tenants' row groups, which have {@code rowCount} rows.
   *
   * @param includesNeighbors whether to load their whole groups, so that no row group is decoded
   *     for one tenant and then again for its neighbors
   */
  private LoadPlan planClusteredLoad(
      List<SegmentRequest> requests, long rowCount, boolean includesNeighbors) {
    TenantDirectory directory =
        includesNeighbors && cache.hasFreeBytes(0) ? cache.loadDirectory(set) : null;
    if (directory != null) {
      List<SegmentRequest> located = relocateRequests(requests, directory);
      List<SegmentGroup> groups = planNeighborGroups(located, directory);
      if (cache.hasFreeBytes(estimateResultBytes(groups))) {
        return new LoadPlan(groups, located);
      }
    }
    return new LoadPlan(
        List.of(new SegmentGroup(set, listKeys(requests), columnIndexes, rowCount)), requests);
  }

  /**
   * Loading any tenant decodes the whole set, so that one pass loads as many owned tenants as fit
   * in memory or on disk. Returns null if the tenant directory does not fit.
   */
  private @Nullable LoadPlan planUnclusteredLoad(List<SegmentRequest> requests) {
    TenantDirectory directory = cache.loadDirectory(set);
    if (directory == null) {
      return null;
    }
    List<SegmentRequest> located = relocateRequests(requests, directory);
    Set<SegmentKey> keys = Set.copyOf(listKeys(located));
    if (!cache.isOnDisk(set, keys, columnIndexes)) {
      List<SegmentGroup> groups = planNeighborGroups(located, directory);
      if (cache.hasFreeBytes(estimateResultBytes(groups)) || cache.hasDiskTier()) {
        return new LoadPlan(groups, located);
      }
    }
    return new LoadPlan(
        cache.planGroups(set, directory, entry -> keys.contains(entry.key()), columnIndexes),
        located);
  }

  private static List<SegmentGroup> listGroups(@Nullable LoadPlan plan) {
    return plan == null ? List.of() : plan.groups();
  }

  /** Returns the groups of owned tenants that hold the segments of {@code located}. */
  private List<SegmentGroup> planNeighborGroups(
      List<SegmentRequest> located, TenantDirectory directory) {
    Set<SegmentKey> keys = Set.copyOf(listKeys(located));
    return cache
        .planGroups(
            set,
            directory,
            entry -> keys.contains(entry.key()) || cache.isOwned(entry),
            columnIndexes)
        .stream()
        .filter(group -> !Collections.disjoint(keys, group.keys()))
        .toList();
  }

  private static List<SegmentRequest> relocateRequests(
      List<SegmentRequest> requests, TenantDirectory directory) {
    return requests.stream().map(request -> request.relocate(directory)).toList();
  }

  /** A scan larger than the pool would only evict its own segments before their next use. */
  private boolean fitsInPool() {
    return context.estimatedRowCount() * index.estimateRowBytes(columnIndexes)
        <= cache.getCapacityBytes();
  }

  private boolean isAdmissible(List<SegmentGroup> groups) {
    return (index.isClustered() || groups.size() <= MAX_UNCLUSTERED_GROUP_COUNT)
        && fitsInPool()
        && (context.isSelective() || cache.hasFreeBytes(estimateResultBytes(groups)));
  }

  private List<ColdTask> createLoads(List<SegmentGroup> groups, List<SegmentRequest> requests) {
    Map<SegmentKey, List<SegmentRequest>> requestsByKey =
        requests.stream().collect(Collectors.groupingBy(SegmentRequest::key));
    List<ColdTask> tasks = new ArrayList<>();
    for (SegmentGroup group : groups) {
      List<SegmentRequest> groupRequests = new ArrayList<>();
      group.keys().forEach(key -> groupRequests.addAll(requestsByKey.getOrDefault(key, List.of())));
      tasks.add(createLoad(group, groupRequests));
    }
    return tasks;
  }

  private ColdTask createLoad(SegmentGroup group, List<SegmentRequest> requests) {
    return output -> {
      Consumer<Boolean> resume = output.holdTask(createLoad(group, requests));
      LoadOutcome outcome =
          cache.loadGroup(group, context.isSelective(), () -> resume.accept(true));
      switch (outcome) {
        case LoadOutcome.Loaded(var segments) -> deliverSegments(segments, requests, output);
        case LoadOutcome.Refused _ -> output.addTasks(planStreams(requests));
        case LoadOutcome.Deferred _ -> {
          return;
        }
      }
      resume.accept(false);
    };
  }

  private void deliverSegments(
      Map<SegmentKey, Segment> segments, List<SegmentRequest> requests, ColdTask.Output output) {
    long nanos = cache.getClock().getNanos();
    for (SegmentRequest request : requests) {
      Segment segment = requireNonNull(segments.get(request.key()));
      segment.addPin();
      segment.recordUse(nanos, context.isSelective());
      RowRun run = request.createRun(set, segment, columnIndexes);
      if (run != null) {
        output.addRun(run);
      }
    }
    segments.values().forEach(Segment::releasePin);
  }

  private List<ColdTask> planStreams(List<SegmentRequest> requests) {
    Set<SegmentKey> keys = new HashSet<>();
    for (SegmentRequest request : requests) {
      keys.add(request.tenant() == null ? request.key() : new SegmentKey.Tenant(request.tenant()));
    }
    BitSet rowGroups = SegmentBuilder.findRowGroups(index, keys);
    if (keys.contains(new SegmentKey.Whole())) {
      return createStreams(rowGroups, null);
    }
    TenantDirectory directory = set.findDirectory();
    return createStreams(
        rowGroups,
        tenant ->
            keys.contains(new SegmentKey.Tenant(tenant))
                || (directory != null && keys.contains(directory.findKey(tenant))));
  }

  private List<ColdTask> createStreams(BitSet rowGroups, @Nullable Predicate<Value> tenantFilter) {
    context.conditions().pruneRowGroups(index, rowGroups);
    Queue<BitSet> queue = new ConcurrentLinkedQueue<>();
    int batchSize = set.getData().isRemote() ? REMOTE_ROW_GROUPS_PER_BATCH : 1;
    for (PrimitiveIterator.OfInt remaining = rowGroups.stream().iterator(); remaining.hasNext(); ) {
      BitSet batch = new BitSet();
      for (int count = 0; count < batchSize && remaining.hasNext(); count++) {
        batch.set(remaining.nextInt());
      }
      queue.add(batch);
    }
    int taskCount = Math.min(context.streamCount(), queue.size());
    MemoryBudget budget = context.streamBudget();
    List<ColdTask> tasks = new ArrayList<>();
    while (tasks.size() < taskCount) {
      RowGroupStream stream =
          new RowGroupStream(set.getData(), columnIndexes, tenantFilter, budget);
      tasks.add(new StreamTask(stream, queue, budget));
    }
    return tasks;
  }

  private static List<SegmentKey> listKeys(List<SegmentRequest> requests) {
    return requests.stream().map(SegmentRequest::key).distinct().toList();
  }

  private static long estimateResultBytes(List<SegmentGroup> groups) {
    return groups.stream().mapToLong(SegmentGroup::estimateResultBytes).sum();
  }
}
