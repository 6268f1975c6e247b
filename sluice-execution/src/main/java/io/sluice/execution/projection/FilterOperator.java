package io.sluice.execution.projection;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.RowSelector;
import io.sluice.execution.operator.BatchSlicer;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.Evaluator;
import io.sluice.expression.SlicedPredicate;

/** Keeps the rows that satisfy a predicate. A batch that passes entirely is not copied. */
final class FilterOperator implements Operator {
  private final BufferReservation reservation;
  private final SlicedPredicate predicate;
  private final BatchSlicer slicer = new BatchSlicer();
  private final int[] outputIndexes;
  private final RowSelector[] selectors;
  private final Batch output;
  private int[] rows = {};
  private long outputBytes;
  private boolean finished;

  FilterOperator(OperatorContext context, CompiledExpression predicate, int[] outputIndexes) {
    this.reservation = new BufferReservation(context);
    this.predicate = new SlicedPredicate(predicate, context.getQuery(), reservation::reserveBytes);
    this.outputIndexes = outputIndexes;
    this.selectors = RowSelector.createSelectors(outputIndexes.length);
    this.output = new Batch(outputIndexes.length);
  }

  @Override
  public OperatorStatus advance() {
    if (!slicer.hasRows()) {
      return finished ? OperatorStatus.FINISHED : OperatorStatus.NEEDS_INPUT;
    }
    Batch slice = slicer.peekSlice(predicate.getRowLimit());
    rows = Evaluator.ensureLength(rows, slice.getRowCount());
    int count = predicate.trySelectRows(slice, rows);
    if (count != SlicedPredicate.TOO_MANY_ROWS) {
      slicer.skipRows(slice.getRowCount());
    }
    if (count <= 0) {
      return OperatorStatus.IN_PROGRESS;
    }
    selectOutput(slice, count);
    return OperatorStatus.HAS_OUTPUT;
  }

  @Override
  public boolean retainsDictionaries() {
    return false;
  }

  @Override
  public void addInput(Batch input) {
    slicer.startBatch(input);
  }

  @Override
  public void finishInput() {
    finished = true;
  }

  @Override
  public Batch getOutput() {
    return output;
  }

  @Override
  public void close() {
    reservation.release();
  }

  private void selectOutput(Batch slice, int count) {
    boolean copies = count < slice.getRowCount();
    for (int index = 0; index < outputIndexes.length; index++) {
      ColumnVector column = slice.getColumn(outputIndexes[index]);
      output.setColumn(
          index, copies ? selectors[index].selectRows(column, rows, 0, count) : column);
    }
    output.setRowCount(count);
    long growthBytes = copies ? output.getRetainedBytes() - outputBytes : 0;
    if (growthBytes > 0) {
      reservation.reserveBytes(growthBytes);
      outputBytes += growthBytes;
    }
  }
}
