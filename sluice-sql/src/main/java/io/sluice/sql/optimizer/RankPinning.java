package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.ScanPredicate;
import io.sluice.plan.WindowCall;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes the literal in {@code row_number() OVER (...) = 1} a constant of the plan, so that the
 * stage planner can select each partition's first row without a sort. The LIMIT of a correlated
 * subquery becomes such a test, and is pinned too.
 */
public final class RankPinning {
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
    LogicalPlan pinned = pinLimits(root, constantReader);
    return rowNumbers.isEmpty()
        ? pinned
        : PlanRewriter.mapAllExpressions(
            pinned, expression -> Expressions.rewriteBottomUp(expression, pinLiteral));
  }

  /** Returns whether {@code call} is a {@code row_number} that {@code predicate} equates with 1. */
  public static boolean keepsOnlyFirstRow(Expression predicate, Assignment<WindowCall> call) {
    return call.value().name().equals("row_number")
        && Expressions.splitConjuncts(predicate).stream()
            .anyMatch(conjunct -> equatesWithOne(conjunct, call.column()));
  }

  private static boolean equatesWithOne(Expression conjunct, ColumnReference rank) {
    return ColumnTest.matchConjunct(conjunct) instanceof ColumnTest test
        && test.column().equals(rank)
        && test.comparison() == ScanPredicate.Comparison.EQUAL
        && test.operands().getFirst()
            instanceof Expression.Constant(Value.Int64(long value), DataType type)
        && type.isInteger()
        && value == 1;
  }

  private static LogicalPlan pinLimits(
      LogicalPlan plan, Function<Expression, @Nullable Value> constantReader) {
    LogicalPlan node = PlanRewriter.mapInputs(plan, input -> pinLimits(input, constantReader));
    return node instanceof LogicalPlan.Limit(LogicalPlan.Sort sort, var offset, Expression limit)
            && offset == null
            && limit != null
            && Plans.isCorrelated(sort)
            && constantReader.apply(limit) instanceof Value.Int64(long rowCount)
        ? new LogicalPlan.Limit(sort, null, Expressions.createBigint(rowCount))
        : node;
  }
}
