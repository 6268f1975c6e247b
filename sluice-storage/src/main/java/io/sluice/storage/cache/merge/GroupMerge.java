package io.sluice.storage.cache.merge;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.runtime.io.BlockingCalls;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.ColumnStore;
import io.sluice.storage.cache.load.GroupWriter;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.load.LoadOutcome;
import io.sluice.storage.cache.load.SegmentLoad;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.ErasedRows;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SegmentMerger;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One merge of file groups. It works on their cached segments, one tenant bucket at a time, and
 * never reads their files. A bucket or column that an input has neither in memory nor on disk is
 * left out, and is loaded like any other if a scan needs it. Different buckets may be merged
 * concurrently.
 */
public final class GroupMerge {
  private final List<Input> inputs = new ArrayList<>();
  private final FileGroup largestInput;
  private final FileGroup merged;
  private final List<CachedColumn> columns;
  private final SegmentLoader loader;

  /** The tenant and the time column, as far as the table has them. */
  private final List<CachedColumn> orderColumns;

  /**
   * A group that is merged.
   *
   * @param mergedFirstRows for each part, its first row in the merged group, or -1 if it is omitted
   */
  private record Input(FileGroup group, int[] mergedFirstRows) {}

  /**
   * The rows that one input segment contributes.
   *
   * @param rows for each row of the segment, its source row in the merged group
   * @param tenants the tenant of each row if the segment is a remainder, or else empty
   */
  private record Source(Segment segment, int[] rows, List<SegmentKey> tenants) {}

  /**
   * Plans the merge of {@code groups}, without their obsolete parts.
   *
   * @param addedErasedRows by part id, rows that the merged group lacks besides the erased rows of
   *     {@code groups}
   */
  public GroupMerge(
      List<FileGroup> groups, Map<Long, RoaringBitmap> addedErasedRows, SegmentLoader loader) {
    this.loader = loader;
    this.largestInput = Collections.max(groups, Comparator.comparingInt(FileGroup::getRowCount));
    CachedTable table = largestInput.getTable();
    List<FilePart> parts = new ArrayList<>();
    Map<Long, RoaringBitmap> erasedRows = new HashMap<>();
    int rowCount = 0;
    for (FileGroup group : groups) {
      int[] firstRows = new int[group.getParts().size()];

      for (int index = 0; index < firstRows.length; index++) {
        FilePart part = group.getParts().get(index);
        firstRows[index] = table.isObsolete(part) ? -1 : rowCount;
        if (firstRows[index] >= 0) {
          parts.add(part);
          RoaringBitmap rows = group.listErasedRows(index);
          if (addedErasedRows.get(part.id()) instanceof RoaringBitmap added) {
            rows.or(added);
          }
          erasedRows.put(part.id(), rows);
          rowCount += part.rowCount();
        }
      }
      inputs.add(new Input(group, firstRows));
    }
    this.merged =
        new FileGroup(
            table,
            parts,
            ErasedRows.uniteParts(parts, erasedRows),
            largestInput.getManifestKey(),
            groups);
    merged.isPreloaded = true;
    merged.isMerged = true;

    this.orderColumns = table.listOrderColumns();
    this.columns =
        Stream.concat(orderColumns.stream(), largestInput.listLoadedColumns().stream())
            .distinct()
            .toList();
  }

  /** Returns the new group, pinned and not yet admitted. */
  public FileGroup getMergedGroup() {
    return merged;
  }

  List<CachedColumn> getColumns() {
    return columns;
  }

  /**
   * Returns the inputs that should get the buckets and columns of the largest first. What a large
   * one lacks stays unloaded, so that no arrival causes reads of old files.
   */
  List<FileGroup> listInputsToComplete() {
    return merged.getParts().isEmpty()
        ? List.of()
        : inputs.stream()
            .map(Input::group)
            .filter(group -> group != largestInput || group.findDiskTier() == null)
            .toList();
  }

  BitSet listLoadedBuckets() {
    return largestInput.listLoadedBuckets();
  }

