package io.sluice.storage.cache.fill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.CachedTables;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.cache.group.ManifestView;
import io.sluice.storage.cache.group.Ownership;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.load.LoadOutcome;
import io.sluice.storage.cache.load.SegmentLoad;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.cache.resource.BackgroundQueue;
import io.sluice.storage.cache.resource.BackgroundQueue.LoadPriority;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.PreloadState;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.TenantBuckets;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Loads segments ahead of their queries. Thread-safe. Methods that block say so.
 *
 * <p>A <em>target</em> is a manifest with the columns that are loaded for all owned tenants, into
 * free memory. A <em>pass</em> over a target plans its loads, and repeats when its columns or the
 * ownership change. It also starts the {@link DiskFill}. Files that arrive are loaded at once
 * instead, and may evict older data.
 */
public final class Preloader {
  /** The most manifests that a worker loads ahead. */
  private static final int MAX_TARGET_COUNT = 4096;

  private static final int MAX_REQUESTED_STEP_COUNT = 256;

  /** A larger group takes too long for a snapshot to wait for it, so a pass loads it. */
  private static final int MAX_ARRIVAL_ROW_COUNT = 8 << 20;

  private static final class Target {
    Manifest manifest;
    final BitSet columns = new BitSet();
    final FillProgress progress = new FillProgress();

    /** The rows of the manifest. */
    long rowCount;

    /** Identifies the latest pass. The remaining steps of earlier ones do nothing. */
    int passNumber;

    /** Completes when the latest pass has run, apart from its standby steps. */
    CompletableFuture<Void> passEnd = BackgroundQueue.DONE;

    int passColumnCount;

    Target(Manifest manifest) {
      this.manifest = manifest;
    }
  }

  private final CachedTables tables;
  private final CacheResources resources;
  private final SegmentLoader loader;
  private final BackgroundQueue steps;
  private final Ownership ownership;
  private final DiskFill diskFill;

  /** By manifest key. */
  @GuardedBy("this")
  private final SequencedMap<Long, Target> targets = new LinkedHashMap<>();

  public Preloader(
      CachedTables tables,
      CacheResources resources,
      SegmentLoader loader,
      BackgroundQueue steps,
      Ownership ownership,
      DiskFill diskFill) {
    this.diskFill = diskFill;
    this.tables = tables;
    this.resources = resources;
    this.loader = loader;
    this.steps = steps;
    this.ownership = ownership;
  }

  public PreloadState getState() {
    if (steps.isBusy(LoadPriority.OWNED) || steps.isBusy(LoadPriority.OVERFLOW)) {
      return PreloadState.LOADING_FIRST;
    } else if (steps.isBusy(LoadPriority.STANDBY)) {
      return PreloadState.LOADING_SECOND;
    }
    return resources.hasFreeDiskSpace() && !steps.isBusy(LoadPriority.STANDBY_OVERFLOW)
        ? PreloadState.STORED
        : PreloadState.MEMORY_LOADED;
  }

  /** Runs the loads that {@code planner} returns, unless too many such loads are waiting. */
  public void requestLoads(Supplier<List<SegmentLoad>> planner) {
    if (steps.countSteps(LoadPriority.REQUESTED) < MAX_REQUESTED_STEP_COUNT) {
      var _ =
          steps.submitLast(
              LoadPriority.REQUESTED,
              () ->
                  submitLoads(LoadPriority.REQUESTED, planner.get(), LoadCause.DEMAND, _ -> true));
    }
  }

  /**
   * Writes what the disk tier lacks of {@code columns} into its free space, when no other load
   * waits.
   */
  public void requestStores(FileGroup group, BitSet buckets, List<CachedColumn> columns) {
    LoadPriority priority = LoadPriority.STANDBY_OVERFLOW;
    if (resources.hasFreeDiskSpace() && group.isStoreRequested.compareAndSet(false, true)) {
      var _ =
          steps
              .submitLast(
                  priority,
                  () ->
                      submitLoads(
                          priority,
                          loader.planUnstoredLoads(group, buckets, columns, _ -> true),
                          LoadCause.OVERFLOW,
                          _ -> !group.isRetired() && resources.hasFreeDiskSpace()))
              .thenRun(() -> group.isStoreRequested.set(false));
    }
  }

