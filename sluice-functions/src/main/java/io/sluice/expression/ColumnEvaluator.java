package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;

/** Returns a column of the batch. */
final class ColumnEvaluator extends Evaluator {
  private final int columnIndex;

  ColumnEvaluator(CompiledExpression expression, EvaluationContext context) {
    super(expression, context);
    this.columnIndex = expression.getColumnIndexes()[0];
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    return batch.getColumn(columnIndex);
  }
}
