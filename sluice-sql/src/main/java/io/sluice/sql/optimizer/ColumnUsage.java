package io.sluice.sql.optimizer;

import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Recursion;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.Union;
import io.sluice.sql.logical.LogicalPlan.Window;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the columns that a node reads in order to compute those that its consumers use. */
final class ColumnUsage {
  private ColumnUsage() {}

  /**
   * Adds to {@code used} what {@code plan} itself reads, given that its consumers read {@code
   * used}.
   */
  static void addReadColumns(LogicalPlan plan, Set<ColumnReference> used) {
    switch (plan) {
      case Project project -> addExpressions(selectUsed(project.assignments(), used), used);
      case Aggregate aggregate -> {
        used.addAll(aggregate.keys());
        for (AggregateCall call : selectUsed(aggregate.calls(), used)) {
          addExpressions(call.arguments(), used);
          addKeys(call.orderKeys(), used);
          if (call.filter() != null) {
            used.add(call.filter());
          }
        }
      }
      case Window window -> {
        List<WindowCall> calls = selectUsed(window.calls(), used);
        if (!calls.isEmpty()) {
          calls.forEach(call -> addExpressions(call.listOperands(), used));
          used.addAll(window.partitionKeys());
          addKeys(window.orderKeys(), used);
          addKeys(window.tieBreakers(), used);
        }
      }
      case Sort sort -> {
        addKeys(sort.keys(), used);
        used.addAll(sort.tieBreakers());
      }
      case Union union ->
          IntStream.range(0, union.outputs().size())
              .filter(index -> used.contains(union.outputs().get(index)))
              .forEach(
                  index -> union.inputColumns().forEach(columns -> used.add(columns.get(index))));
      case Recursion recursion -> {
        used.addAll(recursion.anchorColumns());
        used.addAll(recursion.stepColumns());
      }
      default ->
          PlanRewriter.visitExpressions(
              plan, expression -> Expressions.collectColumns(expression, used));
    }
  }

  private static <T> List<T> selectUsed(
      List<Assignment<T>> assignments, Set<ColumnReference> used) {
    return assignments.stream()
        .filter(each -> used.contains(each.column()))
        .map(Assignment::value)
        .toList();
  }

  private static void addExpressions(List<Expression> expressions, Set<ColumnReference> used) {
    expressions.forEach(expression -> Expressions.collectColumns(expression, used));
  }

  private static void addKeys(List<SortKey> keys, Set<ColumnReference> used) {
    keys.forEach(key -> used.add(key.column()));
  }
}
