package io.sluice.sql.optimizer;

import io.sluice.columnar.Layout;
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

/**
 * Aggregates by all keys of a ROLLUP or CUBE before its rows are copied for each grouping set, so
 * that the copies are of groups instead of input rows. If those groups are many, the finest set
 * gets a scan of its own instead. So does each set if there is no finest one, or a call cannot be
 * split.
 */
final class GroupingSetReduction {
  private static final double MIN_SEPARATED_GROUP_COUNT = 1 << 20;

  private static final int MAX_SEPARATED_SET_COUNT = 8;

  private GroupingSetReduction() {}

  static LogicalPlan reduceGroupingSets(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    LogicalPlan rewritten =
        PlanRewriter.mapInputs(plan, input -> reduceGroupingSets(input, allocator, estimator));
    if (!(rewritten instanceof LogicalPlan.Aggregate aggregate
        && aggregate.input() instanceof LogicalPlan.Expand expand)) {
      return rewritten;
    }
    Set<ColumnReference> keys = collectKeys(expand.rows());
    if (keys.isEmpty()) {
      return rewritten;
    }
    if (!AggregateSplit.canSplit(aggregate)
        || expand.rows().stream().noneMatch(row -> row.containsAll(keys))) {
      return expand.rows().size() <= MAX_SEPARATED_SET_COUNT
              && canRepeatScan(aggregate, expand)
              && isCheapScan(expand.input())
          ? uniteCopies(
              aggregate,
              expand.rows().stream().map(row -> aggregateOneSet(aggregate, expand, row)).toList(),
              allocator)
          : rewritten;
    }
    List<List<Expression>> coarserRows =
        expand.rows().stream().filter(row -> !row.containsAll(keys)).toList();
    if (!coarserRows.isEmpty()
        && coarserRows.size() == expand.rows().size() - 1
        && !collectKeys(coarserRows).equals(keys)
        && canRepeatScan(aggregate, expand)
        && estimator.estimateGroupCount(expand.input(), List.copyOf(keys))
            >= MIN_SEPARATED_GROUP_COUNT) {
      LogicalPlan coarser =
          Plans.replaceInput(
              aggregate, new LogicalPlan.Expand(expand.input(), coarserRows, expand.added()));
      List<Expression> finestRow =
          expand.rows().stream().filter(row -> row.containsAll(keys)).findFirst().orElseThrow();
      return uniteCopies(
          aggregate,
          List.of(
              aggregateOneSet(aggregate, expand, finestRow),
              reduceGroupingSets(coarser, allocator, estimator)),
          allocator);
    }
    AggregateSplit split = new AggregateSplit(aggregate, allocator);
    return split.addUpperAggregate(
        Plans.replaceInput(expand, split.addLowerAggregate(expand.input(), List.copyOf(keys))));
  }

  private static boolean canRepeatScan(LogicalPlan.Aggregate aggregate, LogicalPlan.Expand expand) {
    return Set.copyOf(aggregate.keys()).equals(Set.copyOf(expand.added()))
        && expand.rows().stream().flatMap(List::stream).noneMatch(Expression.Call.class::isInstance)
        && aggregate.calls().stream()
            .flatMap(call -> call.value().arguments().stream())
            .noneMatch(argument -> Plans.readsAny(argument, expand.added()))
        && Plans.isFilteredScan(expand.input())
        && !Plans.isNondeterministic(aggregate)
        && !Plans.isCorrelated(aggregate);
  }

  /** Returns whether no function of a row's string is computed, other than an equality. */
  private static boolean isCheapScan(LogicalPlan scan) {
    return Plans.listExpressions(scan).stream().allMatch(GroupingSetReduction::isCheap);
  }

  private static boolean isCheap(Expression expression) {
    return !(expression instanceof Expression.Call call)
        || Expressions.isRowIndependent(call)
        || ColumnTest.matchConjunct(call) != null
        || call.arguments().stream()
            .allMatch(each ->
                (each.type().getLayout() != Layout.BYTES || Expressions.isRowIndependent(each))
                    && isCheap(each));
  }

  /** Returns the rows of all {@code parts}, which have the outputs of {@code aggregate}. */
  private static LogicalPlan uniteCopies(
      LogicalPlan aggregate, List<LogicalPlan> parts, ColumnAllocator allocator) {
    List<PlanCopy> copies =
        parts.stream().map(part -> PlanCopy.createCopy(part, allocator)).toList();
    List<ColumnReference> outputs = aggregate.getOutputs();
    return new LogicalPlan.Union(
        copies.stream().map(PlanCopy::plan).toList(),
        copies.stream().map(copy -> outputs.stream().map(copy::getColumn).toList()).toList(),
        outputs);
  }

  private static LogicalPlan aggregateOneSet(
      LogicalPlan.Aggregate aggregate, LogicalPlan.Expand expand, List<Expression> values) {
    Set<ColumnReference> keys = collectKeys(List.of(values));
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
