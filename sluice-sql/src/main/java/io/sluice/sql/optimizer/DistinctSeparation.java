package io.sluice.sql.optimizer;

import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expressions;
import io.sluice.plan.JoinType;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives each count of distinct rows in an aggregation without keys its own scan. Scanning again
 * costs less than exchanging a copy of each row, with the columns of all calls, for each call.
 */
final class DistinctSeparation {
  private static final double MIN_DISTINCT_ROW_COUNT = 1 << 14;
  private static final int MAX_ADDED_SCAN_COUNT = 3;

  private DistinctSeparation() {}

  static LogicalPlan separateCalls(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    LogicalPlan rewritten =
        PlanRewriter.mapInputs(plan, input -> separateCalls(input, allocator, estimator));
    if (!(rewritten instanceof LogicalPlan.Aggregate aggregate)
        || !aggregate.keys().isEmpty()
        || aggregate.calls().stream().filter(call -> call.value().distinct()).count() < 2
        || !Plans.isFilteredScan(aggregate.input())
        || Plans.isNondeterministic(aggregate.input())) {
      return rewritten;
    }
    List<Assignment<AggregateCall>> separated =
        aggregate.calls().stream()
            .filter(call -> hasManyDistinctRows(call.value(), aggregate.input(), estimator))
            .limit(Math.min(MAX_ADDED_SCAN_COUNT, aggregate.calls().size() - 1))
            .toList();
    List<Assignment<AggregateCall>> remaining = new ArrayList<>(aggregate.calls());
    remaining.removeAll(separated);
    LogicalPlan result = new LogicalPlan.Aggregate(aggregate.input(), List.of(), remaining);
    for (Assignment<AggregateCall> call : separated) {
      PlanCopy copy = PlanCopy.createCopy(aggregate.input(), allocator);
      Assignment<AggregateCall> translated =
          new Assignment<>(call.column(), call.value().mapExpressions(copy::translateExpression));
      result =
          new LogicalPlan.Join(
              JoinType.INNER,
              result,
              new LogicalPlan.Aggregate(copy.plan(), List.of(), List.of(translated)),
              Expressions.TRUE);
    }
    return result;
  }

  private static boolean hasManyDistinctRows(
      AggregateCall call, LogicalPlan input, CardinalityEstimator estimator) {
    return call.distinct()
        && call.name().equals("count")
        && call.arguments().size() > 1
        && estimator.estimateGroupCount(input, call.arguments()) >= MIN_DISTINCT_ROW_COUNT;
  }
}
