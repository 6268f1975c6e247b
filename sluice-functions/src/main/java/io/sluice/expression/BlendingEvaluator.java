package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * CASE, or COALESCE if there are no conditions, with a 64-bit result and only cheap parts. It
 * computes each part for all rows and overlays the results with masks, from the last to the first.
 */
final class BlendingEvaluator extends Evaluator {
  private final Evaluator[] conditions;
  private final Evaluator[] branches;
  private final Int64Vector result;
  private long[] maskBuffer = {};
  private int[] selectedRows = {};

  BlendingEvaluator(
      CompiledExpression expression,
      EvaluationContext context,
      List<CompiledExpression> conditions,
      List<CompiledExpression> branches) {
    super(expression, context);
    this.conditions = CompiledExpression.createEvaluators(conditions, context);
    this.branches = CompiledExpression.createEvaluators(branches, context);
    this.result = (Int64Vector) context.createBuffer(expression.getType());
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.getRowCount();
    boolean coalesces = conditions.length == 0;
    Int64Vector current = null;
    Int64Vector first = (Int64Vector) branches[0].evaluateFlat(batch);
    if (coalesces && !first.mayHaveNulls()) {
      return first;
    }
    long lowerBound = Long.MAX_VALUE;
    long upperBound = Long.MIN_VALUE;
    result.resetRows(rowCount);
    for (int index = branches.length - 1; index >= 0; index--) {
      if (index == branches.length - 1 && index > 0 && isNullScalar(branches[index], batch)) {
        continue;
      }
      Int64Vector branch = index == 0 ? first : (Int64Vector) branches[index].evaluateFlat(batch);
      lowerBound = Math.min(lowerBound, branch.getLowerBound());
      upperBound = Math.max(upperBound, branch.getUpperBound());
      if (index == branches.length - 1) {
        current = branch;
      } else if (current == null) {
        keepSelectedRows(batch, index, branch);
        current = result;
      } else {
        Int64Vector condition =
            coalesces ? null : (Int64Vector) conditions[index].evaluateFlat(batch);
        overlayBranch(computeMask(condition, branch), branch, current);
        current = result;
      }
    }
    if (current == result && (lowerBound > Long.MIN_VALUE || upperBound < Long.MAX_VALUE)) {
      result.setBounds(lowerBound, upperBound);
    }
    return Objects.requireNonNull(current);
  }

  private static boolean isNullScalar(Evaluator branch, Batch batch) {
    return branch.expression.isScalar() && branch.evaluateOperand(batch).isNull(0);
  }

  /**
   * Sets the result to {@code branch} where its condition, if any, is true, and elsewhere to NULL.
   */
  private void keepSelectedRows(Batch batch, int branchIndex, Int64Vector branch) {
    int rowCount = batch.getRowCount();
    System.arraycopy(branch.getValues(), 0, result.getValues(), 0, rowCount);
    if (conditions.length > 0) {
      selectedRows = reserveLength(selectedRows, rowCount);
      int[] rows = selectedRows;
      int count = conditions[branchIndex].selectRows(batch, rows);
      boolean[] nulls = result.getWritableNulls();
      Arrays.fill(nulls, 0, rowCount, true);
      for (int index = 0; index < count; index++) {
        nulls[rows[index]] = false;
      }
    }
    result.addNullsFrom(branch);
  }

  /** Returns 1 for the rows where the condition is true or, without one, the branch is not NULL. */
  private long[] computeMask(@Nullable Int64Vector condition, Int64Vector branch) {
    if (condition != null && !condition.mayHaveNulls()) {
      return condition.getValues();
    }
    int rowCount = result.getRowCount();
    if (maskBuffer.length < rowCount) {
      context.addCacheBytes((long) Long.BYTES * (result.getValues().length - maskBuffer.length));
      maskBuffer = new long[result.getValues().length];
    }
    long[] mask = maskBuffer;
    if (condition != null) {
      System.arraycopy(condition.getValues(), 0, mask, 0, rowCount);
    } else {
      Arrays.fill(mask, 0, rowCount, 1);
    }
    Int64Vector tested = condition != null ? condition : branch;
    if (tested.mayHaveNulls()) {
      boolean[] nulls = tested.getNulls();
      for (int row = 0; row < rowCount; row++) {
        mask[row] &= nulls[row] ? 0 : 1;
      }
    }
    return mask;
  }

  /** Sets the result to {@code branch} where the mask is 1, and elsewhere to {@code rest}. */
  private void overlayBranch(long[] mask, Int64Vector branch, Int64Vector rest) {
    int rowCount = result.getRowCount();
    long[] target = result.getValues();
    long[] values = branch.getValues();
    long[] restValues = rest.getValues();
    for (int row = 0; row < rowCount; row++) {
      target[row] = restValues[row] ^ ((restValues[row] ^ values[row]) & -mask[row]);
    }
    if (rest.mayHaveNulls() || (branch.mayHaveNulls() && conditions.length > 0)) {
      boolean[] nulls = result.getWritableNulls();
      for (int row = 0; row < rowCount; row++) {
        int restNull = rest.isNull(row) ? 1 : 0;
        int branchNull = branch.isNull(row) ? 1 : 0;
        nulls[row] = (restNull ^ ((restNull ^ branchNull) & (int) mask[row])) != 0;
      }
    }
  }
}
