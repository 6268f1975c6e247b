package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.operator.BatchSelection;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Selects the states of a {@link BucketSpool} by their buckets. */
final class StateSelector {
  private final CandidateBitmap bitmap;
  private final int instanceCount;
  private final BatchSelection selection;
  private final MemoryAccount memory;
  private int[] rows = {};

  StateSelector(PlanNode.SpoolRead states, int bucketBits, OperatorContext context) {
    this.bitmap = CandidateBitmap.findBitmap(states.spoolId(), bucketBits, context);
    this.instanceCount = context.getInstanceId().localCount();
    this.selection = new BatchSelection(states.types().size() - 1);
    this.memory = context.createMemoryAccount();
  }

  CandidateBitmap getBitmap() {
    return bitmap;
  }

  /** Returns the states whose bucket is or is not listed, without that column, or null. */
  @Nullable Batch selectStates(Batch batch, boolean isListed) {
    int rowCount = batch.getRowCount();
    rows = rows.length < rowCount ? new int[rowCount] : rows;
    ColumnVector[] columns = new ColumnVector[batch.getColumnCount() - 1];
    Arrays.setAll(columns, batch::getColumn);
    Int64Vector buckets = (Int64Vector) batch.getColumn(columns.length);
    int count = bitmap.selectRows(buckets.getValues(), rowCount, isListed, rows);
    Batch states =
        count == 0 ? null : selection.selectRows(new Batch(rowCount, columns), rows, count);
    memory.resizeReservation(
        selection.getRetainedBytes()
            + (long) Integer.BYTES * rows.length
            + bitmap.getRetainedBytes() / instanceCount);
    return states;
  }

  void close() {
    memory.releaseAll();
  }
}
