package io.sluice.sql;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.plan.Distribution;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanValidator;
import io.sluice.plan.QueryPlan;
import io.sluice.sql.logical.BoundQuery;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.optimizer.CardinalityEstimator;
import io.sluice.sql.optimizer.LogicalOptimizer;
import io.sluice.sql.stage.PlanScale;
import io.sluice.sql.stage.StagePlanner;
import io.sluice.storage.catalog.CatalogSnapshot;
import java.util.List;
import java.util.stream.IntStream;

/** Turns a bound query into executable plans. */
public final class QueryOptimizer {
  private QueryOptimizer() {}

  /**
   * Returns plans that are valid for any parameter values.
   *
   * @param sampleParameters the values of one execution, by which selectivities are estimated
   */
  public static OptimizedQuery planQuery(
      BoundQuery query,
      CatalogSnapshot catalog,
      List<Value> sampleParameters,
      PlannerSettings settings) {
    CardinalityEstimator estimator = new CardinalityEstimator(catalog, sampleParameters);
    LogicalPlan root =
        new LogicalOptimizer(query.allocator(), estimator, settings.appliesRewrites())
            .optimizeQuery(query);
    QueryPlan singleStagePlan = planStages(query, root, estimator, PlanScale.SINGLE_INSTANCE);
    // Only large tenants get parallel plans, and their tables are too large to broadcast.
    CardinalityEstimator parallelEstimator = estimator.assumeLargeTenant();
    QueryPlan distributedPlan = planStages(query, root, parallelEstimator, PlanScale.DISTRIBUTED);
    QueryPlan singleWorkerPlan =
        singleStagePlan.getFinalStage().listNodes(PlanNode.Join.class).isEmpty()
            ? distributedPlan
            : planStages(query, root, parallelEstimator, PlanScale.SINGLE_WORKER);
    QueryPlan widePlan =
        countBroadcasts(distributedPlan) == 0
            ? distributedPlan
            : planStages(query, root, parallelEstimator, PlanScale.WIDE);
    return new OptimizedQuery(
        singleStagePlan,
        singleWorkerPlan,
        distributedPlan,
        countBroadcasts(widePlan) == countBroadcasts(distributedPlan) ? distributedPlan : widePlan);
  }

  private static long countBroadcasts(QueryPlan plan) {
    return plan.stages().stream()
        .filter(stage -> stage.output() instanceof Distribution.Broadcast)
        .count();
  }

  private static QueryPlan planStages(
      BoundQuery query, LogicalPlan root, CardinalityEstimator estimator, PlanScale scale) {
    List<Column> columns =
        IntStream.range(0, query.outputs().size())
            .mapToObj(index ->
                new Column(query.outputNames().get(index), query.outputs().get(index).type()))
            .toList();
    QueryPlan plan =
        new StagePlanner(query.allocator(), estimator, scale)
            .planStages(root, query.outputs(), columns);
    PlanValidator.validatePlan(plan);
    return plan;
  }
}
