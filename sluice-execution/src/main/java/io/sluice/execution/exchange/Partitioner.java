package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.VectorHasher;
import io.sluice.plan.Distribution;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the encoding and the consumer partition of rows, and appends them to a {@link
 * PartitionBuffer}. One thread uses it at a time.
 */
final class Partitioner {
  /** Scratch space belongs to the thread, so that a parked stage holds none. */
  private static final ThreadLocal<Scratch> SCRATCH =
      ThreadLocal.withInitial(() -> new Scratch(new long[Batch.MAX_ROW_COUNT], new ListSplitter()));

  /** Each consumer would clear an array of more codes than it gains by not hashing. */
  private static final int MAX_KEPT_CODE_COUNT = 1 << 22;

  private record Scratch(long[] hashes, ListSplitter splitter) {}

  private final ExchangeDefinition definition;
  private final ExchangeTargets targets;
  private final HashShares shares;
  private final int partitionCount;
  private final @Nullable StringEncoder encoder;

  /** For each column of a hash exchange within one node, the dictionary that is kept, or null. */
  private final @Nullable Dictionary[] keptDictionaries;

  private boolean mayKeepDictionaries;
  private int nextPartition;

  Partitioner(
      ExchangeDefinition definition, ExchangeTargets targets, @Nullable StringEncoder encoder) {
    this.definition = definition;
    this.targets = targets;
    this.shares = targets.getHashShares();
    this.partitionCount = targets.getPartitionCount();
    this.encoder = encoder;
    this.keptDictionaries = new Dictionary[definition.types().size()];
    this.mayKeepDictionaries = targets.getSender() == null && definition.keyIndexes().length > 0;
    this.nextPartition = Math.max(0, targets.getOwnIndex()) % partitionCount;
  }

  /**
   * Returns the rows of {@code batch} for {@link #appendBatch}. Within one node, a column keeps the
   * codes of its first dictionary until a batch has another encoding. Queued rows thus retain at
   * most one dictionary for each column and producer.
   */
  Batch encodeBatch(Batch batch) {
    for (int index = 0; index < keptDictionaries.length; index++) {
      keptDictionaries[index] =
          batch.getColumn(index) instanceof DictionaryVector codes
                  && codes.getDictionary().getEntryCount() <= MAX_KEPT_CODE_COUNT
                  && (mayKeepDictionaries
                      || codes.getDictionary().sharesCodes(keptDictionaries[index]))
              ? codes.getDictionary()
              : null;
    }
    mayKeepDictionaries = false;
    return encoder == null ? batch : encoder.encodeBatch(batch);
  }

  /** Appends the result of {@link #encodeBatch} to {@code buffer}, which accepts it. */
  void appendBatch(Batch batch, PartitionBuffer buffer) {
    Batch rows = batch;
    if (partitionCount > 1
        && definition.distinctValues() instanceof Distribution.DistinctValues layout) {
      for (int listIndex : layout.lists().keySet()) {
        SCRATCH
            .get()
            .splitter()
            .splitLists(batch, layout, listIndex, partitionCount, shares, buffer);
      }
      rows = ListSplitter.removeLists(batch, layout);
    }
    int startRow = buffer.getRowCount();
    int[] partitions = buffer.appendBatch(rows, index -> keepsCodes(index, batch.getColumn(index)));
    if (partitionCount > 1) {
      assignPartitions(rows, partitions, startRow);
    }
    buffer.updateReservation();
  }

  void close() {
    if (encoder != null) {
      encoder.close();
    }
  }

  private boolean keepsCodes(int index, ColumnVector column) {
    return encoder == null ? keptDictionaries[index] != null : encoder.isEncoded(index, column);
  }

  private void assignPartitions(Batch batch, int[] partitions, int startRow) {
    int rowCount = batch.getRowCount();
    if (targets.getGatheringPartition() >= 0) {
      Arrays.fill(partitions, startRow, startRow + rowCount, targets.getGatheringPartition());
      return;
    }
    if (definition.keyIndexes().length == 0) {
      Arrays.fill(partitions, startRow, startRow + rowCount, nextPartition);
      nextPartition = (nextPartition + 1) % partitionCount;
      return;
    }
    long[] hashes = SCRATCH.get().hashes();
    VectorHasher.hashRows(batch, definition.keyIndexes(), hashes);
    for (int row = 0; row < rowCount; row++) {
      partitions[startRow + row] = shares.choosePartition(hashes[row], partitionCount);
    }
  }
}
