package io.sluice.cluster.api;

import io.sluice.execution.operator.InstanceId;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.List;

/**
 * A parked stage instance: one vertex of the wait-for graph, with its outgoing edges.
 *
 * @param attemptId the attempt's id in hexadecimal, the same on all its workers
 * @param awaitedStageIds the stages of the same attempt that can end the wait; empty if the
 *     instance waits for its client, a disk or memory
 */
public record InstanceWait(
    String attemptId,
    int stageId,
    int partitionIndex,
    WaitReason reason,
    List<Integer> awaitedStageIds) {

  public static InstanceWait create(
      long attemptId, QueryPlan plan, InstanceId instance, WaitReason reason) {
    int stageId = instance.stageId();
    List<Integer> awaitedStageIds =
        switch (reason) {
          case EXCHANGE_DATA -> listProducers(plan.stages().get(stageId));
          case EXCHANGE_CREDIT, EXCHANGE_ACKNOWLEDGEMENT ->
              plan.stages().stream()
                  .filter(stage -> listProducers(stage).contains(stageId))
                  .map(Stage::id)
                  .toList();
          case SPOOL ->
              plan.stages().stream()
                  .filter(stage -> stage.root() instanceof PlanNode.SpoolWrite)
                  .map(Stage::id)
                  .toList();
          case JOIN_BUILD, IDLE_THREAD -> List.of(stageId);
          case RESULT_CREDIT, STORAGE_READ, PARTIAL_RESULT, SPILL, MEMORY -> List.of();
        };
    return new InstanceWait(
        Long.toHexString(attemptId), stageId, instance.partitionIndex(), reason, awaitedStageIds);
  }

  private static List<Integer> listProducers(Stage stage) {
    return stage.listNodes(PlanNode.ExchangeSource.class).stream()
        .map(PlanNode.ExchangeSource::producerStageId)
        .toList();
  }
}