  /** Makes {@code manifests} targets, and loads {@code columns} of them in that order. */
  public void addTargets(List<Manifest> manifests, BitSet columns) {
    for (Manifest manifest : manifests) {
      if (!hasTarget(manifest, columns)) {
        requestPass(updateTarget(manifest, columns, true));
      }
    }
  }

  /** Each coordinator names the same targets, and does so again after its restart. */
  private synchronized boolean hasTarget(Manifest manifest, BitSet columns) {
    return targets.get(manifest.key()) instanceof Target target
        && target.manifest.id() == manifest.id()
        && target.passColumnCount == target.columns.cardinality()
        && columns.stream().allMatch(target.columns::get);
  }

  /**
   * Makes changed {@code manifests} of one snapshot targets, and loads their new deletes and files.
   * The future completes when queries can read them without a miss, or when nothing more will be
   * done for that.
   */
  public CompletableFuture<Void> loadArrivals(List<Manifest> manifests, BitSet columns) {
    CompletableFuture<Void> deletesRead = loadDeletes(manifests);
    return BackgroundQueue.joinFutures(
        manifests.stream()
            .map(manifest -> {
              Target target = updateTarget(manifest, columns, true);
              return deletesRead.thenCompose(_ -> loadNewGroups(target, manifest, columns));
            }));
  }

  /** Reads those of all manifests together, so that their round trips to storage overlap. */
  private CompletableFuture<Void> loadDeletes(List<Manifest> manifests) {
    Map<CachedTable, List<Manifest>> manifestsByTable =
        manifests.stream()
            .filter(manifest -> manifest.parts().stream().anyMatch(FilePart::hasDeletes))
            .flatMap(manifest -> tables.listActiveShards(manifest).stream())
            .collect(Collectors.groupingBy(manifest -> tables.getTable(manifest.table())));
    return steps.submitFirst(
        LoadPriority.ARRIVAL,
        List.copyOf(manifestsByTable.entrySet()),
        entry -> {
          CachedTable table = entry.getKey();
          table.openManifestViews(
              entry.getValue(), loader.createDeleteReader(table.getResources().footers()));
          return BackgroundQueue.DONE;
        });
  }

  private CompletableFuture<Void> loadNewGroups(Target target, Manifest manifest, BitSet columns) {
    return steps.submitFirst(
        LoadPriority.ARRIVAL,
        tables.listActiveShards(manifest),
        shard -> {
          if (!isTarget(target)) {
            return BackgroundQueue.DONE;
          }
          CachedTable table = tables.getTable(shard.table());
          List<FileGroup> newGroups =
              table.openManifestView(shard).views().stream()
                  .map(GroupView::getGroup)
                  .filter(group -> !group.isPreloaded)
                  .toList();
          newGroups.forEach(group -> group.isPreloaded = true);
          // A stored group has not arrived, but has been formed by a scan or a pass.
          List<FileGroup> arrivedGroups =
              newGroups.stream()
                  .filter(
                      group -> group.getRowCount() <= MAX_ARRIVAL_ROW_COUNT && !group.isStored())
                  .toList();
          if (arrivedGroups.size() < newGroups.size()) {
            startPass(target);
          }

          BitSet columnIndexes = table.listUsedColumns();
          columnIndexes.or(columns);
          return BackgroundQueue.joinFutures(
                  arrivedGroups.stream()
                      .filter(group -> group.isBusy.compareAndSet(false, true))
                      .map(group ->
                          loadArrival(target, group, table.listColumns(columnIndexes))
                              .thenRun(() -> group.isBusy.set(false))))
              .thenRun(() -> tables.getMaintenance().scheduleMerge(shard));
        });
  }

