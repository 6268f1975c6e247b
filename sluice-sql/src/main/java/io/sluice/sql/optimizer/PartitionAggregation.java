package io.sluice.sql.optimizer;

import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.plan.WindowCall;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import java.util.List;

/**
 * Replaces a window of aggregates over whole partitions with a join to their groups. That reads the
 * input twice, but neither stores nor sorts it.
 */
final class PartitionAggregation {
  private static final double MIN_ROWS_PER_PARTITION = 8;

  private PartitionAggregation() {}

  static LogicalPlan joinPartitionTotals(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    LogicalPlan rewritten =
        PlanRewriter.mapInputs(plan, input -> joinPartitionTotals(input, allocator, estimator));
    if (!(rewritten instanceof LogicalPlan.Window window)
        || !window.orderKeys().isEmpty()
        || !window.calls().stream().allMatch(call -> aggregatesPartition(call.value()))
        || !Plans.isFilteredScan(window.input())
        || Plans.isNondeterministic(window.input())
        || window.partitionKeys().stream()
            .anyMatch(key -> isNearlyUnique(key, window.input(), estimator))) {
      return rewritten;
    }
    PlanCopy copy = PlanCopy.createCopy(window.input(), allocator);
    List<ColumnReference> keys = window.partitionKeys().stream().distinct().toList();
    LogicalPlan totals =
        new LogicalPlan.Aggregate(
            copy.plan(),
            keys.stream().map(copy::getColumn).toList(),
            window.calls().stream()
                .map(call ->
                    new Assignment<>(
                        call.column(),
                        convertCall(call.value()).mapExpressions(copy::translateExpression)))
                .toList());
    List<Expression> equalities =
        keys.stream()
            .<Expression>map(key ->
                Expressions.createPredicate(
                    FunctionNames.IS_NOT_DISTINCT_FROM, key, copy.getColumn(key)))
            .toList();
    return new LogicalPlan.Join(
        JoinType.INNER, window.input(), totals, Expressions.combineConjuncts(equalities));
  }

  /** Each key is judged by itself, because the estimate for correlated keys is far too high. */
  private static boolean isNearlyUnique(
      ColumnReference key, LogicalPlan input, CardinalityEstimator estimator) {
    return estimator.estimateRowCount(input)
        < MIN_ROWS_PER_PARTITION * estimator.estimateGroupCount(input, List.of(key));
  }

  /** Without ORDER BY, all rows of a partition are peers. */
  private static boolean aggregatesPartition(WindowCall call) {
    return AggregateCatalog.isAggregate(call.name())
        && !AggregateCatalog.isOrderSensitive(call.name())
        && call.frame().equals(WindowCall.Frame.DEFAULT);
  }

  private static AggregateCall convertCall(WindowCall call) {
    return new AggregateCall(
        call.name(), call.arguments(), false, call.filter(), List.of(), call.type());
  }
}
