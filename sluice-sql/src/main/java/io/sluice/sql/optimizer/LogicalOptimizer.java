package io.sluice.sql.optimizer;

import io.sluice.sql.logical.BoundQuery;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;

/** Applies the logical rewrites in order. */
public final class LogicalOptimizer {
  private final ColumnAllocator allocator;
  private final CardinalityEstimator estimator;
  private final boolean appliesRewrites;

  /** Without {@code appliesRewrites}, only the steps that the result depends on run. */
  public LogicalOptimizer(
      ColumnAllocator allocator, CardinalityEstimator estimator, boolean appliesRewrites) {
    this.allocator = allocator;
    this.estimator = estimator;
    this.appliesRewrites = appliesRewrites;
  }

  /** Returns an equivalent plan without dependent joins, whose joins build their right input. */
  public LogicalPlan optimizeQuery(BoundQuery query) {
    LogicalPlan plan = query.root();
    if (appliesRewrites) {
      plan = GroupingSetReduction.reduceGroupingSets(plan, allocator);
    }
    return optimizeDecorrelated(new Decorrelator(allocator).decorrelatePlan(plan));
  }

  private LogicalPlan optimizeDecorrelated(LogicalPlan plan) {
    if (!appliesRewrites) {
      return plan;
    }
    return optimizeJoins(
        SubplanSharing.shareSubplans(PredicatePushdown.pushPredicates(plan), this::optimizeJoins));
  }

  private LogicalPlan optimizeJoins(LogicalPlan plan) {
    JoinOrderer orderer = new JoinOrderer(estimator);
    LogicalPlan optimized = orderer.placeSemiJoins(plan);
    optimized = EagerAggregation.aggregateEagerly(optimized, allocator, estimator);
    optimized = new SemiJoinReduction(estimator, allocator).reduceAggregates(optimized);
    return orderer.orderJoins(orderer.placeSemiJoins(optimized));
  }
}
