package io.sluice.storage.segment;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The division into slices of the rows that a {@link ChunkReader} supplies. Each slice belongs to
 * one <em>partition</em>: a tenant bucket, or one of the key ranges of a tenant.
 *
 * @param order the reader's rows in the order of their slices, or null if that is their own order
 * @param rowCount the length of the order, which may have rows of no slice
 */
record ChunkPartitioning(List<Range> slices, int @Nullable [] order, int rowCount) {
  private static final int NO_PARTITION = -1;

  /**
   * The positions {@code [start, end)} of one slice in the order.
   *
   * @param tenant the only tenant of its rows, if that is known
   */
  record Range(int partition, int start, int end, @Nullable Value tenant) {
    int getRowCount() {
      return end - start;
    }
  }

  /**
   * Makes each run of one tenant a slice, so that no row of a sorted file is moved. Returns null if
   * there are more runs than buckets.
   */
  static @Nullable ChunkPartitioning divideRuns(
      ColumnConcatenation tenants, @Nullable Shard shard) {
    List<Range> slices = new ArrayList<>();
    for (int start = 0, runCount = 0; start < tenants.getRowCount(); runCount++) {
      if (runCount == TenantBuckets.COUNT) {
        return null;
      }
      int end = tenants.findRunEnd(start);
      int entry = tenants.getEntryIndex(start);
      int partition = findPartition(tenants.getEntries(), entry, shard);
      if (partition != NO_PARTITION) {
        slices.add(new Range(partition, start, end, tenants.getEntries().getValue(entry)));
      }
      start = end;
    }
    ColumnCounters.SORTED_CHUNKS.increment();
    return new ChunkPartitioning(slices, null, tenants.getRowCount());
  }

  /**
   * Gives each partition one slice.
   *
   * @param keys those that divide a {@link Shard.KeyRange}; ignored for another {@code shard}
   */
  static ChunkPartitioning sortRows(
      ColumnConcatenation tenants,
      ColumnConcatenation keys,
      @Nullable Shard shard,
      MemoryBudget scratch,
      MemoryBudget budget) {
    int rowCount = tenants.getRowCount();
    int[] rowPartitions =
        tenants.mapEntries(entry -> findPartition(tenants.getEntries(), entry, shard), scratch);
    if (!(shard instanceof Shard.KeyRange range)) {
      return sortPartitions(rowPartitions, rowCount, TenantBuckets.COUNT, budget);
    }
    IntUnaryOperator rangeFinder =
        entry -> range.computeIndex(VectorHasher.hashRow(keys.getEntries(), entry));
    selectRanges(keys.mapEntries(rangeFinder, scratch), rowPartitions, rowCount);
    return sortPartitions(rowPartitions, rowCount, range.count(), budget);
  }

  int getMaxRowCount() {
    return slices.stream().mapToInt(Range::getRowCount).max().orElse(0);
  }

  private static int findPartition(FlatVector tenants, int entry, @Nullable Shard shard) {
    if (shard == null) {
      return TenantBuckets.getBucket(tenants, entry);
    }
    return shard.containsTenant(tenants.getValue(entry)) ? 0 : NO_PARTITION;
  }

  /** Each of {@code rowPartitions} is 0 or {@link #NO_PARTITION}, which has all bits set. */
  private static void selectRanges(int[] rangeIndexes, int[] rowPartitions, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      rowPartitions[row] |= rangeIndexes[row];
    }
  }

  /** The rows without a partition come first, and belong to no slice. */
  private static ChunkPartitioning sortPartitions(
      int[] rowPartitions, int rowCount, int partitionCount, MemoryBudget budget) {
    int[] offsets = countRows(rowPartitions, rowCount, partitionCount);
    for (int index = 1; index < offsets.length; index++) {
      offsets[index] += offsets[index - 1];
    }
    List<Range> slices =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new Range(index, offsets[index + 1], offsets[index + 2], null))
            .filter(slice -> slice.getRowCount() > 0)
            .toList();
    int[] order = budget.allocateInts(rowCount);
    distributeRows(rowPartitions, rowCount, offsets, order);
    return new ChunkPartitioning(slices, order, rowCount);
  }

  private static int[] countRows(int[] rowPartitions, int rowCount, int partitionCount) {
    int[] rowCounts = new int[partitionCount + 2];
    for (int row = 0; row < rowCount; row++) {
      rowCounts[rowPartitions[row] + 2]++;
    }
    return rowCounts;
  }

  private static void distributeRows(
      int[] rowPartitions, int rowCount, int[] nextOffsets, int[] order) {
    for (int row = 0; row < rowCount; row++) {
      order[nextOffsets[rowPartitions[row] + 1]++] = row;
    }
  }
}
