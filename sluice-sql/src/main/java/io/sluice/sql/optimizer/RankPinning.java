package io.sluice.sql.optimizer;

import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.LogicalPlan;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes the literal in {@code row_number() OVER (...) = 1} a constant of the plan, so that the
 * stage planner can select each partition's first row without a sort.
 */
final class RankPinning {
  private RankPinning() {}

  static LogicalPlan pinRanks(
      LogicalPlan root, Function<Expression, @Nullable Value> constantReader) {
    Set<Expression> rowNumbers = new HashSet<>();
    Plans.visitNodes(
        root,
        plan -> {
          if (plan instanceof LogicalPlan.Window window && !window.partitionKeys().isEmpty()) {
            window.calls().stream()
                .filter(call -> call.value().name().equals("row_number"))
                .forEach(call -> rowNumbers.add(call.column()));
          }
        });
    UnaryOperator<Expression> pinLiteral =
        expression ->
            expression instanceof Expression.Call call
                    && call.name().equals(FunctionNames.EQUAL)
                    && rowNumbers.contains(call.getArgument(0))
                    && call.getArgument(1) instanceof Expression.Parameter literal
                    && constantReader.apply(literal) instanceof Value value
                ? Expressions.createPredicate(
                    FunctionNames.EQUAL,
                    call.getArgument(0),
                    new Expression.Constant(value, literal.type()))
                : expression;
    return rowNumbers.isEmpty()
        ? root
        : PlanRewriter.mapAllExpressions(
            root, expression -> Expressions.rewriteBottomUp(expression, pinLiteral));
  }
}
