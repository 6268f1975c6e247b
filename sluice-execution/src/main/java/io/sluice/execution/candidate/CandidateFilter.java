package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.operator.BatchSelection;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads all partitions' {@link CandidateSearch}, and returns the spooled states that they list. */
public final class CandidateFilter implements Operator {
  private record BitmapKey(int spoolId) {}

  private final OperatorContext context;
  private final CandidateBitmap candidates;
  private final BatchSelection selection;
  private final MemoryAccount memory;
  private int[] rows = {};
  private @Nullable Batch output;
  private boolean hasPendingOutput;
  private boolean hasReadCandidates;
  private boolean hasReadStates;

  private CandidateFilter(int spoolId, int columnCount, OperatorContext context) {
    this.context = context;
    this.candidates =
        context
            .getQuery()
            .getSharedState(
                new BitmapKey(spoolId),
                CandidateBitmap.class,
                () -> new CandidateBitmap(context.getInstanceId().localCount()));
    this.selection = new BatchSelection(columnCount);
    this.memory = context.createMemoryAccount();
  }

  public static OperatorFactory createFactory(PlanNode.CandidateFilter node) {
    int columnCount = node.getOutputTypes().size();
    return context -> new CandidateFilter(node.states().spoolId(), columnCount, context);
  }

  @Override
  public OperatorStatus advance() {
    if (hasPendingOutput) {
      hasPendingOutput = false;
      return OperatorStatus.HAS_OUTPUT;
    }
    if (hasReadCandidates && !candidates.isComplete()) {
      return context.blockOn(WaitReason.JOIN_BUILD);
    }
    return hasReadStates ? OperatorStatus.FINISHED : OperatorStatus.NEEDS_INPUT;
  }

  @Override
  public int getRequestedInput() {
    return hasReadCandidates ? 0 : 1;
  }

  @Override
  public void addInput(Batch batch) {
    if (hasReadCandidates) {
      selectStates(batch);
    } else {
      candidates.addWords(batch);
    }
  }

  @Override
  public boolean retainsDictionaries() {
    return false;
  }

  @Override
  public void finishInput() {
    if (hasReadCandidates) {
      hasReadStates = true;
      return;
    }
    hasReadCandidates = true;
    candidates.finishReader();
    if (!candidates.isComplete()) {
      candidates.runWhenComplete(context.getWaker()::wake);
    }
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    if (!hasReadCandidates) {
      candidates.finishReader();
    }
    memory.releaseAll();
  }

  private void selectStates(Batch batch) {
    int rowCount = batch.getRowCount();
    rows = rows.length < rowCount ? new int[rowCount] : rows;
    ColumnVector[] columns = new ColumnVector[batch.getColumnCount() - 1];
    Int64Vector buckets = (Int64Vector) batch.getColumn(columns.length);
    int count = candidates.selectRows(buckets.getValues(), rowCount, rows);
    if (count < rowCount) {
      FastPath.DISCARDED_PARTIAL_STATES.recordUse();
    }
    if (count > 0) {
      Arrays.setAll(columns, batch::getColumn);
      output = selection.selectRows(new Batch(rowCount, columns), rows, count);
      hasPendingOutput = true;
    }
    memory.resizeReservation(selection.getRetainedBytes() + (long) Integer.BYTES * rows.length);
  }
}
