package io.sluice.storage.cache.export;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.RetainedDictionaries;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.load.LoadOutcome;
import io.sluice.storage.cache.load.SegmentLoad;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.CopyRequest;
import io.sluice.storage.segment.ExtractCodec;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SegmentMerger;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@link CopyRequest} from the segments in memory and in the disk tier. It reads no
 * source file, and waits for no load. Calls block.
 */
final class SegmentExporter {

  private final SegmentLoader loader;
  private final CopyRequest request;
  private final List<CachedColumn> columns;
  private final MemoryBudget budget;
  private final RetainedDictionaries dictionaries;
  private final List<byte[]> blocks = new ArrayList<>();

  SegmentExporter(
      CachedTable table,
      CopyRequest request,
      SegmentLoader loader,
      RetainedDictionaries dictionaries,
      MemoryBudget budget) {
    this.loader = loader;
    this.request = request;
    this.dictionaries = dictionaries;
    this.columns =
        request.columnIndexes().stream()
            .map(request.table().getLayout()::getColumn)
            .map(table.getDefinition().getLayout()::getColumnIndex)
            .map(table::getColumn)
            .toList();
    this.budget = budget;
  }

  /** Returns the reply, or null unless {@code table} has all requested rows and columns. */
  byte @Nullable [] tryExport(CachedTable table) {
    Map<FileGroup, Map<Long, Integer>> firstRowsByGroup = new LinkedHashMap<>();
    Map<Long, Integer> rowCountsByPart = new HashMap<>();
    int firstRow = 0;
    for (long partId : request.partIds()) {
      FileGroup group = table.findGroup(partId);
      // The receiver's group may have the erased rows.
      if (group == null || !group.getErasedRows().isEmpty()) {
        return null;
      } else if (!firstRowsByGroup.containsKey(group)) {
        group.getParts().forEach(part -> rowCountsByPart.put(part.id(), part.rowCount()));
      }
      firstRowsByGroup.computeIfAbsent(group, _ -> new HashMap<>()).put(partId, firstRow);
      firstRow += requireNonNull(rowCountsByPart.get(partId));
    }
    for (Map.Entry<FileGroup, Map<Long, Integer>> entry : firstRowsByGroup.entrySet()) {
      FileGroup group = entry.getKey();
      int[] firstRows =
          group.getParts().stream()
              .mapToInt(part -> entry.getValue().getOrDefault(part.id(), SegmentMerger.OMITTED_ROW))
              .toArray();
      List<SegmentKey> keys = findCachedKeys(group);
      if (keys == null) {
        return null;
      }
      keys.forEach(key -> exportKey(group, key, firstRows));
    }
    return ExtractCodec.joinBlocks(blocks.size() / (columns.size() + 1), blocks, budget);
  }

  /** Returns disjoint segments with the requested rows, or null unless they are all cached. */
  private @Nullable List<SegmentKey> findCachedKeys(FileGroup group) {
    BitSet buckets = new BitSet();
    buckets.set(request.bucket());
    SegmentLoader.restoreDirectories(group, buckets);
    BucketDirectory directory = group.findDirectory(request.bucket());
    List<SegmentKey> keys = request.tenants();
    if (directory != null) {
      keys =
          (keys.isEmpty()
                  ? directory.entries().stream()
                  : keys.stream()
                      .flatMap(key -> Stream.ofNullable(directory.findEntry(key)))
                      .distinct())
              .map(BucketDirectory.Entry::key)
              .toList();
    } else if (keys.isEmpty()) {
      return null;
    }
    return keys.stream()
            .allMatch(key ->
                columns.stream().allMatch(column -> group.hasColumn(key, column))
                    || loader.isOnDisk(group, List.of(key), new BitSet(), columns))
        ? keys
        : null;
  }

  private void exportKey(FileGroup group, SegmentKey key, int[] firstRows) {
    if (!(loader.loadSegments(
            SegmentLoad.forKeys(group, List.of(key), columns, 0), LoadCause.EXPORT)
        instanceof LoadOutcome.Loaded(var segments))) {
      throw new QueryException(SqlState.OUT_OF_MEMORY, "a cached segment cannot be read now");
    }
    try {
      segments.forEach(segment -> exportSegment(segment, firstRows));

    } finally {
      dictionaries.retainDictionaries(segments);
      segments.forEach(Segment::releaseLoadPin);
    }
  }

  private void exportSegment(Segment segment, int[] firstRows) {
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      scratch.reserve((long) Integer.BYTES * segment.getRowCount());
      FileGroup group = segment.getGroup();
      SegmentMerger merger =
          new SegmentMerger(
              group.getLayout(),
              List.of(group.renumberRows(segment.getSourceRows(), firstRows)),
              List.of(),
              scratch);
      if (merger.getSourceRows().getRowCount() == 0) {
        return;
      }
      blocks.add(ExtractCodec.encodeRows(merger.getSourceRows(), budget));
      for (CachedColumn column : columns) {
        blocks.add(
            ExtractCodec.encodeColumn(
                merger.exportColumn(column.getIndex(), segment.getColumn(column)), budget));
      }
    }
  }
}
