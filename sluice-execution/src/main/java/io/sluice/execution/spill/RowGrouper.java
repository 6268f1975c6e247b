package io.sluice.execution.spill;

import io.sluice.columnar.Batch;
import java.util.Arrays;

/** Groups the rows of a batch by partition with a stable counting sort, in reusable buffers. */
public final class RowGrouper {
  private static final int[] EMPTY = {};

  private int partitionCount;
  private int[] partitions = EMPTY;
  private int[] rows = EMPTY;
  private int[] endOffsets = EMPTY;

  public RowGrouper(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  public void setPartitionCount(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /**
   * Returns the array into which the caller writes the partition of each of {@code rowCount} rows.
   */
  public int[] getPartitionBuffer(int rowCount) {
    if (partitions.length < rowCount) {
      partitions =
          new int[Math.max(rowCount, Math.min(2 * partitions.length, Batch.MAX_ROW_COUNT))];
      rows = new int[partitions.length];
    }
    return partitions;
  }

  /** Like {@link #getPartitionBuffer}, but keeps the partitions that the array already has. */
  public int[] extendPartitionBuffer(int rowCount) {
    if (partitions.length < rowCount) {
      partitions = Arrays.copyOf(partitions, Math.max(rowCount, 2 * partitions.length));
      rows = new int[partitions.length];
    }
    return partitions;
  }

  /** Returns the row indexes ordered by partition. */
  public int[] groupRows(int rowCount) {
    if (endOffsets.length < partitionCount) {
      endOffsets = new int[partitionCount];
    }
    int[] offsets = endOffsets;
    Arrays.fill(offsets, 0, partitionCount, 0);
    for (int row = 0; row < rowCount; row++) {
      offsets[partitions[row]]++;
    }
    int startOffset = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      int count = offsets[partition];
      offsets[partition] = startOffset;
      startOffset += count;
    }
    for (int row = 0; row < rowCount; row++) {
      rows[offsets[partitions[row]]++] = row;
    }
    return rows;
  }

  /** Returns where the rows of {@code partition} begin in the last result of {@link #groupRows}. */
  public int getOffset(int partition) {
    return partition == 0 ? 0 : endOffsets[partition - 1];
  }

  public int getCount(int partition) {
    return endOffsets[partition] - getOffset(partition);
  }

  public long getRetainedBytes() {
    return (long) Integer.BYTES * (partitions.length + rows.length + endOffsets.length);
  }

  public void releaseBuffers() {
    partitions = EMPTY;
    rows = EMPTY;
    endOffsets = EMPTY;
  }
}
