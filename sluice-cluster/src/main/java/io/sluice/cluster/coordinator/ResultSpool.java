package io.sluice.cluster.coordinator;

import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.TemporaryStorage.TemporaryFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A queue of result chunks in a temporary file, which lets an attempt finish before its client has
 * read its rows. Confined to the query's mailbox. At most one operation runs at a time, on an I/O
 * thread, and its callback runs in the mailbox unless the spool has been closed.
 */
final class ResultSpool {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultSpool.class);

  private record Entry(long position, int length, int rowCount, long rowChecksum, long crc) {}

  private final SpoolSpace space;
  private final Mailbox mailbox;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /** Created by the first write. */
  private volatile @Nullable TemporaryFile file;

  private long fileBytes;
  private boolean isBusy;
  private boolean hasWriteFailed;
  private boolean isClosed;

  ResultSpool(SpoolSpace space, Mailbox mailbox) {
    this.space = space;
    this.mailbox = mailbox;
  }

  /** Returns whether no chunk is in the file, or on its way to it or from it. */
  boolean isEmpty() {
    return entries.isEmpty() && !isBusy;
  }

  /**
   * Appends {@code chunk}, unless an operation is running or there is no space. {@code callback} is
   * told whether the write has succeeded. After a failure, nothing more is written.
   */
  void startWrite(ResultChunk chunk, Consumer<Boolean> callback) {
    long position = isBusy || hasWriteFailed ? -1 : allocateRange(chunk.length());
    if (position < 0) {
      return;
    }
    runOperation(
        () -> writeChunk(position, chunk),
        entry -> {
          entries.add(entry);
          callback.accept(true);
        },
        failure -> {
          LOGGER.warn("Could not write a result to its spool file: {}", failure.toString());
          hasWriteFailed = true;
          callback.accept(false);
        });
  }

  /** Returns the length of the chunk that {@link #startRead} may read now, or -1 if it may not. */
  int getReadableLength() {
    return isBusy || entries.isEmpty() ? -1 : entries.getFirst().length();
  }

  /** Removes the oldest chunk, and passes it to {@code receiver} once it has verified. */
  void startRead(Consumer<ResultChunk> receiver, Consumer<QueryException> failureHandler) {
    Entry entry = entries.remove();
    runOperation(
        () -> readChunk(entry),
        receiver,
        failure ->
            failureHandler.accept(
                failure instanceof IOException
                    ? new QueryException(
                        SqlState.IO_ERROR, "could not read a spooled result: " + failure, failure)
                    : QueryException.wrapFailure(failure)));
  }

  /** Deletes the file, after a running operation has ended. */
  void closeSpool() {
    isClosed = true;
    if (!isBusy) {
      deleteFile();
    }
  }

  /**
   * Returns the position for the next {@code length} bytes, or -1 if there is none. Once the file
   * cannot grow, it is a ring that reuses what the client has read.
   */
  private long allocateRange(int length) {
    long head = entries.isEmpty() ? 0 : entries.getFirst().position();
    long tail = entries.isEmpty() ? 0 : entries.getLast().position() + entries.getLast().length();
    if (!entries.isEmpty() && tail <= head) {
      return tail + length <= head ? tail : -1;
    } else if (tail + length <= fileBytes
        || space.tryReserveBytes(fileBytes, tail + length - fileBytes)) {
      fileBytes = Math.max(fileBytes, tail + length);
      return tail;
    }
    return length <= head ? 0 : -1;
  }

  private <T> void runOperation(
      Callable<T> operation, Consumer<T> receiver, Consumer<Throwable> failureHandler) {
    isBusy = true;
    space
        .getIoExecutor()
        .execute(() -> {
          T value;
          try {
            value = operation.call();
          } catch (Throwable failure) {
            endOperation(() -> failureHandler.accept(failure));
            return;
          }
          endOperation(() -> receiver.accept(value));
        });
  }

  private void endOperation(Runnable callback) {
    mailbox.submitAction(() -> {
      isBusy = false;
      if (isClosed) {
        deleteFile();
      } else {
        callback.run();
      }
    });
  }

  private Entry writeChunk(long position, ResultChunk chunk) throws IOException {
    TemporaryFile openFile = file;
    if (openFile == null) {
      openFile = space.getStorage().createFile();
      file = openFile;
    }
    openFile.writeBytes(position, ByteBuffer.wrap(chunk.data(), 0, chunk.length()));
    return new Entry(
        position, chunk.length(), chunk.rowCount(), chunk.checksum(), computeCrc(chunk));
  }

  private ResultChunk readChunk(Entry entry) throws IOException {
    ResultChunk chunk =
        new ResultChunk(
            new byte[entry.length()], entry.length(), entry.rowCount(), entry.rowChecksum());
    Objects.requireNonNull(file).readBytes(entry.position(), ByteBuffer.wrap(chunk.data()));
    long crc = computeCrc(chunk);
    if (crc != entry.crc()) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          "spooled result at position=%d has checksum=%08x, expected_checksum=%08x"
              .formatted(entry.position(), crc, entry.crc()));
    }
    return chunk;
  }

  private void deleteFile() {
    long byteCount = fileBytes;
    space
        .getIoExecutor()
        .execute(() -> {
          try {
            if (file instanceof TemporaryFile openFile) {
              openFile.close();
            }
          } catch (IOException failure) {
            LOGGER.warn("Could not delete a spool file", failure);
          }
          space.releaseBytes(byteCount);
        });
  }

  private static long computeCrc(ResultChunk chunk) {
    CRC32C crc = new CRC32C();
    crc.update(chunk.data(), 0, chunk.length());
    return crc.getValue();
  }
}
