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
 * <p>Appended blocks collect in a buffer. Full buffers wait in a queue, reserved from the query's
 * memory, which at most one I/O operation drains at a time. The writer bounds that queue by waiting
 * while {@link #isWritable} is false. After a failed write, every later call throws that failure.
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

  /** The size of the reused buffers, or 0 if each block is written by itself, without delay. */
  private final int bufferBytes;

  private final BlockCompressor compressor = new BlockCompressor();

  @GuardedBy("this")
  private final MemoryAccount pendingMemory;

  @GuardedBy("this")
  private final MemoryAccount indexMemory;

  @GuardedBy("this")
  private final ArrayDeque<ByteBuffer> pendingBuffers = new ArrayDeque<>();

  /** Empty unless there is an {@link #openBuffer}. */
  @GuardedBy("this")
  private final ArrayDeque<ByteBuffer> freeBuffers = new ArrayDeque<>();

  @GuardedBy("this")
  private @Nullable ByteBuffer openBuffer;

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

  SpillFile(SpillContext context, Waker writerWaker, int bufferBytes) {
    this.bufferBytes = bufferBytes;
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
    return awaitPosition(
        appendedBytes - Math.max(MAX_PENDING_BYTES, 4L * bufferBytes), writerWaker);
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
      if (openBuffer != null) {
        freeBuffers.add(openBuffer);
        openBuffer = null;
      }
      releaseBuffers(freeBuffers);
      waiters.clear();
      releaseBuffers(pendingBuffers);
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
    ByteBuffer encoded = ScratchBuffer.ENCODED.getBuffer(BatchCodec.getEncodedBytes(batch));
    BatchCodec.encodeBatch(batch, encoded.duplicate());
    ByteBuffer bytes = compressor.compressBlock(encoded);
    int byteCount = bytes.limit();
    int checksum = SpillBlock.computeChecksum(bytes);
    SpillBlock block;
    synchronized (this) {
      checkUsable();
      indexMemory.reserve(INDEX_BYTES_PER_BLOCK);
      context.reserveSpace(byteCount, encoded.limit());
      try {
        bufferBlock(bytes);
      } catch (QueryException exception) {
        context.releaseSpace(byteCount);
        throw exception;
      }
      block = new SpillBlock(appendedBytes, byteCount, encoded.limit(), checksum);
      appendedBytes += byteCount;
    }
    startWrite();
    return block;
  }

  /** Writes the buffered blocks, which makes them readable, and frees the buffers. */
  void flushBuffers() {
    synchronized (this) {
      queueOpenBuffer();
      releaseBuffers(freeBuffers);
    }
    startWrite();
  }

  @GuardedBy("this")
  private void bufferBlock(ByteBuffer bytes) {
    int byteCount = bytes.limit();
    if (byteCount > bufferBytes) {
      pendingMemory.reserve(HeapRegions.measureArray(byteCount));
      queueOpenBuffer();
      releaseBuffers(freeBuffers);
      boolean ownsArray = byteCount > ScratchBuffer.CAPACITY_BYTES && byteCount == bytes.capacity();
      pendingBuffers.add(ownsArray ? bytes : ByteBuffer.allocate(byteCount).put(bytes).flip());
      return;
    }
    if (openBuffer == null || openBuffer.remaining() < byteCount) {
      if (freeBuffers.isEmpty()) {
        pendingMemory.reserve(HeapRegions.measureArray(bufferBytes));
        freeBuffers.add(ByteBuffer.allocate(bufferBytes));
      }
      queueOpenBuffer();
      openBuffer = freeBuffers.removeLast();
    }
    openBuffer.put(bytes);
  }

  @GuardedBy("this")
  private void queueOpenBuffer() {
    if (openBuffer != null) {
      pendingBuffers.add(openBuffer.flip());
      openBuffer = null;
    }
  }

  @GuardedBy("this")
  private void releaseBuffers(ArrayDeque<ByteBuffer> buffers) {
    while (!buffers.isEmpty()) {
      pendingMemory.release(HeapRegions.measureArray(buffers.remove().capacity()));
    }
  }

  private void startWrite() {
    synchronized (this) {
      if (writing || pendingBuffers.isEmpty()) {
        return;
      }
      writing = true;
    }
    context.executeIo(this::writeBuffers);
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

  /** Reads and verifies a written block into the rest of {@code target}. Blocks the thread. */
  void readBlock(SpillBlock block, ByteBuffer target) {
    boolean isCompressed = block.byteCount() < block.encodedBytes();
    ByteBuffer bytes =
        isCompressed ? ScratchBuffer.COMPRESSED.getBuffer(block.byteCount()) : target;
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
    if (isCompressed) {
      BlockCompressor.decompressBlock(bytes, target);
    }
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

  /** Writes the buffers that are queued now, and submits itself again for any that follow. */
  private void writeBuffers() {
    List<ByteBuffer> buffers;
    long position;
    synchronized (this) {
      buffers = List.copyOf(pendingBuffers);
      pendingBuffers.clear();
      position = writtenBytes;
    }
    QueryException writeFailure = null;
    try {
      for (ByteBuffer buffer : buffers) {
        openFile().writeBytes(position, buffer);
        position += buffer.limit();
      }
    } catch (IOException exception) {
      writeFailure =
          new QueryException(
              classifyWriteFailure(exception), WRITE_ERROR_PREFIX + exception, exception);
    } catch (Throwable exception) {
      writeFailure = QueryException.wrapFailure(exception);
    }
    completeWrite(position, buffers, writeFailure);
  }

  /** The JDK reports ENOSPC and EDQUOT only by their text. Other errors get a further attempt. */
  private static SqlState classifyWriteFailure(IOException failure) {
    String message = String.valueOf(failure.getMessage()).toLowerCase(Locale.ROOT);
    return message.contains("no space left on device") || message.contains("quota exceeded")
        ? SqlState.DISK_FULL
        : SqlState.IO_ERROR;
  }

  private void completeWrite(
      long endPosition, List<ByteBuffer> buffers, @Nullable QueryException writeFailure) {
    List<Waker> wakers;
    Runnable nextOperation = null;
    synchronized (this) {
      writtenBytes = endPosition;
      for (ByteBuffer buffer : buffers) {
        if (openBuffer != null && buffer.capacity() == bufferBytes) {
          freeBuffers.add(buffer.clear());
        } else {
          pendingMemory.release(HeapRegions.measureArray(buffer.capacity()));
        }
      }
      failure = failure == null ? writeFailure : failure;
      if (failure != null) {
        releaseBuffers(pendingBuffers);
      }
      writing = !pendingBuffers.isEmpty();
      if (writing) {
        nextOperation = this::writeBuffers;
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
