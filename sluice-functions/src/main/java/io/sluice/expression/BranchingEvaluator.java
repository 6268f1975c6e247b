package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.plan.Expression.Call;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * CASE, or COALESCE if there are no conditions. Each branch is evaluated for the rows that reach
 * it, and its values are appended to a staging vector, from which the result is gathered. A CASE
 * that chooses among string literals instead returns codes into a dictionary of them.
 */
final class BranchingEvaluator extends Evaluator {
  private final Evaluator[] conditions;
  private final Evaluator[] branches;
  private final FlatVector staging;
  private final FlatVector result;
  private final @Nullable DictionaryVector encoded;
  private @Nullable Dictionary literals;

  /** By row, the position of its value in {@link #staging} or its code. */
  private int[] positions = {};

  private int[] remainingRows = {};
  private int[] chosenRows = {};

  /** By row, -1 until a condition has chosen it. */
  private int[] remainingFlags = {};

  BranchingEvaluator(
      CompiledExpression expression,
      EvaluationContext context,
      List<CompiledExpression> conditions,
      List<CompiledExpression> branches) {
    super(expression, context);
    this.conditions = CompiledExpression.createEvaluators(conditions, context);
    this.branches = CompiledExpression.createEvaluators(branches, context);
    this.staging = context.createBuffer(expression.getType());
    this.result = context.createBuffer(expression.getType());
    boolean choosesLiteral = !conditions.isEmpty() && result instanceof BytesVector;
    for (CompiledExpression branch : branches) {
      choosesLiteral &= branch.isScalar() && !(branch.getSource() instanceof Call);
    }
    this.encoded = choosesLiteral ? context.createCodeBuffer() : null;
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.getRowCount();
    positions =
        encoded != null
            ? encoded.resetRows(getLiterals(batch), rowCount)
            : reserveLength(positions, rowCount);
    remainingRows = reserveLength(remainingRows, rowCount);
    chosenRows = reserveLength(chosenRows, rowCount);
    remainingFlags = reserveLength(remainingFlags, rowCount);
    Arrays.fill(remainingFlags, 0, rowCount, -1);
    System.arraycopy(VectorRows.getIdentity(), 0, remainingRows, 0, rowCount);
    staging.clear();
    int remainingCount = rowCount;
    for (int index = 0; index < branches.length && remainingCount > 0; index++) {
      if (index < conditions.length) {
        System.arraycopy(remainingRows, 0, chosenRows, 0, remainingCount);
        int chosenCount = conditions[index].retainRows(batch, chosenRows, remainingCount);
        stageBranch(index, batch, chosenRows, chosenCount);
        remainingCount = removeChosenRows(rowCount, remainingCount, chosenCount);
      } else {
        stageBranch(index, batch, remainingRows, remainingCount);
        remainingCount = index + 1 < branches.length ? retainNullRows(remainingCount) : 0;
      }
    }
    if (encoded != null) {
      return encoded;
    }
    result.clear();
    result.appendRows(staging, positions, 0, rowCount);
    return result;
  }

  private Dictionary getLiterals(Batch batch) {
    if (literals == null) {
      BytesVector values = new BytesVector();
      for (Evaluator branch : branches) {
        FlatVector literal = branch.evaluateOperand(batch);
        // The dictionary, which may have doubled, and the copy by which duplicates are found.
        context.addCacheBytes(3 * literal.getUsedBytes());
        values.appendRow(literal, 0);
      }
      literals =
          new Dictionary(
              values,
              IntStream.range(0, branches.length).mapToObj(values::getValue).distinct().count()
                  == branches.length);
    }
    return literals;
  }

  private void stageBranch(int branchIndex, Batch batch, int[] rows, int count) {
    if (count == 0) {
      return;
    }
    Evaluator branch = branches[branchIndex];
    int firstPosition = encoded != null ? branchIndex : staging.getRowCount();
    int stride = branch.expression.isScalar() ? 0 : 1;
    if (stride == 0) {
      staging.appendRow(branch.evaluateOperand(batch), 0);
    } else if (branch instanceof ColumnEvaluator || branch.prefersWholeBatch(batch, count)) {
      staging.appendRows(branch.evaluate(batch), rows, 0, count);
    } else {
      staging.appendRange(branch.evaluate(branch.gatherRows(batch, rows, count)), 0, count);
    }
    for (int index = 0; index < count; index++) {
      positions[rows[index]] = firstPosition + index * stride;
    }
  }

  private int removeChosenRows(int rowCount, int remainingCount, int chosenCount) {
    if (chosenCount == remainingCount) {
      return 0;
    }
    int[] flags = remainingFlags;
    for (int index = 0; index < chosenCount; index++) {
      flags[chosenRows[index]] = 0;
    }
    return RowKernels.listNegativeRows(flags, rowCount, remainingRows);
  }

  private int retainNullRows(int remainingCount) {
    int keptCount = 0;
    for (int index = 0; index < remainingCount; index++) {
      int row = remainingRows[index];
      remainingRows[keptCount] = row;
      keptCount += staging.isNull(positions[row]) ? 1 : 0;
    }
    return keptCount;
  }
}
