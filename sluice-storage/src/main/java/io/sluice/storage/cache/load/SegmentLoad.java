package io.sluice.storage.cache.load;

import io.sluice.columnar.Value;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TableLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Segments of one file group that are loaded together.
 *
 * @param keys from the group's directories, or tenants; empty for all segments of {@code buckets}
 * @param rowCount an upper bound of their rows
 */
public record SegmentLoad(
    FileGroup group,
    List<SegmentKey> keys,
    BitSet buckets,
    List<CachedColumn> columns,
    long rowCount) {
  /** Row numbers, destinations, staged values and sort buffers. */
  private static final int SCRATCH_BYTES_PER_ROW = 28;

  private static final int MIN_TARGET_ROW_COUNT = 128 * 1024;

  /** A load has this many rows for each row of other tenants that it has to decode. */
  private static final int ROWS_PER_NEIGHBOR_ROW = 6;

  public static SegmentLoad forKeys(
      FileGroup group, List<SegmentKey> keys, List<CachedColumn> columns, long rowCount) {
    BitSet buckets = new BitSet();
    keys.forEach(key -> buckets.set(key.getBucket()));
    return new SegmentLoad(group, keys, buckets, columns, rowCount);
  }

  /** Describes a load of a small group, which also finds the directories of {@code buckets}. */
  public static SegmentLoad forBuckets(
      FileGroup group, BitSet buckets, List<CachedColumn> columns) {
    return new SegmentLoad(group, List.of(), buckets, columns, group.getRowCount());
  }

  /**
   * Divides {@code entries} into loads that each need at most {@code maxScratchBytes}, unless one
   * tenant needs more. In sorted files, a load has neighboring tenants. Blocks.
   *
   * @param isByBucket whether loads read only their own buckets, from extracts or from disk
   */
  static List<SegmentLoad> divideEntries(
      FileGroup group,
      List<BucketDirectory.Entry> entries,
      List<CachedColumn> columns,
      boolean isByBucket,
      long maxScratchBytes) {
    long targetRowCount = MIN_TARGET_ROW_COUNT;
    if (!isByBucket) {
      RowGroupIndex index = group.openData().getIndex();
      targetRowCount =
          Math.max(targetRowCount, ROWS_PER_NEIGHBOR_ROW * index.estimateNeighborRowCount());
      entries =
          entries.stream()
              .sorted((left, right) -> compareKeys(group.getLayout(), left.key(), right.key()))
              .toList();
    }
    long maxRowCount = maxScratchBytes / getScratchRowBytes(columns);
    targetRowCount = Math.min(targetRowCount, maxRowCount);
    List<SegmentLoad> loads = new ArrayList<>();
    List<SegmentKey> keys = new ArrayList<>();
    long rowCount = 0;
    for (BucketDirectory.Entry entry : entries) {
      // A bucket's tenants share their slices, so they stay together while they fit.
      if (rowCount > 0
          && rowCount + entry.rowCount()
              > (isByBucket && keys.getLast().getBucket() == entry.key().getBucket()
                  ? maxRowCount
                  : targetRowCount)) {
        loads.add(forKeys(group, keys, columns, rowCount));
        keys = new ArrayList<>();
        rowCount = 0;
      }
      keys.add(entry.key());
      rowCount += entry.rowCount();
    }
    if (rowCount > 0) {
      loads.add(forKeys(group, keys, columns, rowCount));
    }
    return loads;
  }

  /** Estimates the memory that the columns of all {@code loads} hold. */
  public static long estimateResultBytes(List<SegmentLoad> loads) {
    return loads.stream()
        .mapToLong(load -> load.rowCount * CachedColumn.estimateRowBytes(load.columns))
        .sum();
  }

  /**
   * Divides the columns among loads whose results exceed {@code maxBytes} by at most one column.
   */
  List<SegmentLoad> divideColumns(long maxBytes) {
    List<SegmentLoad> loads = new ArrayList<>();
    for (int start = 0, end = 1; end <= columns.size(); end++) {
      SegmentLoad load =
          new SegmentLoad(group, keys, buckets, columns.subList(start, end), rowCount);
      if (end == columns.size() || estimateResultBytes(List.of(load)) >= maxBytes) {
        loads.add(load);
        start = end;
      }
    }
    return loads;
  }

  /** Returns the keys, as far as the directories are known. */
  public List<SegmentKey> listKeys() {
    return keys.isEmpty()
        ? group.listEntries(buckets).stream().map(BucketDirectory.Entry::key).toList()
        : keys;
  }

  /** Estimates the memory that the load needs while it runs, apart from its result. */
  public long estimateScratchBytes() {
    return rowCount * getScratchRowBytes(columns);
  }

  /** Returns the columns that any of the segments lacks. */
  List<CachedColumn> findMissingColumns() {
    List<SegmentKey> known = listKeys();
    return keys.isEmpty() && !group.findUnknownBuckets(buckets).isEmpty()
        ? columns
        : columns.stream()
            .filter(column -> !known.stream().allMatch(key -> group.hasColumn(key, column)))
            .toList();
  }

  /** Columns are staged one at a time, so only the widest counts. */
  static long getScratchRowBytes(List<CachedColumn> columns) {
    return SCRATCH_BYTES_PER_ROW
        + 3 * (1 + columns.stream().mapToLong(CachedColumn::getBytesPerRow).max().orElse(0));
  }

  /** Orders tenants by their values, and remainders after them. */
  private static int compareKeys(TableLayout layout, SegmentKey left, SegmentKey right) {
    return left instanceof SegmentKey.Tenant(Value first)
            && right instanceof SegmentKey.Tenant(Value second)
        ? ValueOrder.compareValues(layout.getType(layout.tenantColumnIndex()), first, second)
        : Boolean.compare(right instanceof SegmentKey.Tenant, left instanceof SegmentKey.Tenant);
  }
}