  /** Builds the merged segments of {@code bucket}. Blocks. */
  void mergeBucket(int bucket) {
    List<Segment> pinned = new ArrayList<>();
    try {
      inputs.forEach(input -> restoreBucket(input.group(), bucket, pinned));
      GroupWriter.writeGroup(
          merged,
          LoadCause.DEMAND,
          (writer, budget) -> {
            List<Source> sources = pinSources(bucket, pinned, budget);
            if (sources != null) {
              BitSet buckets = new BitSet();
              buckets.set(bucket);
              addDirectory(buckets, sources, writer);
              assignSources(sources)
                  .forEach((key, keySources) -> mergeSegment(key, keySources, writer, budget));
              merged.recordLoad(buckets, columns);
              writer.storeSegments();
            }
            return sources != null;
          });
    } finally {
      pinned.forEach(Segment::releasePin);
    }
  }

  /** Pins what has been evicted to disk. Loaded any earlier, it would be evicted again. */
  private void restoreBucket(FileGroup group, int bucket, List<Segment> pinned) {
    BucketDirectory directory =
        Objects.requireNonNullElse(group.findDirectory(bucket), BucketDirectory.EMPTY);
    if (group.isSmall()) {
      return;
    }
    // Queries may have loaded some columns for only a few tenants.
    Map<List<CachedColumn>, List<SegmentKey>> keysByColumns = new LinkedHashMap<>();
    for (BucketDirectory.Entry entry : directory.entries()) {
      if (group.tryPinSegment(entry.key(), List.of()) instanceof Segment segment) {
        pinned.add(segment);
      }
      List<CachedColumn> storedColumns =
          columns.stream()
              .filter(column ->
                  !group.hasColumn(entry.key(), column)
                      && loader.isOnDisk(
                          group, List.of(entry.key()), new BitSet(), List.of(column)))
              .toList();
      if (!storedColumns.isEmpty()) {
        keysByColumns.computeIfAbsent(storedColumns, _ -> new ArrayList<>()).add(entry.key());
      }
    }
    keysByColumns.forEach((storedColumns, keys) ->
        restoreSegments(SegmentLoad.forKeys(group, keys, storedColumns, 0), pinned));
  }

  private void restoreSegments(SegmentLoad load, List<Segment> pinned) {
    LoadOutcome outcome = loader.loadSegments(load, LoadCause.DEMAND);
    while (outcome instanceof LoadOutcome.Deferred(var end)) {
      BlockingCalls.awaitResult(end);
      outcome = loader.loadSegments(load, LoadCause.DEMAND);
    }
    if (outcome instanceof LoadOutcome.Loaded(var segments)) {
      pinned.addAll(segments);
    }
  }

  /** Returns all input segments of {@code bucket}, or null if one is not in memory. */
  private @Nullable List<Source> pinSources(int bucket, List<Segment> pinned, MemoryBudget budget) {
    List<Source> sources = new ArrayList<>();
    for (Input input : inputs) {
      BucketDirectory directory = input.group().findDirectory(bucket);
      if (directory == null) {
        return null;
      }
      for (BucketDirectory.Entry entry : directory.entries()) {
        Segment segment = input.group().tryPinSegment(entry.key(), orderColumns);
        if (segment == null) {
          return null;
        }
        pinned.add(segment);
        budget.reserve(2L * Integer.BYTES * segment.getRowCount());
        sources.add(new Source(segment, renumberRows(input, segment), listTenants(segment)));
      }
    }
    return sources;
  }

  private int[] renumberRows(Input input, Segment segment) {
    int[] rows = input.group().renumberRows(segment.getSourceRows(), input.mergedFirstRows());
    ErasedRows erasedRows = merged.getErasedRows();
    if (!erasedRows.isEmpty()) {
      Arrays.setAll(
          rows,
          index -> erasedRows.containsRow(rows[index]) ? SegmentMerger.OMITTED_ROW : rows[index]);
    }
    return rows;
  }

