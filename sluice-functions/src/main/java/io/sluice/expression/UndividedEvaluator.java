package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;

/** The root of an expression whose caller can neither divide a batch nor resume it. */
final class UndividedEvaluator extends Evaluator {
  private final Evaluator inner;

  UndividedEvaluator(CompiledExpression expression, EvaluationContext context) {
    super(expression, context);
    this.inner = expression.createEvaluator(context);
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    context.startStep(batch.getRowCount());
    return inner.evaluate(batch);
  }
}
