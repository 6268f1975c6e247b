package io.sluice.execution.spill;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.execution.operator.Operator;
import io.sluice.runtime.io.IoFuture;
import io.sluice.runtime.memory.HeapRegions;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the batches of a {@link SpillRun} in order, one read ahead. One thread uses it at a time.
 * It reserves its buffers and the current batch from the query's memory.
 */
public final class SpillReader implements AutoCloseable {
  /** One I/O operation reads consecutive blocks of the run up to this size, and at least one. */
  static final int READ_BYTES = 128 << 10;

  private final SpillFile file;
  private final List<SpillBlock> blocks;
  private final List<DataType> types;
  private final Waker waker;
  private final MemoryAccount memory;

  /** The blocks of the last completed read, from the next one on. */
  private ByteBuffer loadedBlocks = ByteBuffer.allocate(0);

  /** The buffer of the pending or the next read. */
  private ByteBuffer readBuffer = loadedBlocks;

  private @Nullable IoFuture<ByteBuffer> pendingRead;
  private final @Nullable ColumnVector[] reusableColumns;
  private int requestedCount;
  private int returnedCount;
  private long currentBatchBytes;

  SpillReader(SpillFile file, List<SpillBlock> blocks, List<DataType> types, Waker waker) {
    this.file = file;
    this.blocks = blocks;
    this.types = types;
    this.waker = waker;
    this.reusableColumns = new ColumnVector[types.size()];
    this.memory = file.getContext().createAccount();
  }

  /**
   * Returns the next batch of flat vectors, which the caller may keep. Returns null if the run
   * {@link #isFinished} or a read is in progress; the caller then waits with {@link
   * WaitReason#SPILL}.
   */
  public @Nullable Batch pollBatch() {
    return decodeNextBatch(new ColumnVector[types.size()]);
  }

  /** Like {@link #pollBatch}, but the next call overwrites the batch. */
  public @Nullable Batch pollTransientBatch() {
    Batch batch = decodeNextBatch(reusableColumns);
    if (batch != null) {
      boolean isSmall = currentBatchBytes <= 2L * READ_BYTES;
      Arrays.setAll(reusableColumns, index -> isSmall ? batch.getColumn(index) : null);
    }
    return batch;
  }

  private @Nullable Batch decodeNextBatch(@Nullable ColumnVector[] reusable) {
    memory.release(currentBatchBytes);
    currentBatchBytes = 0;
    if (!loadedBlocks.hasRemaining()) {
      startRead();
      if (pendingRead == null || !pendingRead.isDone()) {
        return null;
      }
      readBuffer = loadedBlocks;
      loadedBlocks = pendingRead.getResult();
      pendingRead = null;
    }
    returnedCount++;
    startRead();
    Batch batch = BatchCodec.decodeBatch(loadedBlocks, types, reusable);
    if (!loadedBlocks.hasRemaining()
        && (requestedCount == blocks.size() || loadedBlocks.capacity() > READ_BYTES)) {
      memory.release(HeapRegions.measureArray(loadedBlocks.capacity()));
      loadedBlocks = ByteBuffer.allocate(0);
    }
    memory.reserve(batch.getRetainedBytes());
    currentBatchBytes = batch.getRetainedBytes();
    return batch;
  }

  /**
   * Answers NEEDS_INPUT of {@code operator} with the next batch or the end of the run. Returns
   * false if a read is in progress.
   */
  public boolean supplyInput(Operator operator) {
    Batch batch = pollTransientBatch();
    if (batch != null) {
      operator.addInput(batch);
    } else if (isFinished()) {
      close();
      operator.finishInput();
    }
    return batch != null || isFinished();
  }

  /** Returns whether every batch has been returned. */
  public boolean isFinished() {
    return returnedCount == blocks.size();
  }

  /** Releases the reader's memory. Idempotent. */
  @Override
  public void close() {
    loadedBlocks = ByteBuffer.allocate(0);
    readBuffer = loadedBlocks;
    Arrays.fill(reusableColumns, null);
    pendingRead = null;
    currentBatchBytes = 0;
    memory.releaseAll();
  }

  private void startRead() {
    if (pendingRead != null || requestedCount == blocks.size()) {
      return;
    }
    int endIndex = requestedCount;
    int byteCount = 0;
    do {
      byteCount += blocks.get(endIndex++).encodedBytes();
    } while (endIndex < blocks.size()
        && blocks.get(endIndex).encodedBytes() <= READ_BYTES - byteCount);
    SpillBlock lastBlock = blocks.get(endIndex - 1);
    if (file.awaitPosition(lastBlock.position() + lastBlock.byteCount(), waker)) {
      if (readBuffer.capacity() < byteCount) {
        int capacity = endIndex == blocks.size() ? byteCount : Math.max(byteCount, READ_BYTES);
        memory.reserve(
            HeapRegions.measureArray(capacity) - HeapRegions.measureArray(readBuffer.capacity()));
        readBuffer = ByteBuffer.allocate(capacity);
      }
      ByteBuffer target = readBuffer;
      List<SpillBlock> requestedBlocks = List.copyOf(blocks.subList(requestedCount, endIndex));
      requestedCount = endIndex;
      pendingRead = file.getContext().submitIo(() -> readBlocks(requestedBlocks, target), waker);
    }
  }

  private ByteBuffer readBlocks(List<SpillBlock> requestedBlocks, ByteBuffer target) {
    target.clear();
    for (SpillBlock block : requestedBlocks) {
      file.readBlock(block, target.limit(target.position() + block.encodedBytes()));
      target.position(target.limit());
    }
    return target.flip();
  }
}
