package io.sluice.storage.cache.merge;

import io.sluice.storage.cache.erasure.DictionaryEraser;
import io.sluice.storage.cache.fill.Preloader;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.CachedTables;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Ownership;
import io.sluice.storage.cache.resource.BackgroundQueue;
import io.sluice.storage.cache.resource.BackgroundQueue.LoadPriority;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.catalog.PartInventory;
import io.sluice.storage.source.FilePart;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Replaces file groups in their tables, and then frees their memory and disk records. Thread-safe.
 */
public final class GroupReplacer {
  /** Lets the scans that have chosen a retired group finish with its segments. */
  private static final Duration EVICTION_DELAY = Duration.ofSeconds(1);

  private static final int MAX_DIVIDED_GROUP_COUNT = 32;

  private final CachedTables tables;
  private final Preloader preloader;
  private final DictionaryEraser eraser;
  private final Consumer<LongPredicate> partDeleter;
  private final CacheResources resources;
  private final BackgroundQueue steps;
  private final Ownership ownership;

  public GroupReplacer(
      CachedTables tables,
      Preloader preloader,
      DictionaryEraser eraser,
      Consumer<LongPredicate> partDeleter,
      CacheResources resources,
      BackgroundQueue steps,
      Ownership ownership) {
    this.tables = tables;
    this.preloader = preloader;
    this.eraser = eraser;
    this.partDeleter = partDeleter;
    this.resources = resources;
    this.steps = steps;
    this.ownership = ownership;
  }

  /**
   * Makes the next scans read the pinned {@code group} instead of the current groups of its parts.
   */
  void publishGroup(FileGroup group) {
    scheduleEviction(group.getTable().replaceGroups(group));
  }

  /**
   * Publishes the pinned {@code copy}, and evicts {@code source} once no query needs its schema.
   */
  void publishCopy(FileGroup source, FileGroup copy) {
    publishGroup(copy);
    CachedTable sourceTable = source.getTable();
    Set<Long> obsoleteIds =
        source.getParts().stream()
            .filter(sourceTable::isObsolete)
            .map(FilePart::id)
            .collect(Collectors.toSet());
    if (!obsoleteIds.isEmpty()) {
      partDeleter.accept(obsoleteIds::contains);
    }
    resources
        .timer()
        .scheduleAction(
            PartInventory.RETENTION_TIME.toNanos(),
            () -> retireGroups(sourceTable.findGroups(source.getParts())));
  }

  /**
   * Replaces a {@code group} that can no longer be loaded by several, and loads those whose files
   * still exist. Each retry of a query then depends on fewer files that may vanish in turn.
   */
  public void divideGroup(FileGroup group) {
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
                      preloader
                          .loadMissing(priority, each, buckets, columns)
                          .thenRun(() -> each.isDivided = false));
            });
  }

  public void retireGroups(List<FileGroup> groups) {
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
              tables.deleteStoredGroups(
                  groups.stream()
                      .map(FileGroup::getId)
                      .collect(Collectors.toCollection(HashSet::new)));
              if (groups.stream().anyMatch(group -> group.hasLostParts)) {
                eraser.requestPass();
              }
            });
  }
}
