package io.sluice.sql.optimizer;

import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Aggregates by all keys of a ROLLUP or CUBE before its rows are copied for each grouping set, so
 * that the copies are of groups instead of input rows. The choice uses no statistics, because a sum
 * of floating-point sums is rounded twice.
 */
final class GroupingSetReduction {
  private GroupingSetReduction() {}

  static LogicalPlan reduceGroupingSets(LogicalPlan plan, ColumnAllocator allocator) {
    LogicalPlan rewritten =
        PlanRewriter.mapInputs(plan, input -> reduceGroupingSets(input, allocator));
    if (!(rewritten instanceof LogicalPlan.Aggregate aggregate
        && aggregate.input() instanceof LogicalPlan.Expand expand
        && AggregateSplit.canSplit(aggregate))) {
      return rewritten;
    }
    Set<ColumnReference> keys = new LinkedHashSet<>();
    expand.rows().forEach(row -> row.forEach(value -> Expressions.collectColumns(value, keys)));
    if (keys.isEmpty() || expand.rows().stream().noneMatch(row -> row.containsAll(keys))) {
      return rewritten;
    }
    AggregateSplit split = new AggregateSplit(aggregate, allocator);
    return split.addUpperAggregate(
        Plans.replaceInput(expand, split.addLowerAggregate(expand.input(), List.copyOf(keys))));
  }
}
