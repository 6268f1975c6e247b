package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.spill.RowGrouper;
import io.sluice.plan.Distribution;
import io.sluice.runtime.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/**
 * Collects rows for each consumer partition, and sends all partitions of a target together. One
 * thread uses it at a time.
 */
final class PartitionBuffers {
  /** Scratch space belongs to the thread, so that a parked stage holds none. */
  private static final ThreadLocal<Scratch> SCRATCH =
      ThreadLocal.withInitial(
          () -> new Scratch(new long[Batch.MAX_ROW_COUNT], new RowGrouper(0), new ListSplitter()));

  /** Each consumer would clear an array of more codes than it gains by not hashing. */
  private static final int MAX_KEPT_CODE_COUNT = 1 << 22;

  private record Scratch(long[] hashes, RowGrouper grouper, ListSplitter splitter) {}

  private final ExchangeDefinition definition;
  private final ExchangeTargets targets;
  private final MemoryAccount memory;
  private final int targetCount;
  private final @Nullable PartitionBuilder[] builders;

  /** For each column, the dictionary whose codes the builders hold, or null. */
  private final @Nullable Dictionary[] dictionaries;

  private boolean hasSeenRows;

  /** Whether every batch so far had {@link Batch#hasUniqueKeys}. */
  private boolean hasUniqueKeys = true;

  private int nextPartition;

  PartitionBuffers(ExchangeDefinition definition, ExchangeTargets targets, MemoryAccount memory) {
    this.definition = definition;
    this.targets = targets;
    this.memory = memory;
    this.targetCount = targets.getTargetCount();
    this.builders = new PartitionBuilder[targets.getPartitionCount()];

    this.dictionaries = new Dictionary[definition.types().size()];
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
    hasUniqueKeys &= batch.hasUniqueKeys();
    Batch rows = batch;
    if (builders.length > 1
        && definition.distinctValues() instanceof Distribution.DistinctValues layout) {
      for (int listIndex : layout.lists().keySet()) {
        SCRATCH
            .get()
            .splitter()
            .splitLists(batch, layout, listIndex, builders.length, this::prepareListBuilder);
        flushFullTargets(bufferBytes);
      }
      rows = ListSplitter.removeLists(batch, layout);
    }
    if (definition.keyIndexes().length == 0) {
      prepareBuilder(nextPartition, rows.getRowCount()).appendBatch(rows);
      nextPartition = (nextPartition + 1) % builders.length;
    } else {
      updateDictionaries(batch);
      scatterRows(batch);
    }
    flushFullTargets(bufferBytes);
  }

  private void flushFullTargets(int bufferBytes) {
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

  /**
   * Within one node, a column keeps the codes of its first dictionary until a batch has another
   * encoding. Queued rows thus retain at most one dictionary for each column and producer.
   */
  private void updateDictionaries(Batch batch) {
    for (int index = 0; index < dictionaries.length; index++) {
      Dictionary dictionary =
          batch.getColumn(index) instanceof DictionaryVector codes
                  && codes.getDictionary().getEntryCount() <= MAX_KEPT_CODE_COUNT
              ? codes.getDictionary()
              : null;
      if (!hasSeenRows && targets.sender() == null) {
        dictionaries[index] = dictionary;
      } else if (dictionaries[index] != null && dictionaries[index] != dictionary) {
        flushTarget(0, ExchangeTargets.Flush.HANDOVER);
        dictionaries[index] = null;
      }
    }
    hasSeenRows = true;
  }

  private void scatterRows(Batch batch) {
    int rowCount = batch.getRowCount();
    if (builders.length == 1) {
      prepareBuilder(0, rowCount).appendRows(batch, VectorRows.getIdentity(), 0, rowCount);
      return;
    }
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

  /** Rows with a part of one list have a NULL in every other column, so they are reserved first. */
  private PartitionBuilder prepareListBuilder(int partition, int rowCount) {
    memory.reserve((long) Long.BYTES * rowCount * dictionaries.length);
    return prepareBuilder(partition, rowCount);
  }

  /**
   * Returns the builder of {@code partition} with room for {@code rowCount} more rows in a batch.
   */
  private PartitionBuilder prepareBuilder(int partition, int rowCount) {
    PartitionBuilder builder = builders[partition];
    if (builder == null) {
      memory.reserve((long) Batch.VECTOR_OVERHEAD_BYTES * dictionaries.length);
      builder = new PartitionBuilder(definition.types(), dictionaries);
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
    long overheadBytes = 0;
    for (int partition = target; partition < builders.length; partition += targetCount) {
      PartitionBuilder builder = builders[partition];
      if (builder != null) {
        usedBytes += builder.getUsedBytes();
        retainedBytes += builder.viewBatch().getRetainedBytes();
        overheadBytes += (long) Batch.VECTOR_OVERHEAD_BYTES * dictionaries.length;
      }
    }
    // Capacity far beyond the share remains after skewed or large batches, and is given up.
    boolean oversized = retainedBytes - overheadBytes > 4 * flushBytes;
    if (usedBytes < flushBytes && !oversized) {
      return retainedBytes;
    }
    flushTarget(target, oversized ? ExchangeTargets.Flush.HANDOVER : ExchangeTargets.Flush.PARTIAL);
    return oversized ? 0 : retainedBytes;
  }

  private void flushTarget(int target, ExchangeTargets.Flush flush) {
    @Nullable Batch[] batches = new Batch[Math.ceilDiv(builders.length - target, targetCount)];
    for (int queueIndex = 0; queueIndex < batches.length; queueIndex++) {
      PartitionBuilder builder = builders[queueIndex * targetCount + target];
      if (builder != null && builder.getRowCount() > 0) {
        Batch batch = builder.viewBatch();
        batch.setUniqueKeys(hasUniqueKeys);
        batches[queueIndex] = batch;
      }
    }
    targets.sendBatches(target, batches, flush);
    for (int partition = target; partition < builders.length; partition += targetCount) {
      PartitionBuilder builder = builders[partition];
      if (flush != ExchangeTargets.Flush.PARTIAL) {
        builders[partition] = null;
      } else if (builder != null) {
        builder.clear();
      }
    }
  }
}
