package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorStatus;

/** The sink of the instance that merges its own sorted run with the other runs of its node. */
final class MergingSinkOperator implements Operator {
  private final Operator merge;
  private final Operator sink;

  MergingSinkOperator(Operator merge, Operator sink) {
    this.merge = merge;
    this.sink = sink;
  }

  @Override
  public OperatorStatus advance() {
    OperatorStatus sinkStatus = sink.advance();
    if (sinkStatus != OperatorStatus.NEEDS_INPUT) {
      return sinkStatus;
    }
    OperatorStatus mergeStatus = merge.advance();
    switch (mergeStatus) {
      case HAS_OUTPUT -> sink.addInput(merge.getOutput());
      case FINISHED -> sink.finishInput();
      case NEEDS_INPUT, IN_PROGRESS, BLOCKED -> {
        return mergeStatus;
      }
    }
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public void addInput(Batch input) {
    merge.addInput(input);
  }

  @Override
  public void finishInput() {
    merge.finishInput();
  }

  @Override
  public void close() {
    merge.close();
    sink.close();
  }
}
