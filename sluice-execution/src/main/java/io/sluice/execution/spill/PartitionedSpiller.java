package io.sluice.execution.spill;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.DataType;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spills rows into the runs of one file by the hash of their key. One thread uses it at a time.
 * Each recursion level uses an independent function of the hash, which is also independent of
 * exchange partitions and hash table slots.
 */
public final class PartitionedSpiller implements AutoCloseable {
  /** The buffers of the fewest partitions with the smallest blocks. */
  public static final int MIN_BUFFER_BYTES = 256 << 10;

  private static final int MAX_BUFFER_BYTES = 2 << 20;
  private static final int MIN_BLOCK_BYTES = 16 << 10;
  private static final int MAX_PARTITION_COUNT = 64;
  private static final int BLOCKS_PER_WRITE = 4;
  private static final int MAX_KEPT_BLOCK_COUNT = 8;

  /** A partition's rows are written when they reach this size. */
  private final int blockBytes;

  private final SpillFile file;
  private final List<DataType> types;
  private final int level;
  private final MemoryAccount memory;
  private final SpillRun[] runs;
  private final @Nullable BatchBuilder[] builders;
  private final RowGrouper grouper;

  /** What each builder retained when it was last measured. */
  private final long[] builderBytes;

  /**
   * Creates a spiller with its own file.
   *
   * @param level 0 for an operator's input, and one more for each repartitioning of a partition
   * @param bufferBytes about how many bytes of rows to buffer, which determines the partition count
   * @param waker called when the spiller becomes writable again
   */
  public PartitionedSpiller(
      SpillContext context, List<DataType> types, int level, long bufferBytes, Waker waker) {
    int totalBytes =
        Integer.highestOneBit(Math.clamp(bufferBytes, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES));
    int partitionCount = Math.min(totalBytes / MIN_BLOCK_BYTES, MAX_PARTITION_COUNT);
    this.blockBytes = totalBytes / partitionCount;
    this.runs = new SpillRun[partitionCount];
    this.builders = new BatchBuilder[partitionCount];
    this.builderBytes = new long[partitionCount];
    this.grouper = new RowGrouper(partitionCount);
    this.file =
        new SpillFile(
            context, waker, totalBytes == MIN_BUFFER_BYTES ? 0 : BLOCKS_PER_WRITE * blockBytes);
    this.types = types;
    this.level = level;
    this.memory = context.createAccount();
    Arrays.setAll(runs, partition -> file.createRun(types));
  }

  /** Returns the partition of {@code hash} at recursion {@code level}. */
  public static int computePartition(long hash, int level, int partitionCount) {
    return (int) VectorHasher.hashLong(hash + level + 1) & (partitionCount - 1);
  }

  public int getPartitionCount() {
    return runs.length;
  }

  /** Returns whether to append more. If not, the caller waits with {@link WaitReason#SPILL}. */
  public boolean isWritable() {
    return file.isWritable();
  }

  /** Copies each row of {@code batch} to the partition of its entry in {@code hashes}. */
  public void appendBatch(Batch batch, long[] hashes) {
    int rowCount = batch.getRowCount();
    int[] partitions = grouper.getPartitionBuffer(rowCount);
    for (int row = 0; row < rowCount; row++) {
      partitions[row] = computePartition(hashes[row], level, runs.length);
    }
    int[] rows = grouper.groupRows(rowCount);
    long retainedBytes = grouper.getRetainedBytes();
    for (int partition = 0; partition < runs.length; partition++) {
      appendRows(partition, batch, rows, grouper.getOffset(partition), grouper.getCount(partition));
      retainedBytes += builderBytes[partition];
    }
    memory.resizeReservation(retainedBytes);
  }

  /**
   * Writes the buffered rows and frees the buffers. Required before reading; appends may follow.
   */
  public void flushBuffers() {
    for (int partition = 0; partition < runs.length; partition++) {
      BatchBuilder builder = builders[partition];
      if (builder != null) {
        runs[partition].appendBatch(builder.viewBatch());
        builders[partition] = null;
        builderBytes[partition] = 0;
      }
    }
    file.flushBuffers();
    grouper.releaseBuffers();
    memory.releaseAll();
  }

  /**
   * Returns the rows of {@code partition} up to the last {@link #flushBuffers}, in append order.
   */
  public SpillRun getRun(int partition) {
    return runs[partition];
  }

  /** Deletes all partitions. Idempotent. */
  @Override
  public void close() {
    Arrays.fill(builders, null);
    grouper.releaseBuffers();
    memory.releaseAll();
    file.close();
  }

  private void appendRows(int partition, Batch batch, int[] rows, int offset, int count) {
    if (count == 0) {
      return;
    }
    BatchBuilder builder = builders[partition];
    if (builder == null) {
      builder = new BatchBuilder(types);
      builders[partition] = builder;
    } else if (builder.getRowCount() + count > Batch.MAX_ROW_COUNT) {
      runs[partition].appendBatch(builder.viewBatch());
      builder.clear();
    }
    builder.appendRows(batch, rows, offset, count);
    builderBytes[partition] = builder.getRetainedBytes();
    if (builder.getUsedBytes() >= blockBytes) {
      runs[partition].appendBatch(builder.viewBatch());
      builder.clear();
      // Otherwise every partition would keep a buffer for the widest row.
      if (builderBytes[partition] > (long) MAX_KEPT_BLOCK_COUNT * blockBytes) {
        builders[partition] = null;
        builderBytes[partition] = 0;
      }
    }
  }
}
