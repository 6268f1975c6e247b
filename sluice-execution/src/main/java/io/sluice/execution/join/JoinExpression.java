package io.sluice.execution.join;

import io.sluice.execution.expression.CompiledExpression;
import io.sluice.execution.expression.ExpressionCompiler;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import java.util.List;

/**
 * An expression over a pair of rows, compiled for a batch of only the columns that it reads.
 *
 * @param columnIndexes the position of each of those among the left and then the right columns
 */
record JoinExpression(CompiledExpression expression, int[] columnIndexes) {
  static JoinExpression compile(Expression expression) {
    List<ColumnReference> columns = List.copyOf(Expressions.collectColumns(expression));
    Expression renumbered =
        Expressions.replaceColumns(
            expression, column -> new ColumnReference(columns.indexOf(column), column.type()));
    return new JoinExpression(
        ExpressionCompiler.compile(renumbered),
        columns.stream().mapToInt(ColumnReference::index).toArray());
  }
}
