package io.sluice.storage.cache;

import static java.util.Objects.requireNonNull;

import io.sluice.storage.cache.BackgroundQueue.LoadPriority;
import io.sluice.storage.catalog.PartInventory;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.TenantBuckets;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Merges the file groups of a manifest as in an LSM tree, and rewrites groups that have obsolete
 * parts. The inputs serve scans until the merged group replaces them. Thread-safe.
 */
final class MergeScheduler {
  /** Lets coordinators publish a new file first, or their scans would have to mask its rows. */
  private static final Duration MERGE_DELAY = Duration.ofMillis(400);

  /** A manifest is idle when it has had no new version and no new group for this long. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** Lets the scans that have chosen a retired group finish with its segments. */
  private static final Duration EVICTION_DELAY = Duration.ofSeconds(1);

  private static final int ROWS_PER_STEP = 128 * 1024;

  private static final int MAX_DIVIDED_GROUP_COUNT = 32;

  private final SegmentCache cache;
  private final CacheResources resources;
  private final BackgroundQueue steps;
  private final Ownership ownership;

  /** The latest version of each manifest whose groups are about to be examined, by key. */
  private final Map<Long, Manifest> dueManifests = new ConcurrentHashMap<>();

  /** By manifest key, the number of the last examination. Only its idle timeout has an effect. */
  private final Map<Long, Long> examinationNumbers = new ConcurrentHashMap<>();

  private final AtomicLong examinationCount = new AtomicLong();

  MergeScheduler(
      SegmentCache cache, CacheResources resources, BackgroundQueue steps, Ownership ownership) {
    this.cache = cache;
    this.resources = resources;
    this.steps = steps;
    this.ownership = ownership;
  }

  void scheduleMerge(Manifest manifest) {
    if (manifest.parts().size() > 1 && dueManifests.put(manifest.key(), manifest) == null) {
      resources
          .timer()
          .scheduleAction(
              MERGE_DELAY.toNanos(),
              () -> examineManifest(requireNonNull(dueManifests.remove(manifest.key()))));
    }
  }

  /**
   * Replaces a {@code group} that can no longer be loaded by several, and loads those whose files
   * still exist. Each retry of a query then depends on fewer files that may vanish in turn.
   */
  void divideGroup(FileGroup group) {
    var _ =
        steps.submitFirst(
            LoadPriority.ARRIVAL,
            List.of(group),
            _ -> {
              CachedTable table = group.getTable();
              List<FileGroup> groups = table.divideGroup(group, MAX_DIVIDED_GROUP_COUNT);
              scheduleEviction(List.of(group));
              BitSet buckets = ownership.listActiveBuckets(table, !group.hasLargeParts());
              List<CachedColumn> columns = table.listColumns(table.listUsedColumns());
              LoadPriority priority =
                  group.hasLargeParts() ? LoadPriority.REQUESTED : LoadPriority.ARRIVAL;
              return steps.submitFirst(
                  priority,
                  groups,
                  each ->
                      loadMissing(priority, each, buckets, columns)
                          .thenRun(() -> each.isDivided = false));
            });
  }

  /**
   * Publishes the pinned {@code copy}, and evicts {@code source} once no query needs its schema.
   */
  void completeTransfer(FileGroup source, FileGroup copy) {
    scheduleEviction(copy.getTable().replaceGroups(copy));
    resources
        .timer()
        .scheduleAction(
            PartInventory.RETENTION_TIME.toNanos(), () -> retireGroups(List.of(source)));
  }

  /** Replaces a small {@code group} by one in which each tenant with a dictionary has a segment. */
  void separateTenants(FileGroup group) {
    resources
        .timer()
        .scheduleAction(
            0,
            () -> {
              var _ = startMerge(List.of(group));
            });
  }

  /**
   * Replaces {@code group} by one without its obsolete parts. A merge that is already running keeps
   * those parts, so a retry looks up their groups again.
   */
  void rewriteGroup(FileGroup group) {
    if (group.isRetired() || startMerge(List.of(group)) == null) {
      resources
          .timer()
          .scheduleAction(
              MERGE_DELAY.toNanos(),
              () ->
                  group
                      .getTable()
                      .findGroupsToRewrite(group.getParts())
                      .forEach(this::rewriteGroup));
    }
  }

  private void examineManifest(Manifest manifest) {
    long number = examinationCount.incrementAndGet();
    examinationNumbers.put(manifest.key(), number);
    planMerge(manifest, false);
    resources
        .timer()
        .scheduleAction(
            IDLE_TIMEOUT.toNanos(),
            () -> {
              if (examinationNumbers.remove(manifest.key(), number)) {
                planMerge(manifest, true);
              }
            });
  }

