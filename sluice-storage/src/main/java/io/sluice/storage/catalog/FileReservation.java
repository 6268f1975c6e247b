package io.sluice.storage.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;

/**
 * Reserves the memory that the catalog keeps for the files of one table. Each setter fails with
 * 53200 if there is too little. Not thread-safe.
 */
final class FileReservation {
  /** A file's listing, footer summary and descriptor, with a path of 100 characters. */
  private static final int BYTES_PER_FILE = 704;

  private static final int BYTES_PER_DELETE = 160;
  private static final int BYTES_PER_BOUND = 96;

  private final String tableLocation;
  private final PinnedMemory memory;
  private long fileCount;
  private long deleteCount;
  private long boundCount;

  FileReservation(String tableLocation, MemoryPool pool) {
    this.tableLocation = tableLocation;
    this.memory = new PinnedMemory(pool);
  }

  void setFileCount(long count) {
    resizeMemory(count, deleteCount, boundCount);
  }

  /** Sets the number of pairs of a data file and a delete file that applies to it. */
  void setDeleteCount(long count) {
    resizeMemory(fileCount, count, boundCount);
  }

  /** Sets the number of column bounds that are kept for files with a defect. */
  void setBoundCount(long count) {
    resizeMemory(fileCount, deleteCount, count);
  }

  void releaseMemory() {
    resizeMemory(0, 0, 0);
  }

  private void resizeMemory(long newFileCount, long newDeleteCount, long newBoundCount) {
    if (!memory.tryResize(
        newFileCount * BYTES_PER_FILE
            + newDeleteCount * BYTES_PER_DELETE
            + newBoundCount * BYTES_PER_BOUND)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          ("no memory for table \"%s\" with file_count=%d, applied_delete_count=%d: at this --memory,"
                  + " the catalog holds at most %d files of all tables")
              .formatted(
                  tableLocation,
                  newFileCount,
                  newDeleteCount,
                  memory.getLimitBytes() / BYTES_PER_FILE));
    }
    fileCount = newFileCount;
    deleteCount = newDeleteCount;
    boundCount = newBoundCount;
  }
}
