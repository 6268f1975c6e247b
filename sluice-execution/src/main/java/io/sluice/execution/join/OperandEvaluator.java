package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.operator.BatchSlicer;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import io.sluice.expression.EvaluationContext;
import io.sluice.expression.EvaluationSuspendedException;
import io.sluice.expression.Evaluator;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a part of a join condition for an index, on rows that the condition itself might not
 * let reach it. A row that raises an error gets a substitute value, which must exclude no pair. The
 * whole condition then raises that error if a pair does reach the operand.
 */
final class OperandEvaluator {
  private static final int[] KEY_INDEXES = {0};

  private final JoinExpression operand;
  private final Value substitute;
  private final boolean returnsHashes;
  private final EvaluationContext context;
  private final Int64Vector results = new Int64Vector();
  private final Int64Vector hashes = new Int64Vector();
  private final BatchSlicer slicer = new BatchSlicer();
  private Evaluator evaluator;
  private @Nullable ColumnVector values;

  /** Whether a row of the current batch has raised an error. */
  private boolean hasFailingRow;

  /** Creates the evaluator of an operand of 64 bits. */
  OperandEvaluator(JoinExpression operand, Value substitute, QueryContext query, StateArena arena) {
    this(operand, substitute, false, query, arena);
  }

  private OperandEvaluator(
      JoinExpression operand,
      Value substitute,
      boolean returnsHashes,
      QueryContext query,
      StateArena arena) {
    this.returnsHashes = returnsHashes;
    this.operand = operand;
    this.substitute = substitute;
    this.context = EvaluationContext.createSliced(query, arena::reserveBytes);
    this.evaluator = operand.expression().createEvaluator(context);
  }

  /** Creates an evaluator whose values are the hashes of {@code key}, which may be long. */
  static OperandEvaluator createHashing(JoinExpression key, QueryContext query, StateArena arena) {
    return new OperandEvaluator(key, Value.fromLong(0), true, query, arena);
  }

  /**
   * Does one step for {@code rowCount} rows, and returns whether all have their values. Until then,
   * the caller passes the same rows.
   *
   * @param columns returns a vector by its position among the left and then the right columns
   */
  boolean tryEvaluateRows(IntFunction<ColumnVector> columns, int rowCount) {
    if (!slicer.hasRows()) {
      slicer.startBatch(operand.createInput(columns, rowCount));
      results.clear();
      values = results;
      hasFailingRow = false;
    }
    Batch slice = slicer.peekSlice(hasFailingRow ? 1 : context.getRowLimit());
    context.startStep(slice.getRowCount());
    try {
      ColumnVector vector = evaluator.evaluate(slice);
      context.finishBatch(results.getRetainedBytes() + hashes.getRetainedBytes());
      if (returnsHashes) {
        VectorHasher.hashRows(
            new Batch(slice.getRowCount(), new ColumnVector[] {vector}),
            KEY_INDEXES,
            hashes.resetRows(slice.getRowCount()));
        vector = hashes;
      }
      if (slice.getRowCount() == rowCount) {
        values = vector;
      } else {
        results.appendRange(vector, 0, slice.getRowCount());
      }
      slicer.skipRows(slice.getRowCount());
    } catch (EvaluationSuspendedException _) {
      return false;
    } catch (QueryException exception) {
      handleFailure(exception, slice.getRowCount());
    }
    return !slicer.hasRows();
  }

  /** Returns the value of each evaluated row, which is valid until the next evaluation. */
  Int64Vector getValues() {
    return (Int64Vector) Objects.requireNonNull(values).flattenInto(results);
  }

  /** An evaluator that has failed may have incomplete caches, so this replaces it. */
  private void handleFailure(QueryException failure, int rowCount) {
    if (failure.getSqlState() == SqlState.OUT_OF_MEMORY
        || failure.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
      context.reduceRowLimit(failure);
    } else {
      context.discardEvaluators();
      hasFailingRow = true;
      if (rowCount == 1) {
        results.appendValue(substitute);
        slicer.skipRows(1);
      }
    }
    evaluator = operand.expression().createEvaluator(context);
  }
}