  /** A group that also serves another manifest stays apart, so that merged groups stay bounded. */
  private void planMerge(Manifest manifest, boolean isIdle) {
    CachedTable table = cache.getTable(manifest.table());
    Cover cover = table.findKnownCover(manifest);
    if (cover == null) {
      return;
    }
    List<FileGroup> candidates =
        cover.views().stream()
            .filter(view ->
                !view.getGroup().isBusy.get()
                    && view.listParts(true).stream().allMatch(table::isObsolete))
            .map(GroupView::getGroup)
            .filter(group -> (group.isPreloaded || !group.isDivided) && !group.hasVanishedFile())
            .filter(group -> !(group.hasLargeParts() && table.isLosingLargeFiles()))
            .toList();
    List<FileGroup> bySize =
        candidates.stream().sorted(Comparator.comparingInt(FileGroup::getRowCount)).toList();
    Set<FileGroup> inputs =
        Set.copyOf(
            bySize.subList(
                0,
                CachePolicy.countMergeInputs(
                    bySize.stream().mapToInt(FileGroup::getRowCount).toArray(), isIdle)));
    if (!inputs.isEmpty()) {
      var _ = startMerge(candidates.stream().filter(inputs::contains).toList());
    }
  }

  /** Returns null if an input is busy. */
  private @Nullable CompletableFuture<Void> startMerge(List<FileGroup> inputs) {
    List<FileGroup> claimed =
        inputs.stream().filter(group -> group.isBusy.compareAndSet(false, true)).toList();
    if (claimed.size() < inputs.size()) {
      claimed.forEach(group -> group.isBusy.set(false));
      return null;
    }
    GroupMerge merge = new GroupMerge(inputs, cache.getLoader());
    BitSet buckets = merge.listLoadedBuckets();
    buckets.and(ownership.listActiveBuckets(inputs.getFirst().getTable(), true));
    return steps
        .submitFirst(
            LoadPriority.MERGE,
            merge.getMergedGroup().getParts().isEmpty() ? List.<FileGroup>of() : inputs,
            input -> loadMissing(LoadPriority.MERGE, input, buckets, merge.getColumns()))
        .thenCompose(_ -> {
          // The merged group would have only the columns and buckets that all inputs have.
          if (inputs.size() > 1 && inputs.stream().anyMatch(FileGroup::hasVanishedFile)) {
            inputs.forEach(input -> input.isBusy.set(false));
            return BackgroundQueue.DONE;
          }
          return steps
              .submitFirst(LoadPriority.MERGE, List.of(merge), _ -> runMerge(merge, buckets))
              .thenRun(() -> retireGroups(inputs));
        });
  }

  private CompletableFuture<Void> runMerge(GroupMerge merge, BitSet buckets) {
    FileGroup merged = merge.getMergedGroup();
    if (merged.getParts().isEmpty() || !merged.tryAdmit()) {
      return BackgroundQueue.DONE;
    }
    int bucketsPerStep =
        Math.clamp(
            (long) ROWS_PER_STEP * TenantBuckets.COUNT / merged.getRowCount(),
            1,
            TenantBuckets.COUNT / 4);
    List<List<Integer>> batches =
        buckets.stream().boxed().gather(Gatherers.windowFixed(bucketsPerStep)).toList();
    return steps
        .submitFirst(
            LoadPriority.MERGE,
            batches,
            batch -> {
              batch.forEach(merge::mergeBucket);
              return BackgroundQueue.DONE;
            })
        .thenRun(() -> {
          // These include groups that were formed after an input was evicted or divided.
          scheduleEviction(merged.getTable().replaceGroups(merged));
          merged.releasePin();
        });
  }

  /** Loads what {@code group} has neither in memory nor on disk. */
  private CompletableFuture<Void> loadMissing(
      LoadPriority priority, FileGroup group, BitSet buckets, List<CachedColumn> columns) {
    if (cache.getLoader().isOnDisk(group, List.of(), buckets, columns)) {
      return BackgroundQueue.DONE;
    }
    List<SegmentLoad> loads =
        cache.getLoader().planMissingLoads(group, buckets, columns, LoadCause.DEMAND);
    return cache.getPreloader().submitLoads(priority, loads, LoadCause.DEMAND, _ -> true);
  }

  private void retireGroups(List<FileGroup> groups) {
    groups.forEach(FileGroup::markRetired);
    scheduleEviction(groups);
  }

  private void scheduleEviction(List<FileGroup> groups) {
    resources
        .timer()
        .scheduleAction(
            EVICTION_DELAY.toNanos(),
            () -> {
              if (groups.stream().filter(FileGroup::evictSegments).count() < groups.size()) {
                scheduleEviction(groups);
                return;
              }
              cache.deleteStoredGroups(
                  groups.stream()
                      .map(FileGroup::getId)
                      .collect(Collectors.toCollection(HashSet::new)));
            });
  }
}
