package io.sluice.storage.cache.merge;

import static java.util.Objects.requireNonNull;

import io.sluice.storage.cache.erasure.DictionaryEraser;
import io.sluice.storage.cache.fill.Preloader;
import io.sluice.storage.cache.group.CachePolicy;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.CachedTables;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.cache.group.ManifestView;
import io.sluice.storage.cache.group.Ownership;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.cache.resource.BackgroundQueue;
import io.sluice.storage.cache.resource.BackgroundQueue.LoadPriority;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.segment.BucketDirectory;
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
import java.util.stream.Gatherers;
import org.roaringbitmap.RoaringBitmap;

/**
 * Merges the file groups of a manifest as in an LSM tree, and rewrites groups that have obsolete
 * parts. The inputs serve scans until the merged group replaces them. Thread-safe.
 */
public final class MergeScheduler {
  /** Lets coordinators publish a new file first, or their scans would have to mask its rows. */
  private static final Duration MERGE_DELAY = Duration.ofMillis(400);

  /** A manifest is idle when it has had no new version and no new group for this long. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private static final int ROWS_PER_STEP = 128 * 1024;

  private final CachedTables tables;
  private final SegmentLoader loader;
  private final Preloader preloader;
  private final GroupReplacer replacer;
  private final DictionaryEraser eraser;
  private final CacheResources resources;
  private final BackgroundQueue steps;
  private final Ownership ownership;

  /** The latest version of each manifest whose groups are about to be examined, by key. */
  private final Map<Long, Manifest> dueManifests = new ConcurrentHashMap<>();

  /** By manifest key, the number of the last examination. Only its idle timeout has an effect. */
  private final Map<Long, Long> examinationNumbers = new ConcurrentHashMap<>();

  private final AtomicLong examinationCount = new AtomicLong();

  public MergeScheduler(
      CachedTables tables,
      SegmentLoader loader,
      Preloader preloader,
      GroupReplacer replacer,
      DictionaryEraser eraser,
      CacheResources resources,
      BackgroundQueue steps,
      Ownership ownership) {
    this.tables = tables;
    this.loader = loader;
    this.preloader = preloader;
    this.replacer = replacer;
    this.eraser = eraser;
    this.resources = resources;
    this.steps = steps;
    this.ownership = ownership;
  }

  public void scheduleMerge(Manifest manifest) {
    if (manifest.parts().size() > 1 && dueManifests.put(manifest.key(), manifest) == null) {
      resources
          .timer()
          .scheduleAction(
              MERGE_DELAY.toNanos(),
              () -> examineManifest(requireNonNull(dueManifests.remove(manifest.key()))));
    }
  }

  /**
   * Replaces {@code group} by one without its obsolete parts. A merge that is already running keeps
   * those parts, so a retry looks up their groups again.
   */
  public void rewriteGroup(FileGroup group) {
    if (!tryStartMerge(List.of(group), Map.of())) {
      resources
          .timer()
          .scheduleAction(
              MERGE_DELAY.toNanos(),
              () -> {
                group.getTable().findGroupsToRewrite(group.getParts()).forEach(this::rewriteGroup);
                // A group that was evicted meanwhile is never rewritten.
                tables.deleteStoredGroups(new HashSet<>(Set.of(group.getId())));
                eraser.requestPass();
              });
    }
  }