  public synchronized void removeTarget(long manifestKey) {
    diskFill.removeTarget(manifestKey);
    Target target = targets.remove(manifestKey);
    if (target != null) {
      target.passNumber++;
    }
  }

  /**
   * Returns the share, from 0 to 1, of the hot columns of all owned units whose loads have ended.
   */
  public synchronized double computeFillShare() {
    if (resources.hasDiskTier()) {
      return diskFill.computeFillShare();
    }
    double missingRowCount = 0;
    long rowCount = 1;
    for (Target target : targets.values()) {
      missingRowCount += (1 - target.progress.getLoadedShare()) * (double) target.rowCount;
      rowCount += target.rowCount;
    }
    return 1 - missingRowCount / (double) rowCount;
  }

  /** Starts a pass for columns that queries keep missing in some version of {@code manifest}. */
  public void addHotColumns(Manifest manifest, BitSet columns) {
    requestPass(updateTarget(manifest, columns, false));
  }

  /** Gives all parts of a target their groups in {@code table}, whose manifest has that key. */
  public void restoreGroups(CachedTable table, long manifestKey) {
    ShardFilter filter = table.getDefinition().getLayout().shardFilter();
    long tableId = table.getDefinition().selectShard(null).getId();
    Optional<Manifest> manifest;
    synchronized (this) {
      manifest =
          targets.values().stream()
              .filter(target -> target.manifest.table().getId() == tableId)
              .map(target -> target.manifest.selectShard(filter))
              .filter(shard -> shard.key() == manifestKey)
              .findAny();
    }
    manifest.ifPresent(table::findManifestView);
  }

  synchronized boolean hasTargets() {
    return !targets.isEmpty();
  }

  /** Forgets the passes that ended because the worker had no units yet. */
  synchronized void resetProgress() {
    targets.values().forEach(target -> target.progress.clear());
  }

  /** Starts a pass over all targets, which adds {@code newBuckets} to their disk fill. */
  void repeatPasses(BitSet newBuckets) {
    List<Target> current;
    synchronized (this) {
      current = List.copyOf(targets.values());
    }
    current.forEach(target -> startPass(target, newBuckets));
  }

  /** Queues the loads of what {@code group} has neither in memory nor on disk. Blocks. */
  public CompletableFuture<Void> loadMissing(
      LoadPriority priority, FileGroup group, BitSet buckets, List<CachedColumn> columns) {
    return loader.isOnDisk(group, List.of(), buckets, columns)
        ? BackgroundQueue.DONE
        : submitLoads(
            priority,
            loader.planMissingLoads(group, buckets, columns, LoadCause.DEMAND),
            LoadCause.DEMAND,
            _ -> true);
  }

  /** Queues a step for each of {@code loads}, which runs it if it then passes {@code filter}. */
  CompletableFuture<Void> submitLoads(
      LoadPriority priority,
      List<SegmentLoad> loads,
      LoadCause cause,
      Predicate<SegmentLoad> filter) {
    return steps.submitFirst(priority, loads, load -> runLoad(priority, load, cause, filter));
  }

  private CompletableFuture<Void> runLoad(
      LoadPriority priority, SegmentLoad load, LoadCause cause, Predicate<SegmentLoad> filter) {
    if (!filter.test(load)) {
      return BackgroundQueue.DONE;
    }
    LoadOutcome outcome = loader.loadSegments(load, cause);
    if (outcome instanceof LoadOutcome.Deferred(var end)) {
      return end.thenCompose(_ -> submitLoads(priority, List.of(load), cause, filter));
    } else if (outcome instanceof LoadOutcome.Loaded(var segments)) {
      for (Segment segment : segments) {
        segment.isProtected |=
            priority == LoadPriority.ARRIVAL
                || priority == LoadPriority.LARGE_ARRIVAL
                || priority == LoadPriority.MERGE
                || (cause == LoadCause.DEMAND && segments.size() == 1);
        segment.releasePin();
      }
    }
    return BackgroundQueue.DONE;
  }

