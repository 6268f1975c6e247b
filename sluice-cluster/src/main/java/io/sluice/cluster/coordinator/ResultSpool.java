package io.sluice.cluster.coordinator;

import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.TemporaryStorage.TemporaryFile;
import io.sluice.runtime.io.Timer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A queue of result chunks in a temporary file, which lets an attempt finish before its client has
 * read its rows. Confined to the query's mailbox. At most one operation is awaited at a time, on an
 * I/O thread, and its callback runs in the mailbox unless the spool has been closed. One that has
 * not ended 15 s after its submission fails.
 */
final class ResultSpool {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultSpool.class);

  private record Entry(long position, int length, int rowCount, long rowChecksum, long crc) {}

  /** The timeout counts ticks, so that a pause of this process does not expire it. */
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int TIMEOUT_TICKS = 15;

  /** A read or a write, whose {@code task} returns the callback for the mailbox. */
  private final class Operation implements Runnable {
    private volatile @Nullable Supplier<Runnable> task;

    Operation(Supplier<Runnable> task) {
      this.task = task;
    }

    @Override
    public void run() {
      Runnable callback = task instanceof Supplier<Runnable> current ? current.get() : () -> {};
      mailbox.submitAction(() -> endOperation(this, callback));
    }
  }

  private record AwaitedOperation(Operation operation, Consumer<Throwable> failureHandler) {}

  private final SpoolSpace space;
  private final MailboxTimer tickTimer;
  private final Mailbox mailbox;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /** Created by the first write. */
  private volatile @Nullable TemporaryFile file;

  private long fileBytes;
  private @Nullable AwaitedOperation awaited;
  private int tickCount;

  /** The operations that have not ended, including those that have timed out. */
  private int submittedCount;

  private boolean hasWriteFailed;
  private boolean isClosed;

  ResultSpool(SpoolSpace space, Mailbox mailbox, Timer timer) {
    this.tickTimer = new MailboxTimer(timer, mailbox, this::handleTick);
    this.space = space;
    this.mailbox = mailbox;
  }

  /** Returns whether no chunk is in the file, or on its way to it or from it. */
  boolean isEmpty() {
    return entries.isEmpty() && awaited == null;
  }

  /**
   * Appends {@code chunk}, unless an operation is running or there is no space. {@code callback} is
   * told whether the write has succeeded. After a failure, nothing more is written.
   */
  void startWrite(ResultChunk chunk, Consumer<Boolean> callback) {
    long position = awaited != null || hasWriteFailed ? -1 : allocateRange(chunk.length());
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
    return awaited != null || entries.isEmpty() ? -1 : entries.getFirst().length();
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
    stopWaiting();
    deleteFileIfUnused();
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
      Callable<T> task, Consumer<T> receiver, Consumer<Throwable> failureHandler) {
    Operation operation =
        new Operation(() -> {
          try {
            T value = task.call();
            return () -> receiver.accept(value);
          } catch (Throwable failure) {
            return () -> failureHandler.accept(failure);
          }
        });
    awaited = new AwaitedOperation(operation, failureHandler);
    submittedCount++;
    tickCount = 0;
    tickTimer.startTimer(TICK_NANOS);
    space.getIoExecutor().execute(operation);
  }

  private void endOperation(Operation operation, Runnable callback) {
    submittedCount--;
    if (isClosed) {
      deleteFileIfUnused();
    } else if (awaited != null && awaited.operation() == operation) {
      stopWaiting();
      callback.run();
    }
  }

  private void handleTick() {
    if (++tickCount < TIMEOUT_TICKS) {
      tickTimer.startTimer(TICK_NANOS);
      return;
    }
    Consumer<Throwable> failureHandler = Objects.requireNonNull(awaited).failureHandler();
    stopWaiting();
    failureHandler.accept(
        new IOException(
            "the disk of the coordinator's state directory has not answered for elapsed_seconds="
                + TIMEOUT_TICKS));
  }

  /** An operation that has not begun releases its chunk, and never runs. */
  private void stopWaiting() {
    if (awaited != null) {
      awaited.operation().task = null;
    }
    awaited = null;
    tickTimer.cancelTimer();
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

  private void deleteFileIfUnused() {
    if (submittedCount > 0) {
      return;
    }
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
