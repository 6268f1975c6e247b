package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SkippedSubqueryError;
import org.jspecify.annotations.Nullable;

/** Evaluates its argument, with NULL for each row that raises an error. */
final class TryEvaluator extends Evaluator {
  private final CompiledExpression argument;
  private final FlatVector results;
  private final int[] singleRow = new int[1];

  /** Outlives a call only if its row was suspended. */
  private @Nullable Attempt attempt;

  /** An evaluator that has failed may have incomplete caches, so each serves one batch. */
  private record Attempt(EvaluationContext.MemoryMark mark, Evaluator evaluator) {}

  TryEvaluator(
      CompiledExpression expression, EvaluationContext context, CompiledExpression argument) {
    super(expression, context);
    this.argument = argument;
    this.results = context.createBuffer(expression.getType());
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    results.clear();
    if (!tryAppendResults(batch)) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        singleRow[0] = row;
        if (batch.getRowCount() == 1 || !tryAppendResults(gatherRows(batch, singleRow, 1))) {
          results.appendValue(Values.NULL);
        }
      }
    }
    return results;
  }

  private boolean tryAppendResults(Batch batch) {
    if (attempt == null) {
      attempt = new Attempt(context.markMemory(), argument.createEvaluator(context));
    }
    Attempt current = attempt;
    boolean hasSucceeded = false;
    try {
      results.appendRange(current.evaluator().evaluate(batch), 0, batch.getRowCount());
      hasSucceeded = true;
    } catch (QueryException exception) {
      context.rethrowResourceError(exception);
      if (SkippedSubqueryError.parseException(exception) != null) {
        throw exception;
      }
    }
    attempt = null;
    context.releaseMemory(current.mark());
    return hasSucceeded;
  }
}
