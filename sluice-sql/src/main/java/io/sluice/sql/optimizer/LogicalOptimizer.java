package io.sluice.sql.optimizer;

import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;

/** Applies the logical rewrites in order. */
public final class LogicalOptimizer {
  private LogicalOptimizer() {}

  /** Returns an equivalent plan without dependent joins, whose joins build their right input. */
  public static LogicalPlan optimizePlan(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    JoinOrderer orderer = new JoinOrderer(estimator);
    LogicalPlan optimized = new Decorrelator(allocator).decorrelatePlan(plan);
    optimized = PredicatePushdown.pushPredicates(optimized);
    optimized = orderer.placeSemiJoins(optimized);
    optimized = new SemiJoinReduction(estimator, allocator).reduceAggregates(optimized);
    return orderer.orderJoins(orderer.placeSemiJoins(optimized));
  }
}