  /**
   * Starts replacing {@code group} by one without {@code rowsByPart}, unless it is busy or retired.
   */
  void tryEraseRows(FileGroup group, Map<Long, RoaringBitmap> rowsByPart) {
    tryStartMerge(List.of(group), rowsByPart);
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
    CachedTable table = tables.getTable(manifest.table());
    ManifestView manifestView = table.findKnownManifestView(manifest);
    if (manifestView == null) {
      return;
    }
    List<FileGroup> candidates =
        manifestView.views().stream()
            .filter(view ->
                !view.getGroup().isBusy.get()
                    && view.listParts(true).stream().allMatch(table::isObsolete))
            .map(GroupView::getGroup)
            .filter(group -> (group.isPreloaded || !group.isDivided) && !group.hasVanishedFile())
            .filter(group -> !(group.hasLargeParts() && table.isLosingLargeFiles()))
            .toList();
    List<FileGroup> bySize =
        limitToOneLoad(
            table,
            manifest,
            candidates.stream().sorted(Comparator.comparingInt(FileGroup::getRowCount)).toList());
    Set<FileGroup> inputs =
        Set.copyOf(
            bySize.subList(
                0,
                CachePolicy.countMergeInputs(
                    bySize.stream().mapToInt(FileGroup::getRowCount).toArray(), isIdle)));
    if (!inputs.isEmpty()) {
      tryStartMerge(candidates.stream().filter(inputs::contains).toList(), Map.of());
    }
  }

  /**
   * Returns the first of {@code groups} whose rows on this worker one load can build. A merge of
   * more loses the buckets that do not fit in memory, and each load of those decodes all its files.
   */
  private List<FileGroup> limitToOneLoad(
      CachedTable table, Manifest manifest, List<FileGroup> groups) {
    BitSet buckets = ownership.listActiveBuckets(table, true);
    Set<CachedColumn> columns = new HashSet<>(table.listColumns(table.listUsedColumns()));
    groups.forEach(group -> columns.addAll(group.listLoadedColumns()));
    long remainingRowCount = loader.computeMaxLoadRowCount(List.copyOf(columns));
    long remainingGroupRowCount =
        CachePolicy.computeMaxGroupRows(manifest, resources.queue().getCapacityBytes());
    for (int index = 0; index < groups.size(); index++) {
      FileGroup group = groups.get(index);
      remainingGroupRowCount -= group.getRowCount();
      remainingRowCount -=
          group.listEntries(buckets).stream().mapToLong(BucketDirectory.Entry::rowCount).sum()
              + (long) group.getRowCount()
                  * group.findUnknownBuckets(buckets).cardinality()
                  / TenantBuckets.COUNT;
      if (Math.min(remainingRowCount, remainingGroupRowCount) < 0 && !group.isSmall()) {
        return groups.subList(0, index);
      }
    }
    return groups;
  }

  /** Returns false if an input is busy or retired. */
  private boolean tryStartMerge(List<FileGroup> inputs, Map<Long, RoaringBitmap> erasedRowsByPart) {
    List<FileGroup> claimed =
        inputs.stream()
            .filter(group -> !group.isRetired() && group.isBusy.compareAndSet(false, true))
            .toList();
    if (claimed.size() < inputs.size()) {
      claimed.forEach(group -> group.isBusy.set(false));
      return false;
    }
    BitSet buckets = ownership.listActiveBuckets(inputs.getFirst().getTable(), true);
    inputs.forEach(input -> SegmentLoader.recordStoredSegments(input, buckets));
    GroupMerge merge = new GroupMerge(inputs, erasedRowsByPart, loader);
    buckets.and(merge.listLoadedBuckets());
    var _ =
        steps
            .submitFirst(
                LoadPriority.MERGE,
                merge.listInputsToComplete(),
                input ->
                    preloader.loadMissing(LoadPriority.MERGE, input, buckets, merge.getColumns()))
            .thenCompose(_ -> {
              // The merged group would have only the columns and buckets that all inputs have.
              if (inputs.size() > 1 && inputs.stream().anyMatch(FileGroup::hasVanishedFile)) {
                inputs.forEach(input -> input.isBusy.set(false));
                return BackgroundQueue.DONE;
              }
              return steps
                  .submitFirst(LoadPriority.MERGE, List.of(merge), _ -> runMerge(merge, buckets))
                  .thenRun(() -> replacer.retireGroups(inputs));
            });
    return true;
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
          replacer.publishGroup(merged);
          merged.releasePin();
        });
  }
}
