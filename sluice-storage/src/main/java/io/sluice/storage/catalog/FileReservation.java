package io.sluice.storage.catalog;

import io.netty.buffer.ByteBufUtil;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;
import io.sluice.storage.source.FileSchema;
import io.sluice.storage.source.ReadFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Reserves the memory that the catalog keeps for the files of one table. Each setter fails with
 * 53200 if there is too little. Thread-safe.
 */
final class FileReservation {
  /**
   * A file's listing, footer summary and descriptor, with a location of up to {@link
   * #SHORT_LOCATION_LENGTH}.
   */
  private static final int BYTES_PER_FILE = 704;

  private static final int SHORT_LOCATION_LENGTH = 128;

  /** The part of {@link #BYTES_PER_FILE} that holds the bounds of one column of a table format. */
  private static final int INCLUDED_VALUE_BYTES = 128;

  /** The listing, the descriptor and the messages to workers each have a copy of a location. */
  private static final int BYTES_PER_LOCATION_BYTE = 5;

  /** The size and the tenant and time bounds of each row group after a file's first. */
  private static final int BYTES_PER_ROW_GROUP = 96;

  private static final int DIRECTORY_STEP_BYTES = 16 << 10;
  private static final Duration SPILL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SPILL_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int BYTES_PER_DELETE = 160;
  private static final int BYTES_PER_BOUND = 96;
  private static final int BYTES_PER_SUMMARY = 512;

  /** The share of pinned memory that stays free for planning and queuing the queries. */
  static final int HEADROOM_DIVISOR = 32;

  private final String tableLocation;
  private final PinnedMemory memory;
  private final ReservationGroup group;

  /**
   * Held only during a listing, so it does not reduce the number of files that the catalog holds.
   */
  private final MemoryAccount directoryMemory;

  private final SchemaSet schemas = new SchemaSet();
  private long reservedBytes;
  private long fileCount;
  private long rowGroupCount;
  private long deleteCount;
  private long boundCount;
  private long summaryCount;
  private long metadataBytes;
  private long longLocationBytes;
  private long failureBytes;
  private long valueBytes;

  FileReservation(String tableLocation, MemoryPool pool, ReservationGroup group) {
    this.group = group;
    this.directoryMemory = pool.createQueryMemory().createAccount();
    this.tableLocation = tableLocation;
    this.memory = new PinnedMemory(pool);
  }

  /** Returns what a file at {@code location} takes beyond one at a short location. */
  static long estimateLongLocationBytes(String location) {
    return (long) BYTES_PER_LOCATION_BYTE
        * Math.max(0, ByteBufUtil.utf8Bytes(location) - SHORT_LOCATION_LENGTH);
  }

  synchronized void setFileCount(long count) {
    resizeMemory(count, deleteCount, boundCount, summaryCount);
  }

  /** The same, with the sum of {@link #estimateLongLocationBytes} for the files. */
  synchronized void setFileCount(long count, long locationBytes) {
    long previousBytes = longLocationBytes;
    longLocationBytes = locationBytes;
    try {
      setFileCount(count);
    } catch (QueryException refusal) {
      longLocationBytes = previousBytes;
      throw refusal;
    }
  }

  /** Sets the number of pairs of a data file and a delete file that applies to it. */
  synchronized void setDeleteCount(long count) {
    resizeMemory(fileCount, count, boundCount, summaryCount);
  }

  /** Sets the number of column bounds that are kept for files with a defect. */
  synchronized void setBoundCount(long count) {
    resizeMemory(fileCount, deleteCount, count, summaryCount);
  }

  /** Sets the number of column summaries in all manifests. */
  synchronized void setSummaryCount(long count) {
    resizeMemory(fileCount, deleteCount, boundCount, count);
  }

  /** Sets the size of a table format's parsed metadata. */
  synchronized void setMetadataBytes(long byteCount) {
    long previousBytes = metadataBytes;
    metadataBytes = byteCount;
    try {
      resizeMemory(fileCount, deleteCount, boundCount, summaryCount);
    } catch (QueryException refusal) {
      metadataBytes = previousBytes;
      throw refusal;
    }
  }

  /** Sets the size of the partition values and bounds that a table format states for its files. */
  synchronized void setValueBytes(long byteCount) {
    long previousBytes = valueBytes;
    valueBytes = byteCount;
    try {
      resizeMemory(fileCount, deleteCount, boundCount, summaryCount);
    } catch (QueryException refusal) {
      valueBytes = previousBytes;
      throw refusal;
    }
  }

