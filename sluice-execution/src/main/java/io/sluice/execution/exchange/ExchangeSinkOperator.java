package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.runtime.scheduler.WaitReason;

/**
 * Passes an instance's rows to its stage's output. It requests input only while every consumer has
 * room, and finishes early once no consumer needs rows.
 */
final class ExchangeSinkOperator implements Operator {
  private enum State {
    ACCEPTING,
    FLUSHING,
    AWAITING_DELIVERY,
    FINISHED
  }

  private final OperatorContext context;
  private final ExchangeOutput output;

  private State state = State.ACCEPTING;

  ExchangeSinkOperator(OperatorContext context, ExchangeOutput output) {
    this.context = context;
    this.output = output;
  }

  @Override
  public OperatorStatus advance() {
    ExchangeTargets targets = output.getTargets();
    if (state == State.FINISHED || targets.isClosed()) {
      return OperatorStatus.FINISHED;
    }

    if (state == State.AWAITING_DELIVERY) {
      return targets.isDelivered(context.getWaker())
          ? OperatorStatus.FINISHED
          : context.blockOn(WaitReason.EXCHANGE_ACKNOWLEDGEMENT);
    }
    if (!targets.isWritable(context.getWaker())) {
      return context.blockOn(WaitReason.EXCHANGE_CREDIT);
    }
    if (state == State.ACCEPTING) {
      return output.trySendRows() ? OperatorStatus.IN_PROGRESS : OperatorStatus.NEEDS_INPUT;
    }
    if (output.sendRemainingRows()) {
      state = State.AWAITING_DELIVERY;
    }
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public void addInput(Batch input) {
    output.appendBatch(input);
  }

  @Override
  public void finishInput() {

    state = output.finishSink() ? State.FLUSHING : State.FINISHED;
  }

  @Override
  public void close() {

    output.closeSink();
  }
}
