package io.sluice.cluster.worker;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.result.ChunkEncoder;
import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import org.jspecify.annotations.Nullable;

/** The sink of the final stage. It encodes at most one chunk per call. */
final class ResultSinkOperator implements Operator {
  /** A chunk is one array, which is copied when it grows, is sent and is received. */
  private static final int POOL_BYTES_PER_CHUNK_BYTE = 10;

  private final OperatorContext context;
  private final ResultSender sender;
  private final MemoryAccount memory;
  private @Nullable ChunkEncoder encoder;
  private @Nullable Batch input;
  private int nextRow;
  private boolean isInputFinished;

  ResultSinkOperator(OperatorContext context) {
    this.context = context;
    this.sender = context.getQuery().getService(ResultSender.class);
    this.memory = context.createMemoryAccount();
  }

  @Override
  public OperatorStatus advance() {
    if (encoder != null && encoder.isChunkFull()) {
      if (!sender.hasCredit(context.getWaker())) {
        return context.blockOn(WaitReason.RESULT_CREDIT);
      }
      sender.sendChunk(takeChunk(encoder));
    }
    if (input != null) {
      encodeRows(input);
      return OperatorStatus.IN_PROGRESS;
    }
    if (!isInputFinished) {
      return OperatorStatus.NEEDS_INPUT;
    }
    sender.completeResult(encoder == null ? ResultChunk.EMPTY : takeChunk(encoder));
    return OperatorStatus.FINISHED;
  }

  @Override
  public boolean retainsDictionaries() {
    return false;
  }

  @Override
  public void addInput(Batch batch) {
    input = batch;
    nextRow = 0;
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
  }

  @Override
  public void close() {
    memory.releaseAll();
  }

  /** Releases the chunk's bytes, which the sender reserves next. */
  private ResultChunk takeChunk(ChunkEncoder source) {
    ResultChunk chunk = source.takeChunk();
    memory.resizeReservation(source.getRetainedBytes());
    return chunk;
  }

  private void reserveChunkBytes(int requiredBytes, int addedBytes) {
    checkChunkBytes(requiredBytes);
    memory.reserve(addedBytes);
  }

  private void checkChunkBytes(int requiredBytes) {
    long maxBytes = memory.getPoolCapacityBytes() / POOL_BYTES_PER_CHUNK_BYTE;
    if (requiredBytes > maxBytes) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a result row needs byte_count=%d or more, above the limit of %d, a tenth of the memory pool"
              .formatted(requiredBytes, maxBytes));
    }
  }

  private void encodeRows(Batch batch) {
    if (encoder == null) {
      encoder = sender.createEncoder();
      encoder.setGrowthListener(this::reserveChunkBytes);
    }
    nextRow = encoder.appendRows(batch, nextRow);
    checkChunkBytes(encoder.getChunkBytes());
    if (nextRow == batch.getRowCount()) {
      input = null;
    }
    memory.resizeReservation(encoder.getRetainedBytes());
  }
}
