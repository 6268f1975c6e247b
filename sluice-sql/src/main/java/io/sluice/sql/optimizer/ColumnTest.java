package io.sluice.sql.optimizer;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.ScanPredicate.Comparison;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A conjunct that compares one column with values that are fixed for an execution. */
public record ColumnTest(ColumnReference column, Comparison comparison, List<Expression> operands) {
  private static final Map<String, Comparison> COMPARISONS =
      Map.of(
          FunctionNames.EQUAL, Comparison.EQUAL,
          FunctionNames.NOT_EQUAL, Comparison.NOT_EQUAL,
          FunctionNames.LESS, Comparison.LESS,
          FunctionNames.LESS_OR_EQUAL, Comparison.LESS_OR_EQUAL,
          FunctionNames.GREATER, Comparison.GREATER,
          FunctionNames.GREATER_OR_EQUAL, Comparison.GREATER_OR_EQUAL,
          FunctionNames.IN, Comparison.IN,
          FunctionNames.IS_NULL, Comparison.IS_NULL,
          FunctionNames.IS_NOT_NULL, Comparison.IS_NOT_NULL);

  /** Returns the simplified {@code conjunct} as a column test, if it is one. */
  public static @Nullable ColumnTest matchConjunct(Expression conjunct) {
    if (conjunct instanceof ColumnReference column) {
      return new ColumnTest(column, Comparison.EQUAL, List.of(Expressions.TRUE));
    }
    if (!(conjunct instanceof Call call)
        || call.arguments().isEmpty()
        || !(call.getArgument(0) instanceof ColumnReference column)) {
      return null;
    }
    if (call.name().equals(FunctionNames.NOT)) {
      return new ColumnTest(column, Comparison.EQUAL, List.of(Expressions.FALSE));
    }
    Comparison comparison = COMPARISONS.get(call.name());
    List<Expression> operands = call.arguments().subList(1, call.arguments().size());
    return comparison != null && operands.stream().allMatch(Expressions::isRowIndependent)
        ? new ColumnTest(column, comparison, operands)
        : null;
  }

  /** Returns {@code column = ANY (array)} as an IN test whose only operand is the array. */
  public static @Nullable ColumnTest matchArrayMembership(Expression conjunct) {
    if (!(conjunct instanceof Call call)
        || !call.name().equals("any =")
        || !Expressions.isRowIndependent(call.getArgument(1))) {
      return null;
    }
    Expression value = call.getArgument(0);
    if (!value.type().equals(call.getArgument(1).type().element())) {
      return null;
    }
    if (value instanceof Call cast && cast.type().isInteger() && Predicates.isTotalCast(cast)) {
      value = cast.getArgument(0);
    }
    return value instanceof ColumnReference column
        ? new ColumnTest(column, Comparison.IN, List.of(call.getArgument(1)))
        : null;
  }

  /** Returns the column of a {@code conjunct} that {@link #matchConjunct} accepts. */
  static Expression getColumn(Expression conjunct) {
    return conjunct instanceof Call call ? call.getArgument(0) : conjunct;
  }
}
