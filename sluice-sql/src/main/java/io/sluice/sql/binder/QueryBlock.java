package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.sql.ast.WindowNode;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What the expressions over one FROM clause share: its names, its plan, and the calls that wait for
 * their phase of evaluation.
 */
record QueryBlock(
    Environment environment,
    Scope scope,
    PlanBuilder builder,
    Grouping grouping,
    WindowCalls windowCalls,
    SetReturningCalls setReturningCalls,
    Set<Expression> volatileOperands,
    ItemAliases itemAliases) {

  static QueryBlock createBlock(
      Environment environment, FromItem input, Map<String, WindowNode> windows) {
    BindContext context = environment.context();
    PlanBuilder builder = new PlanBuilder(context, input.plan());
    return new QueryBlock(
        environment,
        input.scope(),
        builder,
        new Grouping(context, builder),
        new WindowCalls(context, builder, windows),
        new SetReturningCalls(context, builder),
        new HashSet<>(),
        new ItemAliases());
  }

  /** Creates a block for expressions that see only the columns of enclosing queries. */
  static QueryBlock createWithoutInput(Environment environment) {
    return createBlock(environment, FromItem.SINGLE_ROW, Map.of());
  }

  ExpressionBinder createBinder(Clause clause) {
    return new ExpressionBinder(this, clause);
  }
}
