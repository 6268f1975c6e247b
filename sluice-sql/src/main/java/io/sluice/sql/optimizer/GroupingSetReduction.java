package io.sluice.sql.optimizer;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Aggregates by all keys of a ROLLUP or CUBE before its rows are copied for each grouping set, so
 * that the copies are of groups instead of input rows. If those groups are many, the finest set
 * gets a scan of its own instead.
 */
final class GroupingSetReduction {
  private static final double MIN_SEPARATED_GROUP_COUNT = 1 << 20;

  private GroupingSetReduction() {}

  static LogicalPlan reduceGroupingSets(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    LogicalPlan rewritten =
        PlanRewriter.mapInputs(plan, input -> reduceGroupingSets(input, allocator, estimator));
    if (!(rewritten instanceof LogicalPlan.Aggregate aggregate
        && aggregate.input() instanceof LogicalPlan.Expand expand
        && AggregateSplit.canSplit(aggregate))) {
      return rewritten;
    }
    Set<ColumnReference> keys = collectKeys(expand.rows());
    if (keys.isEmpty() || expand.rows().stream().noneMatch(row -> row.containsAll(keys))) {
      return rewritten;
    }
    List<List<Expression>> coarserRows =
        expand.rows().stream().filter(row -> !row.containsAll(keys)).toList();
    if (!coarserRows.isEmpty()
        && coarserRows.size() == expand.rows().size() - 1
        && !collectKeys(coarserRows).equals(keys)
        && Set.copyOf(aggregate.keys()).equals(Set.copyOf(expand.added()))
        && Plans.isFilteredScan(expand.input())
        && !Plans.isNondeterministic(aggregate)
        && !Plans.isCorrelated(aggregate)
        && estimator.estimateGroupCount(expand.input(), List.copyOf(keys))
            >= MIN_SEPARATED_GROUP_COUNT) {
      PlanCopy coarser =
          PlanCopy.createCopy(
              Plans.replaceInput(
                  aggregate, new LogicalPlan.Expand(expand.input(), coarserRows, expand.added())),
              allocator);
      PlanCopy finest = PlanCopy.createCopy(aggregateFinestSet(aggregate, expand, keys), allocator);
      List<ColumnReference> outputs = aggregate.getOutputs();
      return new LogicalPlan.Union(
          List.of(finest.plan(), reduceGroupingSets(coarser.plan(), allocator, estimator)),
          Stream.of(finest, coarser)
              .map(copy -> outputs.stream().map(copy::getColumn).toList())
              .toList(),
          outputs);
    }
    AggregateSplit split = new AggregateSplit(aggregate, allocator);
    return split.addUpperAggregate(
        Plans.replaceInput(expand, split.addLowerAggregate(expand.input(), List.copyOf(keys))));
  }

  private static LogicalPlan aggregateFinestSet(
      LogicalPlan.Aggregate aggregate, LogicalPlan.Expand expand, Set<ColumnReference> keys) {
    List<Expression> values =
        expand.rows().stream().filter(row -> row.containsAll(keys)).findFirst().orElseThrow();
    return new LogicalPlan.Project(
        new LogicalPlan.Aggregate(expand.input(), List.copyOf(keys), aggregate.calls()),
        IntStream.range(0, values.size())
            .mapToObj(index -> new Assignment<>(expand.added().get(index), values.get(index)))
            .toList());
  }

  private static Set<ColumnReference> collectKeys(List<List<Expression>> rows) {
    Set<ColumnReference> keys = new LinkedHashSet<>();
    rows.forEach(row -> row.forEach(value -> Expressions.collectColumns(value, keys)));
    return keys;
  }
}
