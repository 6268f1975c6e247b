package io.sluice.execution.exchange;

import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.plan.Distribution;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** The exchanges of a plan. Compiled once for a cached plan, immutable and shared by executions. */
public final class ExchangePlan {
  /** The sink of every stage but the final one. */
  public static final OperatorFactory SINK_FACTORY =
      context -> getExchanges(context).createSink(context);

  private final List<ExchangeDefinition> definitions = new ArrayList<>();

  private final List<Stage> stages;
  private final int[][] drivingScanIds;
  private final int[] firstInputIds;

  public ExchangePlan(QueryPlan plan) {
    stages = plan.stages();
    firstInputIds = stages.stream().mapToInt(stage -> findFirstInput(stage.root())).toArray();
    drivingScanIds =
        stages.stream()
            .map(stage ->
                Stage.listDrivingScans(stage.root()).stream()
                    .mapToInt(PlanNode.Scan::scanId)
                    .toArray())
            .toArray(int[][]::new);
    for (Stage consumer : plan.stages()) {
      for (PlanNode.ExchangeSource source : consumer.listNodes(PlanNode.ExchangeSource.class)) {
        Stage producer = plan.stages().get(source.producerStageId());
        definitions.add(ExchangeDefinition.create(producer, consumer));
      }
    }
    definitions.sort(Comparator.comparingInt(ExchangeDefinition::stageId));
  }

  public static OperatorFactory compileSource(PlanNode.ExchangeSource source) {
    return context -> getExchanges(context).createSource(source.producerStageId(), context);
  }

  /** Returns the exchanges, indexed by the id of their producer stage. */
  List<ExchangeDefinition> getDefinitions() {
    return definitions;
  }

  /** Returns the location of each stage; see {@link PartitionPlacement#locateParallelStage}. */
  List<StageLocation> locateStages(
      PartitionPlacement placement, int workerIndex, IntUnaryOperator maxReaderCount) {
    List<StageLocation> locations = new ArrayList<>(stages.size());
    for (Stage stage : stages) {
      locations.add(
          stage.parallel()
              ? placement.locateParallelStage(
                  drivingScanIds[stage.id()], workerIndex, maxReaderCount)
              : placement.locateSingleStage(workerIndex));
    }
    return locations;
  }

  /**
   * Returns the producer whose rows or end an instance of {@code stageId} needs before it can do
   * anything, or -1.
   */
  int getFirstInputId(int stageId) {
    return firstInputIds[stageId];
  }

  private int findFirstInput(PlanNode node) {
    return switch (node) {
      case PlanNode.ExchangeSource(int producerId, _) ->
          stages.get(producerId).output() instanceof Distribution.Merge ? -1 : producerId;
      case PlanNode.Join join -> findFirstInput(join.right());
      case PlanNode.Union union when union.inputs().getLast() instanceof PlanNode.UniqueStates ->
          findFirstInput(union.inputs().getFirst());
      case PlanNode.CandidateFilter filter -> findFirstInput(filter.candidates());
      // LIMIT 0 ends without reading.
      case PlanNode.Limit _ -> -1;
      case PlanNode.Unary unary -> findFirstInput(unary.input());
      default -> -1;
    };
  }

  private static QueryExchanges getExchanges(OperatorContext context) {
    return context.getQuery().getService(QueryExchanges.class);
  }
}
