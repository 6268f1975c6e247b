package io.sluice.storage.cache;

import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.TenantDirectory;
import io.sluice.storage.source.RowGroupIndex;
import java.util.ArrayList;
import java.util.List;

/**
 * Segments of one source set that are loaded together.
 *
 * @param keys either all from the set's tenant directory, or none a remainder
 * @param rowCount an upper bound of their rows
 */
public record SegmentGroup(
    CachedSet set, List<SegmentKey> keys, int[] columnIndexes, long rowCount) {
  /** Row numbers, destinations, staged values and sort buffers. */
  private static final int SCRATCH_BYTES_PER_ROW = 28;

  private static final int MIN_TARGET_ROW_COUNT = 128 * 1024;

  /** A group has this many rows for each row of other tenants that it has to decode. */
  private static final int ROWS_PER_NEIGHBOR_ROW = 6;

  /**
   * Divides {@code entries}, in directory order, into groups of neighboring tenants that each need
   * at most {@code maxScratchBytes}, unless one tenant needs more.
   */
  static List<SegmentGroup> divideEntries(
      CachedSet set,
      List<TenantDirectory.Entry> entries,
      int[] columnIndexes,
      long maxScratchBytes) {
    RowGroupIndex index = set.getIndex();
    long targetRowCount =
        Math.min(
            Math.max(
                MIN_TARGET_ROW_COUNT, ROWS_PER_NEIGHBOR_ROW * index.estimateNeighborRowCount()),
            maxScratchBytes / getScratchRowBytes(index, columnIndexes));
    List<SegmentGroup> groups = new ArrayList<>();
    List<SegmentKey> keys = new ArrayList<>();
    long rowCount = 0;
    for (TenantDirectory.Entry entry : entries) {
      if (rowCount > 0 && rowCount + entry.rowCount() > targetRowCount) {
        groups.add(new SegmentGroup(set, keys, columnIndexes, rowCount));
        keys = new ArrayList<>();
        rowCount = 0;
      }
      keys.add(entry.key());
      rowCount += entry.rowCount();
    }
    if (rowCount > 0) {
      groups.add(new SegmentGroup(set, keys, columnIndexes, rowCount));
    }
    return groups;
  }

  /** Estimates the memory that the loaded columns hold. */
  public long estimateResultBytes() {
    return rowCount * set.getIndex().estimateRowBytes(columnIndexes);
  }

  /** Estimates the memory that the load needs while it runs, apart from its result. */
  long estimateScratchBytes() {
    return rowCount * getScratchRowBytes(set.getIndex(), columnIndexes);
  }

  /** Returns the group without the columns that all its segments have. */
  SegmentGroup omitCachedColumns() {
    return new SegmentGroup(set, keys, set.findMissingColumns(keys, columnIndexes), rowCount);
  }

  /** Columns are staged one at a time, so only the widest counts. */
  static long getScratchRowBytes(RowGroupIndex index, int[] columnIndexes) {
    long widestBytes = 0;
    for (int columnIndex : columnIndexes) {
      widestBytes = Math.max(widestBytes, index.estimateRowBytes(new int[] {columnIndex}));
    }
    return SCRATCH_BYTES_PER_ROW + 3 * widestBytes;
  }
}
