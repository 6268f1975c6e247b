package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.spill.PartitionedSpiller;
import io.sluice.execution.spill.SpillReader;
import io.sluice.execution.spill.SpillRun;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A source that aggregates one spilled partition after the other, each with its own operator, which
 * may spill again.
 */
final class SpillReplay implements Operator {
  private final PartitionedSpiller spiller;
  private final AggregationPlan plan;
  private final OperatorContext context;
  private final int level;
  private int nextPartition;
  private @Nullable SpillReader reader;
  private @Nullable AggregateOperator operator;

  /** Takes ownership of {@code spiller}, whose partitions are aggregated at {@code level}. */
  SpillReplay(
      PartitionedSpiller spiller, AggregationPlan plan, OperatorContext context, int level) {
    this.spiller = spiller;
    this.plan = plan;
    this.context = context;
    this.level = level;
  }

  @Override
  public OperatorStatus advance() {
    if (operator == null || reader == null) {
      return openNextPartition();
    }
    OperatorStatus status = operator.advance();
    if (status == OperatorStatus.FINISHED) {
      closePartition();
    } else if (status != OperatorStatus.NEEDS_INPUT) {
      return status;
    } else if (reader.isFinished()) {
      reader.close();
      operator.finishInput();
    } else {
      Batch batch = reader.pollBatch();
      if (batch == null) {
        return context.blockOn(WaitReason.SPILL);
      }
      operator.addInput(batch);
    }
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public boolean advanceIdleSpill() {
    return operator != null && operator.advanceIdleSpill();
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(operator).getOutput();
  }

  @Override
  public void close() {
    closePartition();
    spiller.close();
  }

  private OperatorStatus openNextPartition() {
    while (nextPartition < PartitionedSpiller.PARTITION_COUNT) {
      SpillRun run = spiller.getRun(nextPartition++);
      if (run.getRowCount() > 0) {
        reader = run.openReader(context.getWaker());
        operator = new AggregateOperator(plan, context, level);
        return OperatorStatus.IN_PROGRESS;
      }
    }
    return OperatorStatus.FINISHED;
  }

  private void closePartition() {
    if (operator != null && reader != null) {
      operator.close();
      reader.close();
    }
    operator = null;
    reader = null;
  }
}
