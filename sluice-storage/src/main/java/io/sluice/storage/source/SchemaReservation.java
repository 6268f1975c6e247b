package io.sluice.storage.source;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;
import java.util.List;

/**
 * The memory of the distinct columns in files that are being opened. Only their footers tell how
 * many are distinct, so the caller covers a few schemas, and this reserves the rest. Thread-safe.
 */
final class SchemaReservation implements AutoCloseable {
  private static final int COVERED_SCHEMA_COUNT = 8;

  private final String tableLocation;
  private final long coveredBytes;
  private final PinnedMemory memory;
  private long byteCount;

  SchemaReservation(String tableLocation, List<RowGroupRange> ranges, MemoryPool pool) {
    this.tableLocation = tableLocation;
    this.coveredBytes = computeCoveredBytes(ranges);
    this.memory = new PinnedMemory(pool);
  }

  static long computeCoveredBytes(List<RowGroupRange> ranges) {
    return ranges.stream().limit(COVERED_SCHEMA_COUNT).mapToLong(RowGroupRange::schemaBytes).sum();
  }

  /** Fails with 53200 if the pool has no room. */
  synchronized void addBytes(long addedBytes) {
    byteCount += addedBytes;
    if (byteCount > coveredBytes && !memory.tryResize(byteCount - coveredBytes)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "no memory for schema_bytes=%d to open the files of table \"%s\""
              .formatted(byteCount, tableLocation));
    }
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  @Override
  public synchronized void close() {
    memory.tryResize(0);
  }
}
