package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.optimizer.PlanRewriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a subquery from dividing by zero or parsing invalid text for outer rows that do not
 * evaluate it. Each such call becomes conditional on a flag of the outer row, so the subquery is
 * correlated with that flag, and runs at most once more for each of its other outer values.
 */
final class SubqueryGuard {
  private final Supplier<Expression> flagFactory;
  private @Nullable Expression flag;

  /** {@code flagFactory} returns a column of the outer query, or a row-independent expression. */
  SubqueryGuard(Supplier<Expression> flagFactory) {
    this.flagFactory = flagFactory;
  }

  /** Returns the flag, or TRUE if no call needs one. */
  Expression getFlag() {
    return flag == null ? Expressions.TRUE : flag;
  }

  LogicalPlan guardPlan(LogicalPlan plan) {
    // All references to a WITH query must stay alike.
    if (plan instanceof LogicalPlan.WithReference || plan instanceof LogicalPlan.Recursion) {
      return plan;
    }
    LogicalPlan node = PlanRewriter.mapInputs(plan, this::guardPlan);
    return switch (node) {
      case LogicalPlan.Project _, LogicalPlan.Filter _, LogicalPlan.Join _ ->
          PlanRewriter.mapExpressions(node, this::guardExpression);
      default -> node;
    };
  }

  private Expression guardExpression(Expression expression) {
    if (!(expression instanceof Call call) || mayBeJoinKey(call)) {
      return expression;
    }
    if (!mayFail(call)) {
      return new Call(
          call.name(), call.arguments().stream().map(this::guardExpression).toList(), call.type());
    }
    if (flag == null) {
      flag = flagFactory.get();
    }
    return Expressions.createCall(
        FunctionNames.CASE, call.type(), flag, call, Expressions.createNull(call.type()));
  }

  /** An outer column in both operands of an equality would turn a hash join into a nested loop. */
  private static boolean mayBeJoinKey(Call call) {
    return call.name().equals(FunctionNames.EQUAL)
        && call.arguments().stream().noneMatch(Expressions::isRowIndependent);
  }

  private static boolean mayFail(Call call) {
    return switch (call.name()) {
      case "/", "%" ->
          call.getArgument(1) instanceof Expression.ColumnReference
              || (call.getArgument(1) instanceof Call divisor && !divisor.name().equals("nullif"));
      case FunctionNames.CAST ->
          call.getArgument(0).type().equals(DataType.TEXT)
              && call.type().getLayout() != Layout.BYTES;
      default -> false;
    };
  }
}
