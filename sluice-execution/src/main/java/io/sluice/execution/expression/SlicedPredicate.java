package io.sluice.execution.expression;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.QueryContext;
import io.sluice.runtime.error.QueryException;
import java.util.function.LongConsumer;

/** A predicate that spends bounded time and memory on a batch, or else asks for a smaller one. */
public final class SlicedPredicate {
  /** The result of {@link #trySelectRows} for a batch that must be repeated in smaller parts. */
  public static final int TOO_MANY_ROWS = -1;

  private final CompiledExpression expression;
  private final EvaluationContext context;
  private Evaluator evaluator;

  /** Creates a predicate that passes each increase of its memory to {@code reserver}. */
  public SlicedPredicate(CompiledExpression expression, QueryContext query, LongConsumer reserver) {
    this.expression = expression;
    this.context = EvaluationContext.createSliced(query, reserver);
    this.evaluator = expression.createEvaluator(context);
  }

  /** Returns the most rows that the next batch may have, a power of two. */
  public int getRowLimit() {
    return context.getRowLimit();
  }

  /** Like {@link Evaluator#selectRows}, or returns {@link #TOO_MANY_ROWS}. */
  public int trySelectRows(Batch batch, int[] rows) {
    if (batch.getRowCount() > getRowLimit()) {
      return TOO_MANY_ROWS;
    }
    try {
      int count = evaluator.selectRows(batch, rows);
      context.finishBatch(0);
      return count;
    } catch (QueryException exception) {
      context.reduceRowLimit(exception);
      evaluator = expression.createEvaluator(context);
      return TOO_MANY_ROWS;
    }
  }
}
