package io.sluice.execution.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.RowSelector;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.StreamingOperator;
import org.jspecify.annotations.Nullable;

/** Keeps the rows that satisfy a predicate. A batch that passes entirely is not copied. */
final class FilterOperator extends StreamingOperator {
  private final EvaluationContext evaluation;
  private final BufferReservation reservation;
  private final Evaluator predicate;
  private final int[] outputIndexes;
  private final RowSelector[] selectors;
  private final Batch output;
  private int[] rows = {};

  FilterOperator(OperatorContext context, CompiledExpression predicate, int[] outputIndexes) {
    this.evaluation = new EvaluationContext(context.getQuery());
    this.reservation = new BufferReservation(context);
    this.predicate = predicate.createEvaluator(evaluation);
    this.outputIndexes = outputIndexes;
    this.selectors = RowSelector.createSelectors(outputIndexes.length);
    this.output = new Batch(outputIndexes.length);
  }

  @Override
  protected @Nullable Batch transformBatch(Batch input) {
    rows = Evaluator.ensureLength(rows, input.getRowCount());
    int count = predicate.selectRows(input, rows);
    if (count == 0) {
      reservation.growTo(evaluation.getRetainedBytes());
      return null;
    }
    boolean copies = count < input.getRowCount();
    for (int index = 0; index < outputIndexes.length; index++) {
      ColumnVector column = input.getColumn(outputIndexes[index]);
      output.setColumn(
          index, copies ? selectors[index].selectRows(column, rows, 0, count) : column);
    }
    output.setRowCount(count);
    reservation.growTo(evaluation.getRetainedBytes() + (copies ? output.getRetainedBytes() : 0));
    return output;
  }

  @Override
  public void close() {
    reservation.release();
  }
}
