package io.sluice.execution.sort;

import io.sluice.columnar.Batch;
import io.sluice.execution.rows.ColumnEncoding;
import io.sluice.execution.rows.NullPadding;
import io.sluice.execution.rows.RowStore;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.QueryMemory;
import org.jspecify.annotations.Nullable;

/** Rows in memory that are first appended, and then read once in sorted order. */
final class SortBuffer {
  private final SortOrder order;
  private final long limit;
  private final MemoryAccount memory;
  private final StateArena arena;
  private final RowStore store;
  private final @Nullable NullPadding padding;
  private @Nullable Reader reader;
  private int readCount;

  private record Reader(RowSorter sorter, int[] rows, Batch output) {}

  /** Creates a buffer that returns only its first {@code limit} rows. */
  SortBuffer(SortOrder order, long limit, QueryMemory queryMemory) {
    this.order = order;
    this.limit = limit;
    this.memory = queryMemory.createAccount();
    this.arena = new StateArena(memory, queryMemory.getPool().getPagePool());
    // A top-N keeps few rows, which should not keep a large dictionary alive.
    ColumnEncoding encoding = new ColumnEncoding(limit == RowLimit.UNLIMITED, false);
    this.store = new RowStore(order.getTypes(), _ -> encoding, arena);
    this.padding =
        encoding.keepsCodes() ? new NullPadding(store, order.getTypes().size(), arena) : null;
  }

  MemoryAccount getMemory() {
    return memory;
  }

  void close() {
    arena.releaseAll();
    memory.releaseAll();
  }

  int getRowCount() {
    return store.getRowCount();
  }

  boolean mustSpill() {
    return arena.isExhausted() || store.getRowCount() >= RowStore.MAX_ROW_COUNT;
  }

  /** Appends {@code input}, or returns false after a step of {@link RowStore#prepareAppend}. */
  boolean tryAppendBatch(Batch input) {
    Batch batch = padding == null ? input : padding.encodeBatch(input);
    if (!store.prepareAppend(batch)) {
      return false;
    }
    // Reserved now, so that the rows in memory can always be sorted.
    arena.reserveBytes((long) RowSorter.BYTES_PER_ROW * batch.getRowCount());
    store.appendBatch(batch);
    return true;
  }

  /** Returns whether every row within the limit has been read. */
  boolean isDrained() {
    return readCount == getOutputRowCount();
  }

  /**
   * Does a bounded amount of work, and returns the next rows if they are in order by then.
   *
   * @param isOnlyRun at the first call, whether the rows will not be merged with any others
   */
  @Nullable Batch pollBatch(boolean isOnlyRun) {
    if (reader == null) {
      arena.reserveBytes((long) -RowSorter.BYTES_PER_ROW * store.getRowCount());
      reader =
          new Reader(
              new RowSorter(
                  isOnlyRun ? order.listPartitioningWords(store) : order.getWords(),
                  order.hasPartitions(),
                  store,
                  getOutputRowCount(),
                  arena),
              new int[Math.min(getOutputRowCount(), Batch.MAX_ROW_COUNT)],
              store.createOutputBatch());
    }
    int count = Math.min(getOutputRowCount() - readCount, Batch.MAX_ROW_COUNT);
    if (reader.sorter().getSortedCount() < readCount + count) {
      reader.sorter().sortStep();
      return null;
    }
    reader.sorter().getSortedRows().copyRange(readCount, count, reader.rows(), 0);
    count = store.countBatchRows(reader.rows(), count);
    long previousBytes = reader.output().getRetainedBytes();
    store.gatherRows(reader.rows(), count, reader.output());
    arena.reserveBytes(reader.output().getRetainedBytes() - previousBytes);
    readCount += count;
    return reader.output();
  }

  /** Leaves the last batch unchanged for its consumer, also after {@link #close}. */
  void detachOutput() {
    if (reader != null) {
      reader = new Reader(reader.sorter(), reader.rows(), store.createOutputBatch());
    }
  }

  private int getOutputRowCount() {
    return (int) Math.min(store.getRowCount(), limit);
  }
}
