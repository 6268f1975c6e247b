package io.sluice.storage.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;

/** Reserves the memory that the catalog keeps for the files of one table. Not thread-safe. */
final class FileReservation {
  /** A file's listing, footer summary and part of a source set, with a path of 100 characters. */
  private static final int BYTES_PER_FILE = 512;

  private final String tableLocation;
  private final PinnedMemory memory;

  FileReservation(String tableLocation, MemoryPool pool) {
    this.tableLocation = tableLocation;
    this.memory = new PinnedMemory(pool);
  }

  /** Sets the number of files, or fails with 53200. */
  void setFileCount(int fileCount) {
    if (!memory.tryResize((long) fileCount * BYTES_PER_FILE)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          ("no memory for file %d of table \"%s\": at this --memory, the catalog holds at most %d"
                  + " files of all tables")
              .formatted(fileCount, tableLocation, memory.getLimitBytes() / BYTES_PER_FILE));
    }
  }
}
