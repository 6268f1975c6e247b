package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.spill.RowGrouper;
import io.sluice.runtime.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/**
 * Collects rows for each consumer partition, and sends all partitions of a target together. One
 * thread uses it at a time.
 */
final class PartitionBuffers {
  /** Scratch space belongs to the thread, so that a parked stage holds none. */
  private static final ThreadLocal<Scratch> SCRATCH =
      ThreadLocal.withInitial(() -> new Scratch(new long[Batch.MAX_ROW_COUNT], new RowGrouper(0)));

  private record Scratch(long[] hashes, RowGrouper grouper) {}

  private final ExchangeDefinition definition;
  private final ExchangeTargets targets;
  private final MemoryAccount memory;
  private final int targetCount;
  private final @Nullable BatchBuilder[] builders;

  private int nextPartition;

  PartitionBuffers(ExchangeDefinition definition, ExchangeTargets targets, MemoryAccount memory) {
    this.definition = definition;
    this.targets = targets;
    this.memory = memory;
    this.targetCount = targets.getTargetCount();
    this.builders = new BatchBuilder[targets.getPartitionCount()];

    this.nextPartition = Math.max(0, targets.consumers().ownIndex()) % builders.length;
  }

  /**
   * Returns the partition of {@code hash}. The hash is mixed again, so that the rows of a partition
   * still differ in every bit that a hash table may use.
   */
  static int computePartition(long hash, int partitionCount) {
    return (int) Math.unsignedMultiplyHigh(hash * 0xD6E8FEB86659FD93L, partitionCount);
  }

  /**
   * Copies {@code batch}, and sends the targets whose rows fill their share of {@code bufferBytes}.
   */
  void appendBatch(Batch batch, int bufferBytes) {
    if (builders.length == 1 || definition.keyIndexes().length == 0) {
      prepareBuilder(nextPartition, batch.getRowCount()).appendBatch(batch);
      nextPartition = (nextPartition + 1) % builders.length;
    } else {
      scatterRows(batch);
    }
    int nodeCount = targets.consumers().nodes().size();
    long flushBytes = definition.eager() ? 0 : bufferBytes / nodeCount;
    long retainedBytes = 0;
    for (int target = 0; target < targetCount; target++) {
      retainedBytes += flushIfFull(target, flushBytes);
    }
    memory.resizeReservation(retainedBytes);
  }

  /** Sends all rows and releases the buffers. */
  void flushAll(ExchangeTargets.Flush flush) {
    memory.releaseAll();
    // Remote targets go first, so that their transfer overlaps the work of the local consumers.
    int firstTarget = targets.consumers().ownIndex() + 1;
    for (int step = 0; step < targetCount; step++) {
      flushTarget((firstTarget + step) % targetCount, flush);
    }
  }

  void close() {
    memory.releaseAll();
  }

  private void scatterRows(Batch batch) {
    int rowCount = batch.getRowCount();
    long[] hashes = SCRATCH.get().hashes();
    RowGrouper grouper = SCRATCH.get().grouper();
    grouper.setPartitionCount(builders.length);
    int[] partitions = grouper.getPartitionBuffer(rowCount);
    VectorHasher.hashRows(batch, definition.keyIndexes(), hashes);
    for (int row = 0; row < rowCount; row++) {
      partitions[row] = computePartition(hashes[row], builders.length);
    }
    int[] rows = grouper.groupRows(rowCount);
    for (int partition = 0; partition < builders.length; partition++) {
      int count = grouper.getCount(partition);
      if (count > 0) {
        prepareBuilder(partition, count)
            .appendRows(batch, rows, grouper.getOffset(partition), count);
      }
    }
  }

  /**
   * Returns the builder of {@code partition} with room for {@code rowCount} more rows in a batch.
   */
  private BatchBuilder prepareBuilder(int partition, int rowCount) {
    BatchBuilder builder = builders[partition];
    if (builder == null) {
      builder = new BatchBuilder(definition.types());
      builders[partition] = builder;
    } else if (builder.getRowCount() + rowCount > Batch.MAX_ROW_COUNT) {
      flushTarget(partition % targetCount, ExchangeTargets.Flush.PARTIAL);
    }
    return builder;
  }

  /**
   * Sends the target's rows if they reach {@code flushBytes}; returns the bytes that it retains.
   */
  private long flushIfFull(int target, long flushBytes) {
    long usedBytes = 0;
    long retainedBytes = 0;
    for (int partition = target; partition < builders.length; partition += targetCount) {
      BatchBuilder builder = builders[partition];
      if (builder != null) {
        usedBytes += builder.getUsedBytes();
        retainedBytes += builder.getRetainedBytes();
      }
    }
    // Capacity far beyond the share remains after skewed or large batches, and is given up.
    boolean oversized = retainedBytes > 4 * flushBytes;
    if (usedBytes < flushBytes && !oversized) {
      return retainedBytes;
    }
    flushTarget(target, oversized ? ExchangeTargets.Flush.HANDOVER : ExchangeTargets.Flush.PARTIAL);
    return oversized ? 0 : retainedBytes;
  }

  private void flushTarget(int target, ExchangeTargets.Flush flush) {
    @Nullable Batch[] batches = new Batch[Math.ceilDiv(builders.length - target, targetCount)];
    for (int queueIndex = 0; queueIndex < batches.length; queueIndex++) {
      BatchBuilder builder = builders[queueIndex * targetCount + target];
      if (builder != null && builder.getRowCount() > 0) {
        batches[queueIndex] = builder.viewBatch();
      }
    }
    targets.sendBatches(target, batches, flush);
    for (int partition = target; partition < builders.length; partition += targetCount) {
      BatchBuilder builder = builders[partition];
      if (flush != ExchangeTargets.Flush.PARTIAL) {
        builders[partition] = null;
      } else if (builder != null) {
        builder.clear();
      }
    }
  }
}
