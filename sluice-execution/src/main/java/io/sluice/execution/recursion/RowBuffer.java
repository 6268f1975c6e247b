package io.sluice.execution.recursion;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.DataType;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;

/** Copies of rows in full batches. They are reserved, and do not spill. */
final class RowBuffer {
  /** A batch of this size takes no further rows. */
  private static final int MAX_MERGED_BYTES = 256 << 10;

  private final MemoryAccount memory;
  private final List<Batch> fullBatches = new ArrayList<>();
  private final BatchBuilder lastBatch;
  private long fullBatchBytes;

  RowBuffer(List<DataType> types, MemoryAccount memory) {
    this.memory = memory;
    this.lastBatch = new BatchBuilder(types);
  }

  void appendBatch(Batch batch) {
    if (lastBatch.getRowCount() > 0
        && (lastBatch.getRowCount() + batch.getRowCount() > Batch.MAX_ROW_COUNT
            || lastBatch.getUsedBytes() > MAX_MERGED_BYTES)) {
      fullBatchBytes += lastBatch.getRetainedBytes();
      fullBatches.add(lastBatch.takeBatch());
    }
    lastBatch.appendBatch(batch);
    memory.resizeReservation(fullBatchBytes + lastBatch.getRetainedBytes());
  }

  /** Returns batches that are valid until the buffer changes. */
  List<Batch> listBatches() {
    List<Batch> batches = new ArrayList<>(fullBatches);
    if (lastBatch.getRowCount() > 0) {
      batches.add(lastBatch.viewBatch());
    }
    return batches;
  }

  void releaseRows() {
    fullBatches.clear();
    lastBatch.takeBatch();
    fullBatchBytes = 0;
    memory.releaseAll();
  }
}
