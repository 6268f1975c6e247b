package io.sluice.execution.reuse;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scan's condition on grouping keys, such as a search text, moved above the aggregation. All of
 * its values then share the states of {@code unfiltered}.
 *
 * @param predicate over the keys, which are the first columns of every batch of a state
 */
record GroupFilter(PlanNode.Aggregate unfiltered, Expression predicate) {
  static @Nullable GroupFilter extractFilter(PlanNode.Aggregate node) {
    if (!(node.input() instanceof PlanNode.Scan scan) || scan.filter() == null) {
      return null;
    }
    List<Integer> keys = node.keyIndexes();
    List<Expression> moved = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(scan.filter())) {
      List<Integer> columns =
          Expressions.collectColumns(conjunct).stream().map(ColumnReference::index).toList();
      boolean isMovable =
          !columns.isEmpty() && keys.containsAll(columns) && !Expressions.isVolatile(conjunct);
      (isMovable ? moved : kept).add(conjunct);
    }
    if (moved.isEmpty()) {
      return null;
    }
    PlanNode.Scan unfilteredScan =
        scan.withFilters(
            kept.isEmpty() ? null : Expressions.combineConjuncts(kept), scan.runtimeFilters());
    return new GroupFilter(
        new PlanNode.Aggregate(unfilteredScan, node.step(), keys, node.calls(), node.types()),
        Expressions.replaceColumns(
            Expressions.combineConjuncts(moved),
            column -> new ColumnReference(keys.indexOf(column.index()), column.type())));
  }
}