  private CompletableFuture<Void> loadArrival(
      Target target, FileGroup group, List<CachedColumn> columns) {
    LoadPriority priority =
        group.hasLargeParts() ? LoadPriority.LARGE_ARRIVAL : LoadPriority.ARRIVAL;
    return steps.submitFirst(
        priority,
        List.of(group),
        _ -> {
          BitSet buckets = ownership.listActiveBuckets(group.getTable(), group.isSmall());
          return submitLoads(
              priority,
              loader.planMissingLoads(group, buckets, columns, LoadCause.ARRIVAL),
              LoadCause.ARRIVAL,
              _ -> isTarget(target));
        });
  }

  private synchronized Target updateTarget(Manifest manifest, BitSet columns, boolean isLatest) {
    Target target = targets.computeIfAbsent(manifest.key(), _ -> new Target(manifest));
    if (target.manifest.table().getId() != manifest.table().getId()) {
      // The positions of columns differ between schemas.
      if (!isLatest) {
        return target;
      }
      target.columns.clear();
    }
    target.manifest = isLatest ? manifest : target.manifest;
    target.columns.or(columns);
    target.rowCount = target.manifest.parts().stream().mapToLong(FilePart::rowCount).sum();
    diskFill.updateTarget(target.manifest, target.columns, target.rowCount);
    if (targets.size() > MAX_TARGET_COUNT) {
      removeTarget(targets.sequencedKeySet().getFirst());
    }
    return target;
  }

  /** Misses continue while a pass runs. If they restarted it, it might never end. */
  private void requestPass(Target target) {
    synchronized (this) {
      if (!target.passEnd.isDone() && target.passColumnCount == target.columns.cardinality()) {
        return;
      }
    }
    startPass(target);
  }

  private void startPass(Target target) {
    startPass(target, TenantBuckets.selectAllBuckets());
  }

  private void startPass(Target target, BitSet fillBuckets) {
    int passNumber;
    CompletableFuture<Void> passEnd = new CompletableFuture<>();
    synchronized (this) {
      passNumber = ++target.passNumber;
      target.passColumnCount = target.columns.cardinality();
      target.passEnd = passEnd;
    }
    diskFill.startFill(target.manifest.key(), fillBuckets);
    Function<LoadPriority, CompletableFuture<Void>> submitter =
        priority -> steps.submitLast(priority, () -> planPass(target, passNumber, priority));
    var _ = submitter.apply(LoadPriority.OWNED).thenAccept(passEnd::complete);
    var _ =
        passEnd.thenCompose(
            _ -> steps.submitLast(LoadPriority.STANDBY, () -> releaseForMerge(target, passNumber)));
    var _ = submitter.apply(LoadPriority.STANDBY);
  }

