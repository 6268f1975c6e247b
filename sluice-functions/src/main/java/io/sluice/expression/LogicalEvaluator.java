package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import java.util.Arrays;
import java.util.List;

/** AND and OR. An operand sees only the rows that the operands before it left undecided. */
final class LogicalEvaluator extends Evaluator {
  private final Evaluator[] operands;
  private final boolean conjunction;
  private final Int64Vector result;
  private int[] undecidedRows = {};

  LogicalEvaluator(
      CompiledExpression expression,
      EvaluationContext context,
      List<CompiledExpression> operands,
      boolean conjunction) {
    super(expression, context);
    this.operands = CompiledExpression.createEvaluators(operands, context);
    this.conjunction = conjunction;
    this.result = (Int64Vector) context.createBuffer(DataType.BOOLEAN);
  }

  @Override
  public int selectRows(Batch batch, int[] rows) {
    return conjunction
        ? retainRowsFrom(1, batch, rows, operands[0].selectRows(batch, rows))
        : super.selectRows(batch, rows);
  }

  @Override
  public int retainRows(Batch batch, int[] rows, int count) {
    return conjunction
        ? retainRowsFrom(0, batch, rows, count)
        : super.retainRows(batch, rows, count);
  }

  /** While it runs, a value is 1 if the row is decided, and a NULL flag means a NULL operand. */
  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.getRowCount();
    long[] decided = result.resetRows(rowCount);
    Arrays.fill(decided, 0, rowCount, 0);
    int undecidedCount = rowCount;
    for (int index = 0; index < operands.length && undecidedCount > 0; index++) {
      Evaluator operand = operands[index];
      if (operand.prefersWholeBatch(batch, undecidedCount)) {
        mergeAllRows((Int64Vector) operand.evaluateFlat(batch));
      } else {
        listUndecidedRows();
        mergeUndecidedRows(
            (Int64Vector)
                operand.evaluateFlat(operand.gatherRows(batch, undecidedRows, undecidedCount)));
      }
      undecidedCount = rowCount - countOnes(decided, rowCount);
    }
    finishResult();
    return result;
  }

  private int retainRowsFrom(int firstOperand, Batch batch, int[] rows, int count) {
    int remainingCount = count;
    for (int index = firstOperand; index < operands.length && remainingCount > 0; index++) {
      remainingCount = operands[index].retainRows(batch, rows, remainingCount);
    }
    return remainingCount;
  }

  private void mergeAllRows(Int64Vector operand) {
    long[] decided = result.getValues();
    long[] values = operand.getValues();
    long flip = conjunction ? 1 : 0;
    int rowCount = result.getRowCount();
    if (operand.mayHaveNulls()) {
      boolean[] nulls = operand.getNulls();
      for (int row = 0; row < rowCount; row++) {
        decided[row] |= (values[row] ^ flip) & (nulls[row] ? 0 : 1);
      }
      result.addNullsFrom(operand);
    } else {
      for (int row = 0; row < rowCount; row++) {
        decided[row] |= values[row] ^ flip;
      }
    }
  }

  private void mergeUndecidedRows(Int64Vector operand) {
    long[] decided = result.getValues();
    long flip = conjunction ? 1 : 0;
    for (int index = 0; index < operand.getRowCount(); index++) {
      if (operand.isNull(index)) {
        result.setNull(undecidedRows[index]);
      } else {
        decided[undecidedRows[index]] = operand.getLong(index) ^ flip;
      }
    }
  }

  private void listUndecidedRows() {
    long[] decided = result.getValues();
    undecidedRows = reserveLength(undecidedRows, result.getRowCount());
    int count = 0;
    for (int row = 0; row < result.getRowCount(); row++) {
      undecidedRows[count] = row;
      count += (int) decided[row] ^ 1;
    }
  }

  private void finishResult() {
    long[] values = result.getValues();
    int rowCount = result.getRowCount();
    if (result.mayHaveNulls()) {
      boolean[] nulls = result.getNulls();
      for (int row = 0; row < rowCount; row++) {
        nulls[row] &= values[row] == 0;
      }
    }
    if (conjunction) {
      for (int row = 0; row < rowCount; row++) {
        values[row] ^= 1;
      }
    }
    result.setBounds(0, 1);
  }

  private static int countOnes(long[] values, int count) {
    long sum = 0;
    for (int row = 0; row < count; row++) {
      sum += values[row];
    }
    return (int) sum;
  }
}
