package io.sluice.storage.catalog;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;

/**
 * Reserves what each tracked table takes without its files and columns. A table keeps that even
 * while its {@link FileReservation} is refused. Thread-safe.
 */
final class TableQuota {
  /** A table's tracker, readers and snapshot, or its last failure. */
  private static final int BYTES_PER_TABLE = 10 << 10;

  /** These belong to a node's fixed structures. */
  private static final int UNRESERVED_TABLE_COUNT = 64;

  /** Tables take at most this share of pinned memory, so that their files have the rest. */
  private static final int LIMIT_DIVISOR = 2;

  @GuardedBy("this")
  private final PinnedMemory memory;

  @GuardedBy("this")
  private long tableCount;

  TableQuota(MemoryPool pool) {
    this.memory = new PinnedMemory(pool);
  }

  synchronized boolean tryAddTable() {
    return trySetTableCount(tableCount + 1);
  }

  synchronized void removeTable() {
    trySetTableCount(tableCount - 1);
  }

  @GuardedBy("this")
  private boolean trySetTableCount(long count) {
    long bytes = Math.max(0, count - UNRESERVED_TABLE_COUNT) * BYTES_PER_TABLE;
    boolean fits =
        bytes <= memory.getLimitBytes() / LIMIT_DIVISOR
            && memory.tryResize(bytes, memory.getLimitBytes() / FileReservation.HEADROOM_DIVISOR);
    if (fits) {
      tableCount = count;
    }
    return fits;
  }
}
