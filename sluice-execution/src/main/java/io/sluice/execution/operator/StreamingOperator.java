package io.sluice.execution.operator;

import io.sluice.columnar.Batch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An operator that turns each input batch into at most one output batch. */
public abstract class StreamingOperator implements Operator {
  private @Nullable Batch input;
  private @Nullable Batch output;
  private boolean finished;

  /** Returns the output for {@code input}, or null if it has no rows. */
  protected abstract @Nullable Batch transformBatch(Batch input);

  @Override
  public final OperatorStatus advance() {
    if (input != null) {
      output = transformBatch(input);
      input = null;
      if (output != null) {
        return OperatorStatus.HAS_OUTPUT;
      }
    }
    return finished ? OperatorStatus.FINISHED : OperatorStatus.NEEDS_INPUT;
  }

  @Override
  public final void addInput(Batch input) {
    this.input = input;
  }

  /** A subclass may call this to end before its input does. */
  @Override
  public final void finishInput() {
    finished = true;
  }

  @Override
  public final Batch getOutput() {
    return Objects.requireNonNull(output);
  }
}
