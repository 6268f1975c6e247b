package io.sluice.sql.optimizer;

import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;

/** Applies the logical rewrites in order. */
public final class LogicalOptimizer {
  private LogicalOptimizer() {}

  /** Returns an equivalent plan without dependent joins, whose joins build their right input. */
  public static LogicalPlan optimizePlan(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    LogicalPlan optimized = GroupingSetReduction.reduceGroupingSets(plan, allocator);
    optimized = new Decorrelator(allocator).decorrelatePlan(optimized);
    optimized = PredicatePushdown.pushPredicates(optimized);
    optimized =
        SubplanSharing.shareSubplans(
            optimized, source -> optimizeJoins(source, allocator, estimator));
    return optimizeJoins(optimized, allocator, estimator);
  }

  private static LogicalPlan optimizeJoins(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    JoinOrderer orderer = new JoinOrderer(estimator);
    LogicalPlan optimized = orderer.placeSemiJoins(plan);
    optimized = EagerAggregation.aggregateEagerly(optimized, allocator, estimator);
    optimized = new SemiJoinReduction(estimator, allocator).reduceAggregates(optimized);
    return orderer.orderJoins(orderer.placeSemiJoins(optimized));
  }
}
