package io.sluice.execution.spool;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.spill.SpillReader;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns some columns of its partition of a spool, once that is complete. */
public final class SpoolReader implements Operator {
  private final OperatorContext context;
  private final List<Integer> columnIndexes;
  private final SpoolBuffer buffer;
  private final Batch output;
  private SpoolBuffer.@Nullable Rows rows;
  private @Nullable SpillReader spillReader;
  private int batchIndex;

  public SpoolReader(OperatorContext context, PlanNode.SpoolRead node) {
    this.context = context;
    this.columnIndexes = node.columnIndexes();
    this.buffer = SpoolBuffer.findBuffer(context, node.spoolId());
    this.output = new Batch(columnIndexes.size());
  }

  @Override
  public OperatorStatus advance() {
    if (rows == null) {
      rows = buffer.pollRows(context.getWaker());
      if (rows == null) {
        return context.blockOn(WaitReason.SPOOL);
      }
      spillReader = rows.run() == null ? null : rows.run().openReader(context.getWaker());
    }
    if (batchIndex < rows.batches().size()) {
      return emitBatch(rows.batches().get(batchIndex++));
    }
    if (spillReader == null || spillReader.isFinished()) {
      return OperatorStatus.FINISHED;
    }
    Batch batch = spillReader.pollBatch();
    return batch == null ? context.blockOn(WaitReason.SPILL) : emitBatch(batch);
  }

  @Override
  public Batch getOutput() {
    return output;
  }

  @Override
  public void close() {
    if (spillReader != null) {
      spillReader.close();
    }
    buffer.closeReader();
  }

  private OperatorStatus emitBatch(Batch batch) {
    for (int index = 0; index < columnIndexes.size(); index++) {
      output.setColumn(index, batch.getColumn(columnIndexes.get(index)));
    }
    output.setRowCount(batch.getRowCount());
    return OperatorStatus.HAS_OUTPUT;
  }
}
