package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.runtime.error.QueryException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates every branch of a conditional for all rows. That may fail for a row that does not reach
 * the branch, so after the first error a second evaluator, which respects the branches, takes over.
 */
final class OptimisticEvaluator extends Evaluator {
  private @Nullable Supplier<Evaluator> fallback;
  private Evaluator current;

  OptimisticEvaluator(
      CompiledExpression expression,
      EvaluationContext context,
      Evaluator optimistic,
      Supplier<Evaluator> fallback) {
    super(expression, context);
    this.current = optimistic;
    this.fallback = fallback;
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    if (fallback != null) {
      try {
        return current.evaluate(batch);
      } catch (QueryException exception) {
        context.rethrowResourceError(exception);
        current = fallback.get();
        fallback = null;
      }
    }
    return current.evaluate(batch);
  }
}
