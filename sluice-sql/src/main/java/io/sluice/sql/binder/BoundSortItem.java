package io.sluice.sql.binder;

import io.sluice.plan.Expression;

/** An ORDER BY item whose expression is bound but not yet a column. */
record BoundSortItem(Expression expression, boolean descending, boolean nullsFirst) {}
