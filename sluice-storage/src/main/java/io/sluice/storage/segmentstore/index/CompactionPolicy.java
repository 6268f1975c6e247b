package io.sluice.storage.segmentstore.index;

import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.manifest.Level0Batch;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.Segment;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.segmentstore.manifest.TableManifest.Removal;
import io.sluice.storage.segmentstore.manifest.TableSegments;
import io.sluice.storage.source.Int64Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what a partition compacts next. Small segments are merged in tiers of size, so a row is
 * written once for each factor of {@value #TIER_FACTOR} by which its segment grows.
 */
public final class CompactionPolicy {
  /** A segment is full with this many rows or {@link #FULL_SEGMENT_BYTES}. */
  static final int FULL_SEGMENT_ROW_COUNT = 1 << 22;

  static final long FULL_SEGMENT_BYTES = 128 << 20;

  private static final int TIER_FACTOR = 4;

  /** Segments below this share of a full one are always merged, which costs less than a request. */
  private static final double MIN_TIER_SIZE = 1.0 / 64;

  /** A larger segment is not merged. */
  private static final double MAX_MERGED_SIZE = 1.0 / TIER_FACTOR;

  /** A task stops taking inputs at this many full segments. */
  private static final double MAX_TASK_SIZE = 8;

  /** A query visits each level-0 section, so this many are compacted however small they are. */
  private static final int MAX_LEVEL0_SECTION_COUNT = 1024;

  private CompactionPolicy() {}

  /** Returns whether a partition's unconsumed {@code level0} is worth a compaction already. */
  public static boolean isFull(List<Section> level0) {
    return level0.size() >= MAX_LEVEL0_SECTION_COUNT || measureSections(level0) >= 1;
  }

  /** The same as the next method, without purging further removals. */
  public static @Nullable CompactionTask planCompaction(
      PartitionId partition,
      PartitionManifest manifest,
      long tableId,
      TableManifest table,
      boolean isDue) {
    return planCompaction(partition, manifest, tableId, table, isDue, 0);
  }

  /**
   * Returns the next task, or null if there is none. Call it again after the task's commit.
   *
   * @param isDue whether to take level 0 however small it is
   * @param purgeVersion the rows of the removals up to this version of {@code table} are dropped
   */
  public static @Nullable CompactionTask planCompaction(
      PartitionId partition,
      PartitionManifest manifest,
      long tableId,
      TableManifest table,
      boolean isDue,
      long purgeVersion) {
    TableSegments current = manifest.getTable(tableId);
    if (current.consumedRowId() < table.getRequiredRowId(partition)
        || current.consumedRowId() > table.rowIdLimit()
        || current.purgedVersion() > table.version()) {
      // One of the two is outdated, so another compaction has run since it was read.
      return null;
    }
    long purgedVersion = Math.clamp(purgeVersion, current.purgedVersion(), table.version());
    List<Removal> removals =
        table.removals().stream()
            .filter(removal ->
                removal.version() > current.cleanVersion() && removal.version() <= purgedVersion)
            .toList();
    List<Int64Range> removedRowIds =
        removals.stream().map(removal -> removal.part().getRowIds()).toList();
    RowIdSet removedRows = new RowIdSet(removedRowIds.stream());

    List<Section> level0 = new ArrayList<>();
    long consumedRowId = table.rowIdLimit();
    double size = 0;
    for (Level0Batch batch : table.level0()) {
      if (batch.firstRowId() >= current.consumedRowId()) {
        if (size >= MAX_TASK_SIZE) {
          consumedRowId = batch.firstRowId();
          break;
        }
        List<Section> sections = batch.listSections(partition);
        level0.addAll(sections);
        size += measureSections(sections);
      }
    }
    boolean isClean = !removedRows.overlapsRange(new Int64Range(consumedRowId, Long.MAX_VALUE));
    List<Segment> purged =
        current.segments().stream()
            .filter(segment -> removedRows.overlapsSections(segment.sections()))
            .toList();
    if (purged.isEmpty()
        && isClean
        && !removedRows.overlapsSections(level0)
        && (level0.isEmpty() || !(isDue || isFull(level0)))) {
      return null;
    }
    List<Segment> segments = new ArrayList<>(purged);
    segments.addAll(selectSmallSegments(current.segments(), size));
    return new CompactionTask(
        partition,
        manifest,
        tableId,
        table.columns(),
        level0,
        segments.stream().distinct().toList(),
        removedRowIds,
        new TableSegments(
            consumedRowId,
            purgedVersion,
            isClean ? purgedVersion : current.cleanVersion(),
            List.of()));
  }

  /** Returns the size of {@code sections}, in full segments. */
  static double measureSections(List<Section> sections) {
    return Math.max(
        (double) sections.stream().mapToLong(Section::rowCount).sum() / FULL_SEGMENT_ROW_COUNT,
        (double) sections.stream().mapToLong(Section::byteCount).sum() / FULL_SEGMENT_BYTES);
  }

  /** Returns the segments that are merged with new rows of {@code newSize}. */
  private static List<Segment> selectSmallSegments(List<Segment> segments, double newSize) {
    List<Segment> candidates =
        segments.stream()
            .filter(segment -> measureSections(segment.sections()) < MAX_MERGED_SIZE)
            .sorted(Comparator.comparingDouble(segment -> measureSections(segment.sections())))
            .toList();
    int selectedCount = 0;
    double size = newSize;
    for (int index = 0; index < candidates.size(); index++) {
      double candidateSize = measureSections(candidates.get(index).sections());
      size += candidateSize;
      if (candidateSize < MIN_TIER_SIZE || size >= TIER_FACTOR * candidateSize) {
        selectedCount = index + 1;
      }
    }
    return candidates.subList(0, selectedCount);
  }
}
