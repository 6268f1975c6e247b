package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.sort.BatchMerger;
import io.sluice.execution.sort.SortOrder;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs from inboxes and, optionally, one more from its own input.
 *
 * <p>The merger asks for the first batch of run 0 before any other, so an instance consumes its own
 * exchange inputs before it waits for the runs of its sibling instances.
 */
final class RunMergeOperator implements Operator {
  private final OperatorContext context;
  private final SortOrder order;
  private final List<Inbox> inboxes;
  private final MemoryAccount memory;

  /** 1 if run 0 is this operator's input, else 0. */
  private final int firstInboxRun;

  /** The size of the batch that the merger holds of each run. */
  private final long[] batchBytes;

  private @Nullable BatchMerger merger;
  private long heldBytes;

  RunMergeOperator(
      OperatorContext context, SortOrder order, boolean hasInput, List<Inbox> inboxes) {
    this.context = context;
    this.order = order;
    this.inboxes = inboxes;
    this.memory = context.createMemoryAccount();
    this.firstInboxRun = hasInput ? 1 : 0;
    this.batchBytes = new long[inboxes.size()];
  }

  @Override
  public OperatorStatus advance() {
    BatchMerger runs = getMerger();
    OperatorStatus status = runs.advance();
    if (status == OperatorStatus.HAS_OUTPUT) {
      memory.resizeReservation(heldBytes + runs.getRetainedBytes());
    }
    if (status != OperatorStatus.NEEDS_INPUT || runs.getRequestedInput() < firstInboxRun) {
      return status;
    }
    int inboxIndex = runs.getRequestedInput() - firstInboxRun;
    Inbox inbox = inboxes.get(inboxIndex);
    Batch batch = inbox.pollBatch(0, context.getWaker());
    if (batch != null) {
      heldBytes += batch.getRetainedBytes() - batchBytes[inboxIndex];
      batchBytes[inboxIndex] = batch.getRetainedBytes();
      memory.resizeReservation(heldBytes + runs.getRetainedBytes());
      runs.addInput(batch);
    } else if (inbox.isFinished(0)) {
      runs.finishInput();
    } else {
      return context.blockOn(WaitReason.EXCHANGE_DATA);
    }
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public void addInput(Batch input) {
    getMerger().addInput(input);
  }

  @Override
  public void finishInput() {
    getMerger().finishInput();
  }

  @Override
  public Batch getOutput() {
    return getMerger().getOutput();
  }

  @Override
  public void close() {
    memory.releaseAll();
    inboxes.forEach(inbox -> inbox.closeReader(0));
  }

  private BatchMerger getMerger() {
    if (merger == null) {
      merger = new BatchMerger(order, firstInboxRun + inboxes.size());
    }
    return merger;
  }
}
