package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.runtime.error.SkippedSubqueryError;

/** Fails as soon as a row reads the value of a subquery that the plan does not compute. */
final class SkippedSubqueryEvaluator extends Evaluator {
  private final int subqueryIndex;
  private final ColumnVector emptyResult;

  SkippedSubqueryEvaluator(
      CompiledExpression expression, EvaluationContext context, int subqueryIndex) {
    super(expression, context);
    this.subqueryIndex = subqueryIndex;
    this.emptyResult = context.createBuffer(expression.getType());
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    if (batch.getRowCount() > 0) {
      throw new SkippedSubqueryError(subqueryIndex).createException();
    }
    return emptyResult;
  }
}
