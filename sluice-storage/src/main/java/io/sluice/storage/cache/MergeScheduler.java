package io.sluice.storage.cache;

import static java.util.Objects.requireNonNull;

import io.sluice.storage.cache.BackgroundQueue.LoadPriority;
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
            .filter(group -> group.isPreloaded || !group.isDivided)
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

  /** Returns null if an input is busy. Inputs stay busy, because the merge always retires them. */
  private @Nullable CompletableFuture<Void> startMerge(List<FileGroup> inputs) {
    List<FileGroup> claimed =
        inputs.stream().filter(group -> group.isBusy.compareAndSet(false, true)).toList();
    if (claimed.size() < inputs.size()) {
      claimed.forEach(group -> group.isBusy.set(false));
      return null;
    }
    return steps
        .submitFirst(LoadPriority.MERGE, List.of(inputs), this::runMerge)
        .thenRun(() -> {
          inputs.forEach(FileGroup::markRetired);
          scheduleEviction(inputs);
        });
  }

  private CompletableFuture<Void> runMerge(List<FileGroup> inputs) {
    GroupMerge merge = new GroupMerge(inputs, cache.getLoader());
    FileGroup merged = merge.getMergedGroup();
    if (merged.getParts().isEmpty() || !merged.tryAdmit()) {
      return BackgroundQueue.DONE;
    }
    BitSet buckets = merge.listLoadedBuckets();
    buckets.and(ownership.listActiveBuckets(merged.getTable(), true));
    int bucketsPerStep =
        Math.clamp(
            (long) ROWS_PER_STEP * TenantBuckets.COUNT / merged.getRowCount(),
            1,
            TenantBuckets.COUNT / 4);
    List<List<Integer>> batches =
        buckets.stream().boxed().gather(Gatherers.windowFixed(bucketsPerStep)).toList();
    return steps
        .submitFirst(
            LoadPriority.MERGE, inputs, input -> completeInput(input, buckets, merge.getColumns()))
        .thenCompose(_ ->
            steps.submitFirst(
                LoadPriority.MERGE,
                batches,
                batch -> {
                  batch.forEach(merge::mergeBucket);
                  return BackgroundQueue.DONE;
                }))
        .thenRun(() -> {
          merged.getTable().replaceGroups(inputs, merged);
          merged.releasePin();
        });
  }

  /** Loads what an input lacks, so that the merge does not lose what the largest input has. */
  private CompletableFuture<Void> completeInput(
      FileGroup input, BitSet buckets, List<CachedColumn> columns) {
    if (cache.getLoader().isOnDisk(input, List.of(), buckets, columns)) {
      return BackgroundQueue.DONE;
    }
    List<SegmentLoad> loads =
        cache.getLoader().planMissingLoads(input, buckets, columns, LoadCause.DEMAND);
    return cache.getPreloader().submitLoads(LoadPriority.MERGE, loads, LoadCause.DEMAND, _ -> true);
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
