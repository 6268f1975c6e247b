package io.sluice.execution.spill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.DataType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.TemporaryStorage.TemporaryFile;
import io.sluice.runtime.memory.HeapRegions;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A temporary file of interleaved {@link SpillRun}s. Thread-safe.
 *
 * <p>Appended blocks wait in a queue, reserved from the query's memory, which at most one I/O
 * operation drains at a time. The writer bounds that queue by waiting while {@link #isWritable} is
 * false. After a failed write, every later call throws that failure.
 */
public final class SpillFile implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpillFile.class);
  private static final long MAX_PENDING_BYTES = 256 << 10;

  /** A {@link SpillBlock} and its entry in the list of a run. */
  private static final int INDEX_BYTES_PER_BLOCK = 40;

  private static final String CHECKSUM_ERROR_PREFIX = "spill block at position=";
  private static final String READ_ERROR_PREFIX = "could not read a spill file: ";
  private static final String WRITE_ERROR_PREFIX = "could not write to a spill file: ";

  private final SpillContext context;
  private final Waker writerWaker;
  private final BlockCompressor compressor = new BlockCompressor();

  @GuardedBy("this")
  private final MemoryAccount pendingMemory;

  @GuardedBy("this")
  private final MemoryAccount indexMemory;

  @GuardedBy("this")
  private final ArrayDeque<byte[]> pendingBlocks = new ArrayDeque<>();

  @GuardedBy("this")
  private final Set<Waker> waiters = new LinkedHashSet<>();

  @GuardedBy("this")
  private long appendedBytes;

  @GuardedBy("this")
  private long writtenBytes;

  @GuardedBy("this")
  private boolean writing;

  @GuardedBy("this")
  private boolean closed;

  @GuardedBy("this")
  private @Nullable QueryException failure;

  private volatile @Nullable TemporaryFile file;

  SpillFile(SpillContext context, Waker writerWaker) {
    this.context = context;
    this.writerWaker = writerWaker;
    this.pendingMemory = context.createAccount();
    this.indexMemory = context.createAccount();
  }

  /** Creates an empty run of batches with columns of {@code types}. */
  public SpillRun createRun(List<DataType> types) {
    return new SpillRun(this, types);
  }

  /** Returns whether to append more. If not, the caller waits with {@link WaitReason#SPILL}. */
  public synchronized boolean isWritable() {
    return awaitPosition(appendedBytes - MAX_PENDING_BYTES, writerWaker);
  }

  /** Deletes the file and all its runs. Idempotent. */
  @Override
  public void close() {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      indexMemory.releaseAll();
      waiters.clear();
      if (writing || appendedBytes == 0) {
        return;
      }
    }
    context.executeIo(this::deleteFile);
  }

  SpillContext getContext() {
    return context;
  }

  SpillBlock appendBatch(Batch batch) {
    byte[] encoded = new byte[BatchCodec.getEncodedBytes(batch)];
    BatchCodec.encodeBatch(batch, ByteBuffer.wrap(encoded));
    byte[] bytes = compressor.compressBlock(encoded);
    int byteCount = bytes.length;
    int checksum = SpillBlock.computeChecksum(bytes);
    SpillBlock block;
    synchronized (this) {
      checkUsable();
      indexMemory.reserve(INDEX_BYTES_PER_BLOCK);
      pendingMemory.reserve(HeapRegions.measureArray(byteCount));
      try {
        context.reserveSpace(byteCount, encoded.length);
      } catch (QueryException exception) {
        pendingMemory.release(HeapRegions.measureArray(byteCount));
        throw exception;
      }
      block = new SpillBlock(appendedBytes, byteCount, encoded.length, checksum);
      appendedBytes += byteCount;
      pendingBlocks.add(bytes);
      if (writing) {
        return block;
      }
      writing = true;
    }
    context.executeIo(this::writeBlocks);
    return block;
  }

  /**
   * Returns whether the bytes before {@code position} are written; if not, wakes {@code waker}
   * later.
   */
  synchronized boolean awaitPosition(long position, Waker waker) {
    checkUsable();
    if (writtenBytes < position) {
      waiters.add(waker);
    }
    return writtenBytes >= position;
  }

  /**
   * Returns whether {@code error} is that of a spill file. Only the SQLSTATE and the message of an
   * error reach other nodes, and errors of a table's files have the same SQLSTATEs.
   */
  public static boolean isSpillError(QueryException error) {
    return Stream.of(CHECKSUM_ERROR_PREFIX, READ_ERROR_PREFIX, WRITE_ERROR_PREFIX)
        .anyMatch(error.getMessage()::startsWith);
  }

  /** Reads and verifies a written block. Blocks the thread. */
  byte[] readBlock(SpillBlock block) {
    byte[] bytes = new byte[block.byteCount()];
    try {
      Objects.requireNonNull(file).readBytes(block.position(), bytes);
    } catch (IOException exception) {
      throw new QueryException(SqlState.IO_ERROR, READ_ERROR_PREFIX + exception, exception);
    }
    int checksum = SpillBlock.computeChecksum(bytes);
    if (checksum != block.checksum()) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          CHECKSUM_ERROR_PREFIX
              + "%d has checksum=%08x, expected_checksum=%08x"
                  .formatted(block.position(), checksum, block.checksum()));
    }
    return BlockCompressor.decompressBlock(bytes, block.encodedBytes());
  }

  @GuardedBy("this")
  private void checkUsable() {
    if (failure != null) {
      throw failure;
    }
    if (closed) {
      throw new IllegalStateException("Spill file is closed");
    }
  }

  /** Writes the blocks that are queued now, and submits itself again for any that follow. */
  private void writeBlocks() {
    List<byte[]> blocks;
    long startPosition;
    synchronized (this) {
      blocks = closed ? List.of() : List.copyOf(pendingBlocks);
      pendingBlocks.clear();
      startPosition = writtenBytes;
    }
    long position = startPosition;
    long heapBytes = 0;
    QueryException writeFailure = null;
    try {
      for (byte[] block : blocks) {
        openFile().writeBytes(position, block);
        position += block.length;
        heapBytes += HeapRegions.measureArray(block.length);
      }
    } catch (IOException exception) {
      writeFailure =
          new QueryException(
              classifyWriteFailure(exception), WRITE_ERROR_PREFIX + exception, exception);
    } catch (Throwable exception) {
      writeFailure = QueryException.wrapFailure(exception);
    }
    completeWrite(position - startPosition, heapBytes, writeFailure);
  }

  /** The JDK reports ENOSPC and EDQUOT only by their text. Other errors get a further attempt. */
  private static SqlState classifyWriteFailure(IOException failure) {
    String message = String.valueOf(failure.getMessage()).toLowerCase(Locale.ROOT);
    return message.contains("no space left on device") || message.contains("quota exceeded")
        ? SqlState.DISK_FULL
        : SqlState.IO_ERROR;
  }

  private void completeWrite(
      long byteCount, long heapBytes, @Nullable QueryException writeFailure) {
    List<Waker> wakers;
    Runnable nextOperation = null;
    synchronized (this) {
      writtenBytes += byteCount;
      pendingMemory.release(heapBytes);
      failure = writeFailure;
      if (closed || failure != null) {
        pendingBlocks.clear();
        pendingMemory.releaseAll();
      }
      writing = !pendingBlocks.isEmpty();
      if (writing) {
        nextOperation = this::writeBlocks;
      } else if (closed) {
        nextOperation = this::deleteFile;
      }
      wakers = List.copyOf(waiters);
      waiters.clear();
    }
    wakers.forEach(Waker::wake);
    if (nextOperation != null) {
      context.executeIo(nextOperation);
    }
  }

  private TemporaryFile openFile() throws IOException {
    TemporaryFile openFile = file;
    if (openFile == null) {
      openFile = context.getStorage().createFile();
      file = openFile;
    }
    return openFile;
  }

  private void deleteFile() {
    TemporaryFile openFile = file;
    try {
      if (openFile != null) {
        openFile.close();
      }
    } catch (IOException exception) {
      LOGGER.warn("Could not delete a spill file", exception);
    }
    synchronized (this) {
      context.releaseSpace(appendedBytes);
    }
  }
}
