package io.sluice.execution.spill;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.DataType;
import io.sluice.execution.operator.Operator;
import io.sluice.runtime.io.IoFuture;
import io.sluice.runtime.memory.HeapRegions;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the batches of a {@link SpillRun} in order, one read ahead. One thread uses it at a time.
 * It reserves its buffers and the current batch from the query's memory.
 */
public final class SpillReader implements AutoCloseable {
  /** One I/O operation reads consecutive blocks of the run until it has this many bytes. */
  static final int READ_BYTES = 96 << 10;

  private final SpillFile file;
  private final List<SpillBlock> blocks;
  private final List<DataType> types;
  private final Waker waker;
  private final MemoryAccount memory;
  private final ArrayDeque<byte[]> loadedBlocks = new ArrayDeque<>();
  private @Nullable IoFuture<List<byte[]>> pendingRead;
  private int requestedCount;
  private int returnedCount;
  private long currentBatchBytes;

  SpillReader(SpillFile file, List<SpillBlock> blocks, List<DataType> types, Waker waker) {
    this.file = file;
    this.blocks = blocks;
    this.types = types;
    this.waker = waker;
    this.memory = file.getContext().createAccount();
  }

  /**
   * Returns the next batch of flat vectors, which the caller may keep. Returns null if the run
   * {@link #isFinished} or a read is in progress; the caller then waits with {@link
   * WaitReason#SPILL}.
   */
  public @Nullable Batch pollBatch() {
    memory.release(currentBatchBytes);
    currentBatchBytes = 0;
    if (loadedBlocks.isEmpty()) {
      startRead();
      if (pendingRead == null || !pendingRead.isDone()) {
        return null;
      }
      loadedBlocks.addAll(pendingRead.getResult());
      pendingRead = null;
    }
    byte[] bytes = loadedBlocks.remove();
    currentBatchBytes = HeapRegions.measureArray(bytes.length);
    returnedCount++;
    startRead();
    Batch batch = BatchCodec.decodeBatch(ByteBuffer.wrap(bytes), types);
    // Packed integers grow when they are decoded.
    long addedBytes = Math.max(0, batch.getRetainedBytes() - currentBatchBytes);
    memory.reserve(addedBytes);
    currentBatchBytes += addedBytes;
    return batch;
  }

  /**
   * Answers NEEDS_INPUT of {@code operator} with the next batch or the end of the run. Returns
   * false if a read is in progress.
   */
  public boolean supplyInput(Operator operator) {
    Batch batch = pollBatch();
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
    loadedBlocks.clear();
    pendingRead = null;
    currentBatchBytes = 0;
    memory.releaseAll();
  }

  private void startRead() {
    if (pendingRead != null || requestedCount == blocks.size()) {
      return;
    }
    int endIndex = requestedCount;
    long byteCount = 0;
    while (endIndex < blocks.size() && byteCount < READ_BYTES) {
      byteCount += HeapRegions.measureArray(blocks.get(endIndex++).encodedBytes());
    }
    SpillBlock lastBlock = blocks.get(endIndex - 1);
    if (file.awaitPosition(lastBlock.position() + lastBlock.byteCount(), waker)) {
      memory.reserve(byteCount);
      List<SpillBlock> requestedBlocks = List.copyOf(blocks.subList(requestedCount, endIndex));
      requestedCount = endIndex;
      pendingRead = file.getContext().submitIo(() -> readBlocks(requestedBlocks), waker);
    }
  }

  private List<byte[]> readBlocks(List<SpillBlock> requestedBlocks) {
    List<byte[]> contents = new ArrayList<>(requestedBlocks.size());
    for (SpillBlock block : requestedBlocks) {
      contents.add(file.readBlock(block));
    }
    return contents;
  }
}
