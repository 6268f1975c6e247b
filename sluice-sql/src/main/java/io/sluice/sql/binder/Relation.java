package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.sql.logical.LogicalPlan;
import java.util.List;
import java.util.Map;

/**
 * A bound query.
 *
 * @param untypedValues the untyped literals of its select list, by column index. They are text in
 *     {@code plan}, but a set operation may give them another type
 */
record Relation(
    LogicalPlan plan,
    List<ColumnReference> columns,
    List<String> names,
    Map<Integer, Expression> untypedValues) {

  Relation(LogicalPlan plan, List<ColumnReference> columns, List<String> names) {
    this(plan, columns, names, Map.of());
  }
}