  /**
   * Reserves the row groups of {@code file}, and its schema unless another file has it. After a
   * refusal, {@link #retainFooters} must precede the next setter.
   */
  synchronized void addFooter(TableFile.Parsed file) {
    schemas.addSchema(file.schema());
    rowGroupCount += file.summary().rowGroupRowCounts().length;
    resizeMemory(fileCount, deleteCount, boundCount, summaryCount);
  }

  /** Reserves {@code failure} in place of a footer, as {@link #addFooter} does. */
  synchronized void addFailure(ReadFailure failure) {
    failureBytes += failure.estimateRetainedBytes();
    resizeMemory(fileCount, deleteCount, boundCount, summaryCount);
  }

  /**
   * Forgets the footers and failures of all but {@code files}. The next setter releases their
   * memory.
   */
  synchronized void retainFooters(Stream<TableFile> files) {
    Set<FileSchema> retained = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<ReadFailure> failures = Collections.newSetFromMap(new IdentityHashMap<>());
    rowGroupCount = 0;
    failureBytes = 0;
    files.forEach(file -> {
      if (file instanceof TableFile.Parsed parsed) {
        retained.add(parsed.schema());
        rowGroupCount += parsed.summary().rowGroupRowCounts().length;
      } else if (file instanceof TableFile.Unreadable unreadable
          && failures.add(unreadable.failure())) {
        failureBytes += unreadable.failure().estimateRetainedBytes();
      }
    });
    schemas.retainSchemas(retained);
  }

  /**
   * Grows the memory of the running listing's directories to at least {@code totalBytes}. Up to the
   * limit of pinned memory, it makes queries spill, and blocks while they do.
   */
  synchronized void reserveDirectoryBytes(long totalBytes) {
    long missingBytes = totalBytes - directoryMemory.getReservedBytes();
    if (missingBytes > 0
        && !directoryMemory.tryReserve(missingBytes + DIRECTORY_STEP_BYTES)
        && (totalBytes > memory.getLimitBytes()
            || !awaitDirectoryBytes(missingBytes + DIRECTORY_STEP_BYTES))) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "no memory to list table \"%s\" at this --memory: its directories take over byte_count=%d"
              .formatted(tableLocation, totalBytes));
    }
  }

  private boolean awaitDirectoryBytes(long bytes) {
    long deadlineNanos = System.nanoTime() + SPILL_TIMEOUT.toNanos();
    do {
      try {
        directoryMemory.reserve(bytes);
        return true;
      } catch (QueryException _) {
        LockSupport.parkNanos(SPILL_POLL_INTERVAL.toNanos());
      }
    } while (System.nanoTime() - deadlineNanos < 0);
    return false;
  }

  synchronized void releaseDirectoryBytes() {
    directoryMemory.releaseAll();
  }

  ReservationGroup getGroup() {
    return group;
  }

  synchronized void releaseMemory() {
    retainFooters(Stream.empty());
    metadataBytes = 0;
    valueBytes = 0;
    longLocationBytes = 0;
    resizeMemory(0, 0, 0, 0);
  }

  private void resizeMemory(
      long newFileCount, long newDeleteCount, long newBoundCount, long newSummaryCount) {
    long columnBytes =
        newBoundCount * BYTES_PER_BOUND
            + newSummaryCount * BYTES_PER_SUMMARY
            + schemas.getByteCount()
            + Math.max(0, rowGroupCount - newFileCount) * BYTES_PER_ROW_GROUP
            + Math.max(0, valueBytes - newFileCount * INCLUDED_VALUE_BYTES)
            + metadataBytes;
    long totalBytes =
        newFileCount * BYTES_PER_FILE
            + longLocationBytes
            + failureBytes
            + newDeleteCount * BYTES_PER_DELETE
            + columnBytes;
    if (!memory.tryResize(totalBytes, memory.getLimitBytes() / HEADROOM_DIVISOR)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          ("no memory for table \"%s\" with file_count=%d, applied_delete_count=%d, column_metadata_bytes=%d, read_error_bytes=%d: at this --memory,"
                  + " the catalog holds at most %d files of all tables")
              .formatted(
                  tableLocation,
                  newFileCount,
                  newDeleteCount,
                  columnBytes,
                  failureBytes,
                  memory.getLimitBytes()
                      / (BYTES_PER_FILE + longLocationBytes / Math.max(1, newFileCount))));
    }
    group.recordGrowth(this, totalBytes - reservedBytes);
    reservedBytes = totalBytes;
    fileCount = newFileCount;
    deleteCount = newDeleteCount;
    boundCount = newBoundCount;
    summaryCount = newSummaryCount;
  }
}