  private List<SegmentKey> listTenants(Segment segment) {
    if (!(segment.getKey() instanceof SegmentKey.Remainder)) {
      return List.of();
    }
    CachedColumn column = orderColumns.getFirst();
    FlatVector tenants =
        SegmentMerger.decodeColumn(
            column.getDictionarySet().getType(), segment.getColumn(column), segment.getRowCount());
    Map<Value, SegmentKey> keys = new HashMap<>();
    return IntStream.range(0, segment.getRowCount())
        .mapToObj(row -> keys.computeIfAbsent(tenants.getValue(row), SegmentKey.Tenant::new))
        .toList();
  }

  /** A tenant that has a segment of its own in any input keeps one. */
  private void addDirectory(BitSet buckets, List<Source> sources, GroupWriter writer) {
    Map<SegmentKey, Integer> rowCounts = new LinkedHashMap<>();
    Set<SegmentKey> separateKeys = new HashSet<>();
    for (Source source : sources) {
      separateKeys.add(source.segment().getKey());
      int ownRowCount = 0;
      for (int row = 0; row < source.rows().length; row++) {
        boolean isKept = source.rows()[row] != SegmentMerger.OMITTED_ROW;
        if (isKept && source.tenants().isEmpty()) {
          ownRowCount++;
        } else if (isKept) {
          rowCounts.merge(source.tenants().get(row), 1, Integer::sum);
        }
      }
      if (ownRowCount > 0) {
        rowCounts.merge(source.segment().getKey(), ownRowCount, Integer::sum);
      }
    }
    writer.addDirectories(buckets, rowCounts, separateKeys::contains);
  }

  /** Returns the sources of each merged segment. A remainder may be divided among several. */
  private Map<SegmentKey, List<Source>> assignSources(List<Source> sources) {
    Map<SegmentKey, List<Source>> sourcesByKey = new LinkedHashMap<>();
    for (Source source : sources) {
      IntStream keptRows =
          IntStream.range(0, source.rows().length)
              .filter(row -> source.rows()[row] != SegmentMerger.OMITTED_ROW);
      Stream<SegmentKey> keys =
          source.tenants().isEmpty()
              ? keptRows.limit(1).mapToObj(_ -> source.segment().getKey())
              : keptRows
                  .mapToObj(source.tenants()::get)
                  .distinct()
                  .map(merged::locateKey)
                  .distinct();
      keys.forEach(key -> sourcesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(source));
    }
    return sourcesByKey;
  }

  private int[] selectRows(Source source, SegmentKey key) {
    if (source.tenants().isEmpty()) {
      return source.rows();
    }
    Map<SegmentKey, Boolean> isSelected = new HashMap<>();
    int[] rows = new int[source.rows().length];
    Arrays.setAll(
        rows,
        row ->
            isSelected.computeIfAbsent(
                    source.tenants().get(row), tenant -> merged.locateKey(tenant).equals(key))
                ? source.rows()[row]
                : SegmentMerger.OMITTED_ROW);
    return rows;
  }

  private void mergeSegment(
      SegmentKey key, List<Source> sources, GroupWriter writer, LoadBudget budget) {
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      SegmentMerger merger =
          new SegmentMerger(
              merged.getLayout(),
              sources.stream().map(source -> selectRows(source, key)).toList(),
              merged.getLayout().timeColumnIndex() < 0
                  ? List.of()
                  : listColumns(sources, orderColumns.getLast()),
              scratch);
      Segment segment = writer.addSegment(key, merger.getSourceRows());
      sources.forEach(source -> segment.isProtected |= source.segment().isProtected);
      for (CachedColumn column : columns) {
        ColumnStore store = new ColumnStore(column, List.of(segment), budget);
        List<EncodedColumn> encoded = listColumns(sources, column);
        if (!store.tryDeriveColumn(0) && encoded.size() == sources.size()) {
          merger.mergeColumn(column.getIndex(), encoded, store);
        }
      }
    }
  }

  /** Returns {@code column} of the sources that have it. */
  private static List<EncodedColumn> listColumns(List<Source> sources, CachedColumn column) {
    List<EncodedColumn> encoded = new ArrayList<>(sources.size());
    for (Source source : sources) {
      if (source.segment().hasColumn(column)) {
        encoded.add(source.segment().getColumn(column));
      }
    }
    return encoded;
  }
}
