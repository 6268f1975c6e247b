package io.sluice.storage.cache.fill;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.cache.group.RetainedDictionaries;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.load.LoadOutcome;
import io.sluice.storage.cache.load.SegmentLoad;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.cache.load.SegmentWriter;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.segment.CopyPendingException;
import io.sluice.storage.segment.SourceChunk;
import io.sluice.storage.source.Manifest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores some tenant buckets of several manifests, one load after another. Each segment is evicted
 * once it is written, so it dies young and displaces nothing. Its dictionaries stay for the next
 * manifest. Calls block. Used by one thread at a time.
 */
final class FillBatch {
  private static final Logger LOGGER = LoggerFactory.getLogger(FillBatch.class);

  /** An item is planned again until this many plans in a row have stored nothing more. */
  private static final int MAX_STALLED_PLAN_COUNT = 4;

  /** Columns of the {@code buckets} of a manifest in one shard, or in the whole table. */
  record Item(
      CachedTable table, Manifest manifest, BitSet buckets, BitSet columnIndexes, boolean isHot) {
    /** Returns none once the disk tier is full, since each write would displace another. */
    List<FileGroup> listStoredGroups() {
      return table.openManifestView(manifest).views().stream()
          .map(GroupView::getGroup)
          .filter(group -> group.findDiskTier() instanceof DiskTier tier && tier.hasFreeSpace())
          .toList();
    }

    /**
     * A column that new files add to a table must not cause a pass over all older files. Nor is one
     * that no query reads worth opening many small files, again after each of their merges.
     */
    boolean isWorthStoring(FileGroup group, CachedColumn column) {
      return isHot
          || (SourceChunk.needsIndex(group.getParts())
              && !group.predatesColumn(column)
              && !group.hasOnlyNulls(column));
    }

    /** Copies and merges of stored segments need their time column, even if no query does. */
    List<CachedColumn> listColumns() {
      return Stream.concat(
              table.listOrderColumns().stream(), table.listColumns(columnIndexes).stream())
          .distinct()
          .toList();
    }
  }

  private final SegmentLoader loader;

  private final Supplier<@Nullable Item> items;
  private final Consumer<Item> omissionListener;
  private final RetainedDictionaries dictionaries;
  private final Deque<SegmentLoad> loads = new ArrayDeque<>();
  private final RecordImporter importer;
  private final Deque<Runnable> copies = new ArrayDeque<>();
  private @Nullable Item item;
  private long minMissingBytes;
  private int stalledPlanCount;

  /**
   * Creates a batch that calls {@code items} whenever it has completed the previous item.
   *
   * @param omissionListener gets the current item if the batch gives up on it
   */
  FillBatch(
      SegmentLoader loader,
      RetainedDictionaries dictionaries,
      RecordImporter importer,
      Supplier<@Nullable Item> items,
      Consumer<Item> omissionListener) {
    this.omissionListener = omissionListener;
    this.loader = loader;

    this.items = items;
    this.importer = importer;
    this.dictionaries = dictionaries;
  }

  /**
   * Runs one load, or the copies of one item. Returns the delay until the next call, or null if the
   * batch has ended.
   */
  @Nullable Duration runNextLoad() {
    try {
      while (loads.isEmpty() && copies.isEmpty()) {
        if (item != null) {
          planLoads(item);
          continue;
        }
        item = items.get();
        if (item == null) {
          return null;
        }
        minMissingBytes = Long.MAX_VALUE;
        stalledPlanCount = 0;
        planCopies(item);
      }
      if (copies.isEmpty()) {
        runLoad(loads.getFirst());
        loads.removeFirst();
      }
      for (; !copies.isEmpty(); copies.removeFirst()) {
        copies.getFirst().run();
      }
    } catch (CopyPendingException pending) {
      throw pending;
    } catch (RuntimeException failure) {
      handleFailure(QueryException.wrapFailure(failure));
    }
    return Duration.ofSeconds(loads.isEmpty() ? stalledPlanCount : 0);
  }

  void releaseMemory() {
    dictionaries.releaseAll();
    importer.close();
  }

  /**
   * A query that needs the same rows reports the failure to its client. Compaction deletes files.
   */
  private void handleFailure(QueryException failure) {
    copies.clear();
    SqlState state = failure.getSqlState();
    if (state != SqlState.UNDEFINED_FILE) {
      LOGGER.warn("background load failed: {}", failure.getMessage());
    }
    if (loads.pollFirst() == null || state != SqlState.IO_ERROR) {
      if (item != null && state != SqlState.UNDEFINED_FILE) {
        omissionListener.accept(item);
      }
      item = null;
    }
  }

  private void planCopies(Item current) {
    if (loader.getPeerCount() > 1) {
      List<CachedColumn> columns = current.listColumns();
      for (FileGroup group : current.listStoredGroups()) {
        current.buckets().stream()
            .forEach(bucket -> copies.add(() -> importer.importBucket(group, bucket, columns)));
      }
    }
  }

  /** Loads may get no memory, and merges replace groups, so only an empty plan ends an item. */
  private void planLoads(Item current) {
    for (FileGroup group : current.listStoredGroups()) {
      loads.addAll(
          loader.planUnstoredLoads(
              group,
              current.buckets(),
              current.listColumns(),
              column -> current.isWorthStoring(group, column)));
    }
    loads.removeIf(loader::exceedsLimit);
    long missingBytes = SegmentLoad.estimateResultBytes(List.copyOf(loads));
    stalledPlanCount = missingBytes < minMissingBytes ? 0 : stalledPlanCount + 1;
    minMissingBytes = Math.min(minMissingBytes, missingBytes);
    if (loads.isEmpty() || stalledPlanCount > MAX_STALLED_PLAN_COUNT) {
      if (!loads.isEmpty()) {
        LOGGER.warn(
            "the disk fill omits estimated_bytes={} whose loads keep failing", missingBytes);
        omissionListener.accept(current);
      }
      loads.clear();
      item = null;
    }
  }

  private void runLoad(SegmentLoad load) {
    if (load.group().isRetired()) {
      return;
    }
    LoadOutcome outcome = loader.loadSegments(load, LoadCause.OVERFLOW);
    if (outcome instanceof LoadOutcome.Loaded(var segments)) {
      dictionaries.retainDictionaries(segments);
      segments.forEach(Segment::releaseLoadPin);
    } else if (outcome instanceof LoadOutcome.Refused) {
      SegmentWriter.evictSegments(load);
    }
  }
}
