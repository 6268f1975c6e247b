package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A predicate that spends bounded time and memory on a batch, or else asks for a smaller one. */
public final class SlicedPredicate {
  /**
   * The result of {@link #trySelectRows} for a batch that must be repeated within the new row
   * limit.
   */
  public static final int TOO_MANY_ROWS = -1;

  private final CompiledExpression expression;
  private final EvaluationContext context;
  private Evaluator evaluator;

  /** The values of the row whose evaluation is suspended. The caller may drop it meanwhile. */
  private @Nullable List<Value> suspendedRow;

  /** Creates a predicate that passes each increase of its memory to {@code reserver}. */
  public SlicedPredicate(
      CompiledExpression expression, ExpressionEnvironment query, LongConsumer reserver) {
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
    if (suspendedRow != null && (batch.getRowCount() > 1 || !suspendedRow.equals(readRow(batch)))) {
      context.discardEvaluators();
      evaluator = expression.createEvaluator(context);
    }
    suspendedRow = null;
    context.startStep(batch.getRowCount());
    try {
      int count = evaluator.selectRows(batch, rows);
      context.finishBatch(0);
      return count;
    } catch (EvaluationSuspendedException _) {
      suspendedRow = readRow(batch);
      return TOO_MANY_ROWS;
    } catch (QueryException exception) {
      context.reduceRowLimit(exception);
      evaluator = expression.createEvaluator(context);
      return TOO_MANY_ROWS;
    }
  }

  private List<Value> readRow(Batch batch) {
    return Arrays.stream(expression.getColumnIndexes())
        .mapToObj(index -> batch.getColumn(index).getValue(0))
        .toList();
  }
}