  /** Queues the loads of a pass. */
  private CompletableFuture<Void> planPass(Target target, int passNumber, LoadPriority priority) {
    Manifest manifest;
    BitSet columnIndexes;
    synchronized (this) {
      manifest = target.manifest;
      columnIndexes = (BitSet) target.columns.clone();
    }
    LongPredicate mayLoad = bytes -> isCurrent(target, passNumber) && hasCapacity(priority, bytes);
    if (manifest.table().getLayout().tenantColumnIndex() < 0 || !mayLoad.test(0)) {
      if (isCurrent(target, passNumber)) {
        recordProgress(target, priority, 0, 0);
      }
      return BackgroundQueue.DONE;
    }
    LoadCause cause = LoadCause.PRELOAD;
    List<SegmentLoad> ownedRows =
        tables.listActiveShards(manifest).stream()
            .flatMap(shard -> listOwnedRows(shard, columnIndexes, priority))
            .toList();
    List<SegmentLoad> loads =
        ownedRows.stream()
            .flatMap(rows ->
                loader
                    .planMissingLoads(rows.group(), rows.buckets(), rows.columns(), cause)
                    .stream())
            // Large tenants share few row groups with others, and their streams cost the most.
            .sorted(Comparator.comparingInt(load -> load.keys().size()))
            .toList();
    long missingBytes = SegmentLoad.estimateResultBytes(loads);

    long totalBytes =
        ownedRows.stream()
            .mapToLong(rows ->
                CachedColumn.estimateRowBytes(rows.columns())
                    * rows.group().listEntries(rows.buckets()).stream()
                        .mapToLong(BucketDirectory.Entry::rowCount)
                        .sum())
            .sum();
    AtomicLong remainingBytes = new AtomicLong(missingBytes);
    // Under memory pressure, a group whose segments are all on disk would be evicted meanwhile.
    List<FileGroup> pinnedGroups =
        loads.stream().map(SegmentLoad::group).distinct().filter(FileGroup::tryPin).toList();
    CompletableFuture<Void> end =
        submitLoads(
                priority,
                loads,
                cause,
                load -> {
                  long resultBytes = SegmentLoad.estimateResultBytes(List.of(load));
                  if (load.group().isRetired()
                      || !mayLoad.test(load.estimateScratchBytes() + resultBytes)) {
                    return false;
                  }
                  recordProgress(
                      target, priority, remainingBytes.getAndAdd(-resultBytes), totalBytes);
                  return true;
                })
            .thenRun(() -> pinnedGroups.forEach(FileGroup::releasePin));
    return end.thenRun(() -> {
      if (isCurrent(target, passNumber)) {
        recordProgress(target, priority, 0, 0);
      }
    });
  }

  private static void recordProgress(
      Target target, LoadPriority priority, long missingBytes, long totalBytes) {
    target.progress.setMissingBytes(priority.isStandby(), missingBytes, totalBytes);
  }

  /** Returns, for each group of {@code manifest}, all buckets and columns that a pass covers. */
  private Stream<SegmentLoad> listOwnedRows(
      Manifest manifest, BitSet columnIndexes, LoadPriority priority) {
    BitSet buckets = ownership.listBuckets(manifest.table(), priority.isStandby());
    if (buckets.isEmpty()) {
      return Stream.empty();
    }
    CachedTable table = tables.getTable(manifest.table());
    List<CachedColumn> columns = table.listColumns(columnIndexes);
    // Only queries show which stored rows deserve memory that does not hold all of them.
    boolean omitsStoredRows = diskFill.exceedsMemory();
    return table.openManifestView(manifest).views().reversed().stream()
        .map(GroupView::getGroup)
        .filter(group -> !omitsStoredRows || group.findDiskTier() == null)
        .map(group -> SegmentLoad.forBuckets(group, buckets, columns));
  }

  private CompletableFuture<Void> releaseForMerge(Target target, int passNumber) {
    Manifest manifest;
    synchronized (this) {
      manifest = target.manifest;
    }
    if (isCurrent(target, passNumber) && manifest.parts().size() > 1) {
      for (Manifest shard : tables.listActiveShards(manifest)) {
        ManifestView manifestView = tables.getTable(shard.table()).findKnownManifestView(shard);
        if (manifestView != null) {
          manifestView.views().forEach(view -> view.getGroup().isDivided = false);
          tables.getMaintenance().scheduleMerge(shard);
        }
      }
    }
    return BackgroundQueue.DONE;
  }

  private boolean hasCapacity(LoadPriority priority, long bytes) {
    return priority.isStandby()
        ? ownership.hasStandbyRoom(bytes)
        : resources.queue().hasFreeBytes(bytes);
  }

  /** Files may be replaced faster than they are loaded. */
  private synchronized boolean isTarget(Target target) {
    return targets.get(target.manifest.key()) == target;
  }

  private synchronized boolean isCurrent(Target target, int passNumber) {
    return target.passNumber == passNumber;
  }
}
