package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import io.sluice.sql.logical.LogicalPlan;
import java.util.List;
import java.util.Map;

/**
 * A bound query.
 *
 * @param order the keys of its ORDER BY, which need not be among {@code columns}
 * @param untypedValues the untyped literals of its select list, by column index. They are text in
 *     {@code plan}, but a set operation may give them another type
 */
record Relation(
    LogicalPlan plan,
    List<ColumnReference> columns,
    List<String> names,
    List<SortKey> order,
    Map<Integer, Expression> untypedValues) {

  Relation(LogicalPlan plan, List<ColumnReference> columns, List<String> names) {
    this(plan, columns, names, List.of(), Map.of());
  }
}
