package io.sluice.sql.catalog;

import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.JoinType;
import io.sluice.plan.SortKey;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Lists a table's columns in their order even if a join with {@code pg_attribute} has no ORDER BY.
 * PostgreSQL's index scans give that order, and ADBC builds a table's schema from it.
 */
public final class AttributeOrder {
  private static final Set<String> KEY_NAMES = Set.of("attrelid", "attnum");

  private AttributeOrder() {}

  /** Returns the plan of a statement with {@code outputs}, sorted if it is such a join. */
  public static LogicalPlan orderAttributes(LogicalPlan plan, List<ColumnReference> outputs) {
    List<SortKey> keys = new ArrayList<>();
    collectKeys(plan, keys);
    return keys.isEmpty()
        ? plan
        : new LogicalPlan.Sort(plan, keys, outputs.stream().distinct().toList());
  }

  private static void collectKeys(LogicalPlan plan, List<SortKey> keys) {
    switch (plan) {
      case LogicalPlan.VirtualScan scan when scan.tableName().equals("pg_catalog.pg_attribute") -> {
        for (int index = 0; index < scan.columns().size(); index++) {
          if (KEY_NAMES.contains(scan.columns().get(index).name())) {
            keys.add(SortKey.createAscending(scan.outputs().get(index)));
          }
        }
      }
      case LogicalPlan.Join join when join.type() != JoinType.INNER -> {}
      case LogicalPlan.Project _, LogicalPlan.Filter _, LogicalPlan.Join _ ->
          plan.getInputs().forEach(input -> collectKeys(input, keys));
      default -> {}
    }
  }
}
