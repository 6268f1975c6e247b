package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one queue of an inbox, and concatenates small flat batches that are available together. */
final class ExchangeSourceOperator implements Operator {
  /** A batch of this many rows amortizes the per-batch cost of the operators above. */
  private static final int TARGET_ROW_COUNT = Batch.MAX_ROW_COUNT / 8;

  private final OperatorContext context;
  private final Inbox inbox;
  private final int queueIndex;
  private final MemoryAccount memory;
  private @Nullable Batch output;

  /** A batch that was taken from the queue but did not fit into the output. */
  private @Nullable Batch nextBatch;

  ExchangeSourceOperator(OperatorContext context, Inbox inbox, int queueIndex) {
    this.context = context;
    this.inbox = inbox;
    this.queueIndex = queueIndex;
    this.memory = context.createMemoryAccount();
  }

  @Override
  public OperatorStatus advance() {
    if (output != null) {
      inbox.getRecycler().recycleBatch(output, inbox.getLimitBytes());
    }
    Batch batch = nextBatch != null ? nextBatch : inbox.pollBatch(queueIndex, context.getWaker());
    nextBatch = null;
    output = null;
    if (batch == null) {
      memory.releaseAll();
      return inbox.isFinished(queueIndex)
          ? OperatorStatus.FINISHED
          : context.blockOn(WaitReason.EXCHANGE_DATA);
    }
    output = batch.hasCodes() ? batch : concatenateBatches(batch);
    output.setUniqueKeys(batch.hasUniqueKeys());
    memory.resizeReservation(
        output.getRetainedBytes() + (nextBatch == null ? 0 : nextBatch.getRetainedBytes()));
    return OperatorStatus.HAS_OUTPUT;
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    memory.releaseAll();
    inbox.closeReader(queueIndex);
  }

  private Batch concatenateBatches(Batch first) {
    BatchBuilder builder = null;
    int rowCount = first.getRowCount();
    long byteCount = first.getRetainedBytes();
    while (rowCount < TARGET_ROW_COUNT && byteCount < Batch.TARGET_BYTE_COUNT) {
      Batch batch = inbox.pollBatch(queueIndex, context.getWaker());
      if (batch == null
          || batch.getRowCount() >= TARGET_ROW_COUNT
          || batch.hasCodes()
          || batch.hasUniqueKeys() != first.hasUniqueKeys()) {
        nextBatch = batch;
        break;
      }
      if (builder == null) {
        builder = new BatchBuilder(inbox.getTypes());
        builder.appendBatch(first);
      }
      builder.appendBatch(batch);
      rowCount += batch.getRowCount();
      byteCount += batch.getRetainedBytes();
    }
    return builder == null ? first : builder.viewBatch();
  }
}
