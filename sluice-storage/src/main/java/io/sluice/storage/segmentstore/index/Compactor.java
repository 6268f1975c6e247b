package io.sluice.storage.segmentstore.index;

import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.segmentstore.format.LoadedSection;
import io.sluice.storage.segmentstore.format.ObjectWriter;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.manifest.PartitionDelta;
import io.sluice.storage.segmentstore.manifest.Segment;
import io.sluice.storage.segmentstore.manifest.TableSegments;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.source.Shard;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/** Rewrites sections as segments that have the partition's dictionaries. Thread-safe. */
public final class Compactor {
  private static final long MAX_DICTIONARY_BYTES = 64 << 20;

  /** A dictionary is also full at this fraction of a task's memory. */
  private static final int DICTIONARY_MEMORY_DIVISOR = 4;

  /** A row's stored bytes are held as input and as output, and one of its columns is decoded. */
  private static final double COPIES_PER_STORED_BYTE = 2.5;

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
    List<Segment> replaced =
        task.segments().stream()
            .filter(segment ->
                removedRows.overlapsSections(segment.sections())
                    || measureInputs(segment.sections(), rowMemoryBytes) < MAX_MERGED_SHARE)
            .toList();
    List<Section> inputs = new ArrayList<>(task.level0());
    replaced.forEach(segment -> inputs.addAll(segment.sections()));
    inputs.removeIf(section ->
        removedRows.containsRange(section.rowIds())
            || !section.overlapsPartition(task.partition()));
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
      return new PartitionDelta(
          task.tableId(),
          replaced.stream().map(Segment::getObjectId).toList(),
          new TableSegments(
              watermarks.consumedRowId(),
              watermarks.purgedVersion(),
              watermarks.cleanVersion(),
              segments),
          dictionaries.writeChanges());
    }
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
              + COPIES_PER_STORED_BYTE * section.byteCount();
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
