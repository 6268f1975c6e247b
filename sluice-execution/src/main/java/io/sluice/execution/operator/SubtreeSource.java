package io.sluice.execution.operator;

import io.sluice.columnar.Batch;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An operator together with the sources of its inputs, which is therefore itself a source. */
public final class SubtreeSource implements Operator {
  private final Operator root;

  /** An entry is null once its source has finished and is closed. */
  private final @Nullable Operator[] sources;

  public SubtreeSource(Operator root, @Nullable Operator[] sources) {
    this.root = root;
    this.sources = sources;
  }

  @Override
  public OperatorStatus advance() {
    OperatorStatus status = root.advance();
    if (status != OperatorStatus.NEEDS_INPUT) {
      return status;
    }
    int index = root.getRequestedInput();
    Operator source = Objects.requireNonNull(sources[index]);
    status = source.advance();
    if (status == OperatorStatus.HAS_OUTPUT) {
      root.addInput(source.getOutput());
    } else if (status == OperatorStatus.FINISHED) {
      sources[index] = null;
      source.close();
      root.finishInput();
    }
    return status == OperatorStatus.BLOCKED ? status : OperatorStatus.IN_PROGRESS;
  }

  @Override
  public Batch getOutput() {
    return root.getOutput();
  }

  @Override
  public boolean advanceIdleSpill() {
    return root.advanceIdleSpill()
        || Arrays.stream(sources).filter(Objects::nonNull).anyMatch(Operator::advanceIdleSpill);
  }

  @Override
  public void close() {
    try {
      root.close();
    } finally {
      Arrays.stream(sources).filter(Objects::nonNull).forEach(Operator::close);
    }
  }
}
