package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one queue of an inbox, and concatenates small batches that are available together. */
final class ExchangeSourceOperator implements Operator {
  /** A batch of this many rows amortizes the per-batch cost of the operators above. */
  private static final int TARGET_ROW_COUNT = Batch.MAX_ROW_COUNT / 8;

  private final OperatorContext context;
  private final Inbox inbox;
  private final int queueIndex;
  private final MemoryAccount memory;

  /** Gives codes to the strings that have arrived flat, so that the consumer sees one encoding. */
  private final @Nullable StringEncoder encoder;

  /** The batch that {@link #output} was made from, which the inbox may reuse. */
  private @Nullable Batch received;

  private @Nullable Batch output;

  /** A batch that was taken from the queue but did not fit into the output. */
  private @Nullable Batch nextBatch;

  ExchangeSourceOperator(
      OperatorContext context, Inbox inbox, int queueIndex, @Nullable StringEncoder encoder) {
    this.encoder = encoder;
    this.context = context;
    this.inbox = inbox;
    this.queueIndex = queueIndex;
    this.memory = context.createMemoryAccount();
  }

  @Override
  public OperatorStatus advance() {
    if (received != null) {
      inbox.getRecycler().recycleBatch(received, inbox.getLimitBytes());
    }
    Batch batch = nextBatch != null ? nextBatch : inbox.pollBatch(queueIndex, context.getWaker());
    nextBatch = null;
    received = null;
    output = null;
    if (batch == null) {
      memory.releaseAll();
      return inbox.isFinished(queueIndex)
          ? OperatorStatus.FINISHED
          : context.blockOn(WaitReason.EXCHANGE_DATA);
    }
    received = concatenateBatches(batch);
    received.setUniqueKeys(batch.hasUniqueKeys());
    memory.resizeReservation(
        received.getRetainedBytes() + (nextBatch == null ? 0 : nextBatch.getRetainedBytes()));
    output = encoder == null ? received : encoder.encodeBatch(received);
    return OperatorStatus.HAS_OUTPUT;
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    memory.releaseAll();
    if (encoder != null) {
      encoder.close();
    }
    inbox.closeReader(queueIndex);
  }

  private Batch concatenateBatches(Batch first) {
    RowBuffer builder = null;
    int rowCount = first.getRowCount();
    long byteCount = first.getRetainedBytes();
    while (rowCount < TARGET_ROW_COUNT && byteCount < Batch.TARGET_BYTE_COUNT) {
      Batch batch = inbox.pollBatch(queueIndex, context.getWaker());
      if (batch == null
          || batch.getRowCount() >= TARGET_ROW_COUNT
          || !hasSameEncodings(first, batch)
          || batch.hasUniqueKeys() != first.hasUniqueKeys()) {
        nextBatch = batch;
        break;
      }
      if (builder == null) {
        builder = new RowBuffer(inbox.getTypes());
        builder.appendBatch(first, _ -> true);
      }
      builder.appendBatch(batch, _ -> true);
      rowCount += batch.getRowCount();
      byteCount += batch.getRetainedBytes();
    }
    return builder == null ? first : builder.viewBatch();
  }

  private static boolean hasSameEncodings(Batch first, Batch second) {
    for (int index = 0; index < first.getColumnCount(); index++) {
      Dictionary dictionary =
          second.getColumn(index) instanceof DictionaryVector codes ? codes.getDictionary() : null;
      if (first.getColumn(index) instanceof DictionaryVector codes
          ? !codes.getDictionary().sharesCodes(dictionary)
          : dictionary != null) {
        return false;
      }
    }
    return true;
  }
}
