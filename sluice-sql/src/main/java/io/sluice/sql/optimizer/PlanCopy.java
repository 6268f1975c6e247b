package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.replaceColumns;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A copy of a plan with new columns, for a rewrite that evaluates the plan a second time. */
record PlanCopy(LogicalPlan plan, Map<ColumnReference, ColumnReference> renamedColumns) {

  /** Copies {@code original}. References to enclosing queries are kept. */
  static PlanCopy createCopy(LogicalPlan original, ColumnAllocator allocator) {
    // Allocating in the original order keeps the order in which columns break ties.
    List<ColumnReference> defined = new ArrayList<>(Plans.collectDefinedColumns(original));
    defined.sort(Comparator.comparingInt(ColumnReference::index));
    PlanningBudget.chargeMemory((long) PlanningBudget.NODE_BYTES * defined.size());
    Plans.chargeExpressions(Plans.listExpressions(original));
    Map<ColumnReference, ColumnReference> renamed = new HashMap<>();
    defined.forEach(column -> renamed.put(column, allocator.allocateColumn(column.type())));
    return new PlanCopy(
        PlanRewriter.renameColumns(original, column -> renamed.getOrDefault(column, column)),
        renamed);
  }

  /** Returns the copy's counterpart of {@code column}. */
  ColumnReference getColumn(ColumnReference column) {
    return renamedColumns.getOrDefault(column, column);
  }

  Expression translateExpression(Expression expression) {
    return replaceColumns(expression, this::getColumn);
  }
}
