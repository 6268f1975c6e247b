package io.sluice.sql.binder;

import io.sluice.plan.SortKey;
import io.sluice.sql.logical.LogicalPlan;
import java.util.List;

/**
 * A bound FROM clause or a part of one.
 *
 * @param order the ORDER BY of a subquery, otherwise empty
 */
record FromItem(LogicalPlan plan, Scope scope, List<SortKey> order) {
  static final FromItem SINGLE_ROW = new FromItem(PlanBuilder.SINGLE_ROW, Scope.EMPTY);

  FromItem(LogicalPlan plan, Scope scope) {
    this(plan, scope, List.of());
  }
}
