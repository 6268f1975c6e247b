package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.FunctionNames;

/**
 * IS NULL or IS NOT NULL of a string column. Its codes are tested without copying their strings.
 */
final class NullTestEvaluator extends Evaluator {
  private final Evaluator rowEvaluator;
  private final long valueIfNull;
  private final Int64Vector result;

  NullTestEvaluator(
      CompiledExpression expression, EvaluationContext context, CompiledExpression inner) {
    super(expression, context);
    this.rowEvaluator = inner.createEvaluator(context);
    this.valueIfNull = ((Call) expression.getSource()).name().equals(FunctionNames.IS_NULL) ? 1 : 0;
    this.result = (Int64Vector) context.createBuffer(expression.getType());
  }

  static boolean acceptsCall(Call call) {
    return (call.name().equals(FunctionNames.IS_NULL)
            || call.name().equals(FunctionNames.IS_NOT_NULL))
        && call.getArgument(0) instanceof Expression.ColumnReference column
        && column.type().kind() == TypeKind.TEXT;
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    if (!(batch.getColumn(expression.getColumnIndexes()[0]) instanceof DictionaryVector column)) {
      return rowEvaluator.evaluate(batch);
    }
    FlatVector entries = column.getDictionary().getValues();
    int[] codes = column.getCodes();
    long[] target = result.resetRows(batch.getRowCount());
    for (int row = 0, count = batch.getRowCount(); row < count; row++) {
      target[row] = (entries.isNull(codes[row]) ? 0 : 1) ^ valueIfNull;
    }
    result.setBounds(0, 1);
    return result;
  }
}
