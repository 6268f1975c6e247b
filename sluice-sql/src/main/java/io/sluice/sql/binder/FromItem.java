package io.sluice.sql.binder;

import io.sluice.sql.logical.LogicalPlan;

/** A bound FROM clause or a part of one. */
record FromItem(LogicalPlan plan, Scope scope) {
  static final FromItem SINGLE_ROW = new FromItem(PlanBuilder.SINGLE_ROW, Scope.EMPTY);
}
