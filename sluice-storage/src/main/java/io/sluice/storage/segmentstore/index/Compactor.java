package io.sluice.storage.segmentstore.index;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.segment.ColumnRows;
import io.sluice.storage.segmentstore.format.ColumnLoader;
import io.sluice.storage.segmentstore.format.LoadedSection;
import io.sluice.storage.segmentstore.format.ObjectWriter;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.format.SectionDirectory;
import io.sluice.storage.segmentstore.format.SectionDirectory.ColumnEntry;
import io.sluice.storage.segmentstore.manifest.PartitionDelta;
import io.sluice.storage.segmentstore.manifest.Segment;
import io.sluice.storage.segmentstore.manifest.StoredColumn;
import io.sluice.storage.segmentstore.manifest.StoredDictionary;
import io.sluice.storage.segmentstore.manifest.TableSegments;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.source.Shard;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rewrites sections as segments that have the partition's dictionaries. Thread-safe. */
public final class Compactor {
  private static final long MAX_DICTIONARY_BYTES = 64 << 20;

  /** A dictionary is also full at this fraction of a task's memory. */
  private static final int DICTIONARY_MEMORY_DIVISOR = 4;

  /** As input and as output. */
  private static final int COPIES_PER_STORED_BYTE = 2;

  /** While it is decoded, and while it is encoded in an array that grows. */
  private static final int COPIES_PER_STRING_BYTE = 2;

  /** A segment above this share of what the memory allows would not grow much by a merge. */
  private static final double MAX_MERGED_SHARE = 0.4;

  private final SegmentStore store;
  private final LongSupplier objectIds;

  /** Creates a compactor. {@code objectIds} is a thread-safe source of random numbers. */
  public Compactor(SegmentStore store, LongSupplier objectIds) {
    this.store = store;
    this.objectIds = objectIds;
  }

  /**
   * Writes the task's segments and dictionaries, and returns the delta that publishes them. Blocks.
   *
   * @param maxMemoryBytes what it aims to reserve at most. One input section may need more
   * @param budget thread-safe
   */
  public PartitionDelta compactPartition(
      CompactionTask task, long maxMemoryBytes, MemoryBudget budget) {
    RowIdSet removedRows = new RowIdSet(task.removedRowIds().stream());
    long maxDictionaryBytes =
        Math.min(MAX_DICTIONARY_BYTES, maxMemoryBytes / DICTIONARY_MEMORY_DIVISOR);
    long rowMemoryBytes = maxMemoryBytes - maxDictionaryBytes / 2;
    List<Long> replacedIds = new ArrayList<>();
    List<Section> inputs = new ArrayList<>(task.level0());
    Set<Value> purgedTenants = new HashSet<>();
    for (Segment segment : task.segments()) {
      List<Section> purged =
          segment.sections().stream()
              .filter(section -> hasRemovedRows(section, removedRows, budget))
              .toList();
      if (!purged.isEmpty()
          || measureInputs(segment.sections(), rowMemoryBytes) < MAX_MERGED_SHARE) {
        replacedIds.add(segment.getObjectId());
        inputs.addAll(segment.sections());
        purged.forEach(
            section -> purgedTenants.add(requireNonNullElse(section.tenant(), Values.NULL)));
      }
    }
    inputs.removeIf(section ->
        removedRows.containsRange(section.rowIds())
            || !section.overlapsPartition(task.partition()));
    PartitionDelta delta;
    try (PartitionDictionaries dictionaries =
        new PartitionDictionaries(store, task.manifest(), objectIds, maxDictionaryBytes, budget)) {
      List<Segment> segments = new ArrayList<>();
      for (List<Section> group : groupByTime(inputs, rowMemoryBytes)) {
        List<Section> sections = writeSegment(task, group, removedRows, dictionaries, budget);
        if (!sections.isEmpty()) {
          segments.add(new Segment(sections, dictionaries.takeUsedIds()));
        }
      }
      TableSegments watermarks = task.watermarks();
      TableSegments added =
          new TableSegments(
              watermarks.consumedRowId(),
              watermarks.purgedVersion(),
              watermarks.cleanVersion(),
              segments);
      delta = new PartitionDelta(task.tableId(), replacedIds, added, dictionaries.writeChanges());
    }
    return purgedTenants.isEmpty() ? delta : eraseValues(task, delta, purgedTenants, budget);
  }

