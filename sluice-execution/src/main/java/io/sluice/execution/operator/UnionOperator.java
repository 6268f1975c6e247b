package io.sluice.execution.operator;

import io.sluice.columnar.Batch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Passes on the batches of its inputs, in the same order of inputs in every instance. */
public final class UnionOperator implements Operator {
  private final int inputCount;
  private int inputIndex;
  private @Nullable Batch batch;
  private boolean hasOutput;

  public UnionOperator(int inputCount) {
    this.inputCount = inputCount;
  }

  @Override
  public OperatorStatus advance() {
    if (hasOutput) {
      hasOutput = false;
      return OperatorStatus.HAS_OUTPUT;
    }
    return inputIndex < inputCount ? OperatorStatus.NEEDS_INPUT : OperatorStatus.FINISHED;
  }

  @Override
  public int getRequestedInput() {
    return inputIndex;
  }

  @Override
  public void addInput(Batch input) {
    batch = input;
    hasOutput = true;
  }

  @Override
  public void finishInput() {
    inputIndex++;
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(batch);
  }
}
