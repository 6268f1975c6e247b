package io.sluice.cluster.placement;

import io.sluice.cluster.protocol.SharedPlan;
import io.sluice.plan.Distribution;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One of the plans of a cached statement, with what the coordinator derives from it.
 *
 * @param parallelScanIds the scans that belong to parallel stages; nobody may modify the set
 * @param replicableScans the ids of the deterministic scans that are broadcast unchanged, each with
 *     those of the scans that drive its consumer
 * @param isRepeatable whether a second attempt is expected to return the rows in the same order
 */
public record PlanVariant(
    SharedPlan plan,
    List<StageOutline> stages,
    int parallelStageCount,
    BitSet parallelScanIds,
    Map<Integer, List<Integer>> replicableScans,
    boolean isRepeatable) {
  /**
   * What monitoring shows of a stage.
   *
   * @param operators the names of the operators, from the sources to the root
   */
  public record StageOutline(
      boolean isParallel, List<Integer> inputStageIds, List<String> operators) {}

  static PlanVariant analyzePlan(QueryPlan plan) {
    BitSet parallelScanIds = new BitSet();
    List<Stage> parallelStages = plan.stages().stream().filter(Stage::parallel).toList();
    for (Stage stage : parallelStages) {
      stage.listNodes(PlanNode.Scan.class).forEach(scan -> parallelScanIds.set(scan.scanId()));
    }
    boolean isOrdered =
        !plan.getFinalStage().listNodes(PlanNode.Sort.class).isEmpty()
            || plan.stages().stream()
                .anyMatch(stage -> stage.output() instanceof Distribution.Merge);
    return new PlanVariant(
        new SharedPlan(plan),
        plan.stages().stream().map(PlanVariant::outlineStage).toList(),
        parallelStages.size(),
        parallelScanIds,
        findReplicableScans(plan),
        isOrdered || parallelStages.isEmpty());
  }

  /** Returns the instances of all stages, if each parallel one has {@code partitionCount}. */
  public int countInstances(int partitionCount) {
    return stages.size() + parallelStageCount * (partitionCount - 1);
  }

  private static Map<Integer, List<Integer>> findReplicableScans(QueryPlan plan) {
    Map<Integer, List<Integer>> scans = new HashMap<>();
    for (Stage consumer : plan.stages()) {
      List<Integer> drivingScanIds =
          Stage.listDrivingScans(consumer.root()).stream().map(PlanNode.Scan::scanId).toList();
      for (PlanNode.ExchangeSource source : consumer.listNodes(PlanNode.ExchangeSource.class)) {
        PlanNode.Scan scan = plan.stages().get(source.producerStageId()).findBroadcastScan();
        if (scan != null && (scan.filter() == null || !Expressions.isVolatile(scan.filter()))) {
          scans.put(scan.scanId(), drivingScanIds);
        }
      }
    }
    return scans;
  }

  private static StageOutline outlineStage(Stage stage) {
    return new StageOutline(
        stage.parallel(),
        stage.listNodes(PlanNode.ExchangeSource.class).stream()
            .map(PlanNode.ExchangeSource::producerStageId)
            .toList(),
        stage.listNodes(PlanNode.class).reversed().stream()
            .map(node -> node.getClass().getSimpleName())
            .toList());
  }
}