  /** The bounds of a section's row ids may span parts of which it has no row. */
  private boolean hasRemovedRows(Section section, RowIdSet removedRows, MemoryBudget budget) {
    Int64Range rowIds = section.rowIds();
    if (removedRows.containsRowId(rowIds.low()) || !removedRows.overlapsRange(rowIds)) {
      return removedRows.overlapsRange(rowIds);
    }
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      ColumnLoader loader = new ColumnLoader(store, scratch);
      ColumnEntry entry =
          requireNonNull(loader.readDirectory(section).findColumn(SectionDirectory.ROW_ID_COLUMN));
      int rowCount = section.rowCount();
      ColumnRows distances =
          SectionInput.decodeDistances(
              loader.readColumn(entry, DataType.BIGINT, rowCount, null), rowCount, scratch);
      return IntStream.range(0, rowCount)
          .anyMatch(row -> removedRows.containsRowId(rowIds.low() + distances.getWord(row)));
    }
  }

  /**
   * Returns {@code delta} with dictionaries that lack the values of the purged rows. A merge may
   * have moved those rows out of any dictionary of their tenant, so all of them are checked.
   *
   * @param purgedTenants has NULL for a section that mixes tenants or has none
   */
  private PartitionDelta eraseValues(
      CompactionTask task, PartitionDelta delta, Set<Value> purgedTenants, MemoryBudget budget) {
    Set<String> columnNames =
        task.columns().stream().map(StoredColumn::name).collect(Collectors.toSet());
    List<StoredDictionary> dictionaries =
        new DictionaryEraser(store, objectIds, budget)
            .eraseValues(
                task.manifest().applyDelta(delta),
                dictionary ->
                    columnNames.contains(dictionary.columnName())
                        && (purgedTenants.contains(dictionary.tenant())
                            || purgedTenants.contains(Values.NULL)));
    return new PartitionDelta(
        delta.tableId(), delta.removedObjectIds(), delta.added(), dictionaries);
  }

  /** Divides {@code inputs} into the fewest groups of equal size that each make one segment. */
  private static List<List<Section>> groupByTime(List<Section> inputs, long maxMemoryBytes) {
    List<Section> sorted = new ArrayList<>(inputs);
    sorted.sort(
        Comparator.comparingLong(
            section -> section.times().low() / 2 + section.times().high() / 2));
    double totalSize = measureInputs(sorted, maxMemoryBytes);
    double targetSize = totalSize / Math.ceil(totalSize);
    List<List<Section>> groups = new ArrayList<>();
    double size = 0;
    for (Section section : sorted) {
      double sectionSize = measureInputs(List.of(section), maxMemoryBytes);
      if (groups.isEmpty() || size >= targetSize || size + sectionSize > 1) {
        groups.add(new ArrayList<>());
        size = 0;
      }
      groups.getLast().add(section);
      size += sectionSize;
    }
    return groups;
  }

  /** Returns the share of one segment that {@code sections} take. */
  private static double measureInputs(List<Section> sections, long maxMemoryBytes) {
    double memoryBytes = 0;
    for (Section section : sections) {
      memoryBytes +=
          (double) ObjectBuilder.SCRATCH_BYTES_PER_ROW * section.rowCount()
              + (double) COPIES_PER_STORED_BYTE * section.byteCount()
              + (double) (COPIES_PER_STRING_BYTE * section.maxStringBytes());
    }
    return Math.max(
        CompactionPolicy.measureSections(sections), memoryBytes / (double) maxMemoryBytes);
  }

  private List<Section> writeSegment(
      CompactionTask task,
      List<Section> inputs,
      RowIdSet removedRows,
      PartitionDictionaries dictionaries,
      MemoryBudget budget) {
    PartitionId partition = task.partition();
    boolean testsKeys = !inputs.stream().allMatch(section -> section.isWithinPartition(partition));
    try (ScratchBudget inputBudget = new ScratchBudget(budget)) {
      RowInput input =
          new SectionInput(
              LoadedSection.readSections(store, sortByTenant(inputs), inputBudget),
              task.columns(),
              removedRows,
              dictionaries::getDomain);
      ObjectWriter object = new ObjectWriter(objectIds.getAsLong());
      try (ObjectBuilder builder = new ObjectBuilder(input, dictionaries, budget)) {
        List<Section> sections =
            builder.buildSections(
                tenant -> routeTenant(tenant, partition, testsKeys),
                partition,
                Integer.MAX_VALUE,
                object);
        object.writeObject(store);
        return sections;
      }
    }
  }

  /** The rows of inputs that do not overlap in time then need not be moved. */
  private static List<Section> sortByTenant(List<Section> inputs) {
    return inputs.stream()
        .sorted(
            Comparator.comparingLong((Section section) ->
                section.tenant() instanceof Value tenant ? VectorHasher.hashValue(tenant) : 0))
        .toList();
  }

  private static RowLayout.Route routeTenant(
      Value tenant, PartitionId partition, boolean testsKeys) {
    Shard shard = ((PartitionId.Tenants) partition).shard();
    if (!shard.containsTenant(tenant)) {
      return RowLayout.Route.NOWHERE;
    }
    return testsKeys && shard instanceof Shard.KeyRange range
        ? new RowLayout.Route(List.of(partition), range.index(), range.count())
        : new RowLayout.Route(List.of(partition), 0, 1);
  }
}
