package io.sluice.execution.sort;

import io.sluice.columnar.Batch;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.StreamingOperator;
import io.sluice.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/** Applies OFFSET and LIMIT, and ends as soon as it has returned its last row. */
public final class LimitOperator extends StreamingOperator {
  private long rowsToSkip;
  private long rowsToReturn;

  private LimitOperator(RowLimit limit, OperatorContext context) {
    rowsToSkip = limit.evaluateOffset(context.getQuery());
    rowsToReturn = limit.evaluateLimit(context.getQuery());
    if (rowsToReturn == 0) {
      finishInput();
    }
  }

  public static OperatorFactory createFactory(PlanNode.Limit node) {
    RowLimit limit = new RowLimit(node.offset(), node.limit());
    return context -> new LimitOperator(limit, context);
  }

  /** Returns a copy of {@code rowCount} rows of {@code batch}. */
  static Batch sliceBatch(Batch batch, int startRow, int rowCount) {
    Batch slice = new Batch(batch.getColumnCount());
    for (int index = 0; index < batch.getColumnCount(); index++) {
      FlatVector column = batch.getColumn(index).getLayout().createVector();
      column.appendRange(batch.getColumn(index), startRow, rowCount);
      slice.setColumn(index, column);
    }
    slice.setRowCount(rowCount);
    return slice;
  }

  @Override
  public boolean retainsDictionaries() {
    return false;
  }

  @Override
  protected @Nullable Batch transformBatch(Batch input) {
    int startRow = (int) Math.min(rowsToSkip, input.getRowCount());
    int rowCount = (int) Math.min(rowsToReturn, input.getRowCount() - startRow);
    rowsToSkip -= startRow;
    rowsToReturn -= rowCount;
    if (rowsToReturn == 0) {
      finishInput();
    }
    if (rowCount == 0) {
      return null;
    }
    return rowCount == input.getRowCount() ? input : sliceBatch(input, startRow, rowCount);
  }
}
