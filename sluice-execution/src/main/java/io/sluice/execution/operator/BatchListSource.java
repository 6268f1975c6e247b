package io.sluice.execution.operator;

import io.sluice.columnar.Batch;
import java.util.List;

/** Emits batches that are already in memory. */
public final class BatchListSource implements Operator {
  private final List<Batch> batches;
  private int emittedCount;

  /** Each of {@code batches} has from 1 to {@link Batch#MAX_ROW_COUNT} rows. */
  public BatchListSource(List<Batch> batches) {
    this.batches = batches;
  }

  @Override
  public OperatorStatus advance() {
    if (emittedCount == batches.size()) {
      return OperatorStatus.FINISHED;
    }
    emittedCount++;
    return OperatorStatus.HAS_OUTPUT;
  }

  @Override
  public Batch getOutput() {
    return batches.get(emittedCount - 1);
  }
}
