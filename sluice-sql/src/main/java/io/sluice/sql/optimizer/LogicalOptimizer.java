package io.sluice.sql.optimizer;

import io.sluice.columnar.Column;
import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.sql.logical.BoundQuery;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;

/** Applies the logical rewrites in order. */
public final class LogicalOptimizer {
  private final ColumnAllocator allocator;
  private final CardinalityEstimator estimator;
  private final boolean appliesRewrites;
  private final BoundQuery query;

  /** Without {@code appliesRewrites}, only the steps that the result depends on run. */
  public LogicalOptimizer(
      BoundQuery query, CardinalityEstimator estimator, boolean appliesRewrites) {
    this.query = query;
    this.allocator = query.allocator();
    this.estimator = estimator;
    this.appliesRewrites = appliesRewrites;
  }

  /** Returns an equivalent plan without dependent joins, whose joins build their right input. */
  public LogicalPlan optimizeQuery(
      CatalogMetadata catalog, BiPredicate<String, Column> derivedColumnAdmission) {
    LogicalPlan plan = JsonOrdering.convertSortKeys(query.root(), allocator);
    plan = Predicates.removeUnreachedConjuncts(plan);
    plan = OuterValues.correlateVolatileCalls(plan, allocator);
    plan = RowOrdering.makeOrdersExplicit(plan, query.outputs(), allocator);
    plan = TieBreaking.chooseTieBreakers(plan, query.outputs(), allocator);
    plan = DocumentConversion.addConversions(plan, query.outputs(), allocator, estimator);
    plan = ExactCountSubstitution.substituteCounts(plan, estimator);
    plan = DistinctRepresentatives.filterRepresentatives(plan, allocator);
    plan = NondeterministicSharing.shareSubplans(plan, allocator, this::decorrelatePlan);
    if (appliesRewrites) {
      plan = SubqueryPostponement.postponeSubqueries(plan, allocator);
      plan = PathPostponement.postponePaths(plan, query.constantReader(), allocator);
      plan = JoinKeyAliasing.aliasKeys(plan, catalog, derivedColumnAdmission);
      plan =
          new PathPushdown(plan, query.constantReader(), derivedColumnAdmission, allocator)
              .pushPaths(plan);
      plan = GroupingSetReduction.reduceGroupingSets(plan, allocator, estimator);
      plan = PercentileSharing.sharePercentiles(plan, allocator);
      plan = RankPinning.pinRanks(plan, query.constantReader());
    }
    return decorrelatePlan(plan);
  }

  private LogicalPlan decorrelatePlan(LogicalPlan plan) {
    // A subquery may be decorrelated before its own subqueries, which a spool can then contain.
    return optimizeDecorrelated(
        new Decorrelator(allocator, new Reevaluation(allocator, this::decorrelatePlan))
            .decorrelatePlan(appliesRewrites ? SubqueryPlacement.placeSubqueries(plan) : plan));
  }

  private LogicalPlan optimizeDecorrelated(LogicalPlan plan) {
    if (!appliesRewrites) {
      // Two evaluations of such a limit could keep different rows.
      return SubplanSharing.shareSubplans(
          plan,
          node -> SubplanSharing.isShareable(node) && Plans.hasUnorderedLimit(node),
          allocator,
          UnaryOperator.identity());
    }
    return optimizeJoins(
        SubplanSharing.shareSubplans(
            PredicatePushdown.pushPredicates(plan),
            SubplanSharing::isShareable,
            allocator,
            this::optimizeJoins));
  }

  private LogicalPlan optimizeJoins(LogicalPlan plan) {
    JoinOrderer orderer = new JoinOrderer(estimator);
    LogicalPlan optimized = DefaultValueSums.separateDefaults(plan, allocator);
    optimized = MixedScaleSums.fixScales(optimized, query.constantReader(), allocator);
    optimized = ConditionalAggregation.convertToFilters(optimized, allocator);
    optimized = RollingAggregation.aggregateByCells(optimized, allocator, estimator);
    optimized = AsOfJoin.addNearestKeys(optimized, allocator, estimator);
    optimized = orderer.placeSemiJoins(orderer.postponeLeftJoins(optimized));
    optimized = SubqueryPostponement.postponeJoins(optimized, allocator, estimator);
    optimized = PartitionAggregation.joinPartitionTotals(optimized, allocator, estimator);
    optimized = DistinctSeparation.separateCalls(optimized, allocator, estimator);
    optimized = EagerAggregation.aggregateEagerly(optimized, allocator, estimator);
    optimized = DependentKeys.postponeKeys(optimized, allocator);
    optimized = LinearSums.shareSums(optimized, allocator, estimator);
    optimized = new SemiJoinReduction(estimator, allocator).reduceAggregates(optimized);
    return MembershipTests.convertDisjunctions(
        orderer.orderJoins(orderer.placeSemiJoins(optimized)));
  }
}
