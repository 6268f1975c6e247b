package io.sluice.cluster.protocol;

import io.sluice.execution.operator.Driver;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * A running attempt on one worker. Both lists are by stage id, and empty if it has no instances.
 *
 * @param instanceCounts the instances that have not ended, by wait reason or {@code runnable}
 */
public record AttemptProfile(
    List<StageProfile> stages,
    List<Map<String, Integer>> instanceCounts,
    AttemptUsage usage,
    WorkerTimes times) {
  public static final AttemptProfile EMPTY =
      new AttemptProfile(List.of(), List.of(), AttemptUsage.createEmpty(0, 0), WorkerTimes.EMPTY);

  /** Sums the profiles of {@code drivers}, which may still run. */
  public static AttemptProfile measureDrivers(
      CompiledPlan plan, List<Driver> drivers, AttemptUsage usage, WorkerTimes times) {
    List<StageProfile> stages = new ArrayList<>();
    List<Map<String, Integer>> instanceCounts = new ArrayList<>();
    for (OperatorTree tree : plan.operatorTrees()) {
      stages.add(StageProfile.createEmpty(tree.getOperatorCount()));
      instanceCounts.add(new TreeMap<>());
    }
    for (Driver driver : drivers) {
      int stageId = driver.getInstanceId().stageId();
      stages.get(stageId).addInstance(driver);
      WaitReason reason = driver.getWaitReason();
      if (!driver.hasEnded()) {
        instanceCounts
            .get(stageId)
            .merge(
                reason == null ? "runnable" : reason.name().toLowerCase(Locale.ROOT),
                1,
                Integer::sum);
      }
    }
    return new AttemptProfile(stages, instanceCounts, usage, times);
  }
}
