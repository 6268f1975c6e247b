package io.sluice.sql;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanValidator;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.sql.logical.BoundQuery;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.optimizer.CardinalityEstimator;
import io.sluice.sql.optimizer.LogicalOptimizer;
import io.sluice.sql.stage.StagePlanner;
import io.sluice.sql.stage.Topology;
import io.sluice.sql.stage.Topology.ShardUse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Turns a bound query into executable plans. */
public final class QueryOptimizer {
  private static final List<Topology> PARALLEL_TOPOLOGIES =
      List.of(
          Topology.createParallel(1, 1),
          Topology.createParallel(64, 64),
          Topology.createParallel(4, 4),
          Topology.createParallel(4, 1),
          Topology.createSharded(4, ShardUse.JOINS),
          Topology.createSharded(4, ShardUse.ALL),
          Topology.createSharded(4, ShardUse.SERIAL));

  /**
   * Only large tenants get parallel plans, and only this many of their rows get a further worker.
   */
  private static final double ROWS_PER_SCAN_WORKER = 2_000_000;

  private QueryOptimizer() {}

  /**
   * Returns plans that are valid for any parameter values.
   *
   * @param sampleParameters the values of one execution, by which selectivities are estimated
   */
  public static OptimizedQuery planQuery(
      BoundQuery query,
      CatalogMetadata catalog,
      List<Value> sampleParameters,
      PlannerSettings settings) {
    CardinalityEstimator estimator =
        new CardinalityEstimator(query.root(), catalog, sampleParameters);

    LogicalPlan root =
        new LogicalOptimizer(query, estimator, settings.appliesRewrites())
            .optimizeQuery(catalog, settings.derivedColumnAdmission());
    QueryPlan singleStagePlan = planStages(query, root, estimator, Topology.SINGLE_INSTANCE);

    Map<Topology, QueryPlan> plans = new LinkedHashMap<>();
    plans.put(Topology.SINGLE_INSTANCE, singleStagePlan);
    QueryPlan previous = null;
    for (Topology topology : PARALLEL_TOPOLOGIES) {
      if (!mayDiffer(topology.shardUse(), singleStagePlan, catalog)) {
        continue;
      }
      QueryPlan plan =
          previous == null
                  || topology.shardUse() == ShardUse.ALL
                  || topology.shardUse() == ShardUse.SERIAL
                  || dependsOnWorkerCounts(singleStagePlan.getFinalStage())
              ? planStages(
                  query,
                  root,
                  estimator.assumeLargeTenant(
                      (topology.scanWorkerCount() - 1) * ROWS_PER_SCAN_WORKER),
                  topology)
              : previous;
      previous = previous != null && previous.equals(plan) ? previous : plan;
      plans.put(topology, previous);
    }
    return new OptimizedQuery(plans, estimator.estimateRowCount(root));
  }

  /** Returns false if a plan with {@code shardUse} would equal one that ignores shards. */
  private static boolean mayDiffer(ShardUse shardUse, QueryPlan plan, CatalogMetadata catalog) {
    Stage stage = plan.getFinalStage();
    boolean hasAggregate = !stage.listNodes(PlanNode.Aggregate.class).isEmpty();
    return shardUse == ShardUse.NONE
        || readsShardKey(plan, catalog)
        || (hasAggregate && shardUse != ShardUse.JOINS);
  }

  private static boolean readsShardKey(QueryPlan plan, CatalogMetadata catalog) {
    return plan.listScans().stream()
        .anyMatch(scan -> catalog.findShardKey(scan.tableName(), scan.columns()) >= 0);
  }

  private static boolean dependsOnWorkerCounts(Stage stage) {
    return !stage.listNodes(PlanNode.Join.class).isEmpty()
        || stage.listNodes(PlanNode.Aggregate.class).stream()
            .anyMatch(node -> node.calls().stream().anyMatch(AggregateCall::distinct));
  }

  private static QueryPlan planStages(
      BoundQuery query, LogicalPlan root, CardinalityEstimator estimator, Topology topology) {
    List<Column> columns =
        IntStream.range(0, query.outputs().size())
            .mapToObj(index ->
                new Column(query.outputNames().get(index), query.outputs().get(index).type()))
            .toList();
    QueryPlan plan =
        new StagePlanner(query.allocator(), estimator, topology)
            .planStages(root, query.outputs(), columns);
    PlanValidator.validatePlan(plan);
    return plan;
  }
}
