package io.sluice.execution.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The vectors of batches that the readers of an inbox have consumed. Later rows are written to
 * them, because new arrays would have to be cleared and are in no CPU cache. Thread-safe.
 */
final class BatchRecycler {
  /** Fewer rows do not pay for the lock. Such batches are also usual when memory is short. */
  private static final int MIN_ROW_COUNT = 128;

  private final int columnCount;

  @GuardedBy("this")
  private final MemoryAccount memory;

  @GuardedBy("this")
  private final ArrayDeque<Batch> batches = new ArrayDeque<>(0);

  @GuardedBy("this")
  private boolean isClosed;

  BatchRecycler(int columnCount, MemoryAccount memory) {
    this.columnCount = columnCount;
    this.memory = memory;
  }

  /** Takes over {@code batch}, which nobody reads any more, unless {@code limitBytes} are held. */
  void recycleBatch(Batch batch, int limitBytes) {
    if (batch.getRowCount() < MIN_ROW_COUNT) {
      return;
    }
    synchronized (this) {
      if (!isClosed
          && memory.getReservedBytes() + batch.getRetainedBytes() <= limitBytes
          && memory.tryReserve(batch.getRetainedBytes())) {
        batches.push(batch);
      }
    }
  }

  /** Returns a vector to overwrite for each column, or nulls if there are none. */
  @Nullable ColumnVector[] acquireColumns() {
    @Nullable ColumnVector[] columns = new ColumnVector[columnCount];
    Batch batch = pollBatch();
    if (batch != null) {
      Arrays.setAll(columns, batch::getColumn);
    }
    return columns;
  }

  synchronized void close() {
    isClosed = true;
    batches.clear();
    memory.releaseAll();
  }

  private synchronized @Nullable Batch pollBatch() {
    Batch batch = batches.poll();
    if (batch != null) {
      memory.release(batch.getRetainedBytes());
    }
    return batch;
  }
}
