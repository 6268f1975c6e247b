package io.sluice.sql.binder;

import io.sluice.sql.ast.WindowNode;
import java.util.List;
import java.util.Map;

/**
 * What the expressions over one FROM clause share: its names, its plan, and the calls that wait for
 * their phase of evaluation.
 *
 * @param inputOrder the order of the FROM clause if that is one sorted subquery. SQL does not
 *     promise to keep it, but PostgreSQL does and applications rely on that
 */
record QueryBlock(
    Environment environment,
    Scope scope,
    PlanBuilder builder,
    List<BoundSortItem> inputOrder,
    Grouping grouping,
    WindowCalls windowCalls,
    SetReturningCalls setReturningCalls) {

  static QueryBlock createBlock(
      Environment environment, FromItem input, Map<String, WindowNode> windows) {
    BindContext context = environment.context();
    PlanBuilder builder = new PlanBuilder(context, input.plan());
    return new QueryBlock(
        environment,
        input.scope(),
        builder,
        BoundSortItem.convertKeys(input.order()),
        new Grouping(context, builder),
        new WindowCalls(context, builder, windows),
        new SetReturningCalls(context, builder));
  }

  /** Creates a block for expressions that see only the columns of enclosing queries. */
  static QueryBlock createWithoutInput(Environment environment) {
    return createBlock(environment, FromItem.SINGLE_ROW, Map.of());
  }

  ExpressionBinder createBinder(Clause clause) {
    return new ExpressionBinder(this, clause);
  }
}
