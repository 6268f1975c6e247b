package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.rows.RowStore;
import io.sluice.execution.spill.PartitionedSpiller;
import io.sluice.execution.spill.SpillContext;
import io.sluice.runtime.scheduler.Waker;
import java.util.Arrays;
import java.util.List;

/**
 * Spills the rows of one side of a join into partitions by their keys. Thread-safe until it is
 * read.
 */
final class RowPartitioner {
  private final int columnCount;
  private final int[] keyIndexes;
  private final PartitionedSpiller spiller;
  private long[] hashes = {};

  RowPartitioner(
      List<DataType> types, int[] keyIndexes, int level, QueryContext query, Waker waker) {
    this.columnCount = types.size();
    this.keyIndexes = keyIndexes;
    this.spiller =
        new PartitionedSpiller(
            query.getService(SpillContext.class),
            types,
            level,
            PartitionedSpiller.MIN_BUFFER_BYTES,
            waker);
  }

  PartitionedSpiller getSpiller() {
    return spiller;
  }

  synchronized boolean isWritable() {
    return spiller.isWritable();
  }

  synchronized void flushBuffers() {
    spiller.flushBuffers();
  }

  synchronized void appendBatch(Batch batch) {
    if (hashes.length < batch.getRowCount()) {
      hashes = new long[batch.getRowCount()];
    }
    VectorHasher.hashRows(batch, keyIndexes, hashes);
    spiller.appendBatch(batch, hashes);
  }

  /**
   * Appends one batch of the rows of {@code table} from {@code startRow}, and returns its size. If
   * the partitions have one more column than the table, it receives the rows' numbers.
   */
  int appendStoredRows(JoinTable table, int startRow) {
    RowStore store = table.getRows();
    int[] rows = new int[Math.min(table.getRowCount() - startRow, Batch.MAX_ROW_COUNT)];
    Arrays.setAll(rows, index -> startRow + index);
    Batch batch = store.createOutputBatch();
    store.gatherRows(rows, store.countBatchRows(rows, rows.length), batch);
    ColumnVector[] columns = new ColumnVector[columnCount];
    Arrays.setAll(
        columns,
        index ->
            index < batch.getColumnCount()
                ? batch.getColumn(index)
                : new Int64Vector(
                    Arrays.stream(rows, 0, batch.getRowCount()).asLongStream().toArray()));
    appendBatch(new Batch(batch.getRowCount(), columns));
    return batch.getRowCount();
  }
}
