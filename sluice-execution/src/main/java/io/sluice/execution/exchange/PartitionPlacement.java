package io.sluice.execution.exchange;

import io.sluice.execution.operator.InstanceId;
import io.sluice.plan.Stage;
import io.sluice.runtime.transport.NodeAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the instances of an attempt run. Partition {@code p} of every parallel stage runs on worker
 * {@code p % workers.size()}, and every other stage runs on one worker.
 *
 * @param workers distinct nodes, in the same order on all of them
 * @param partitionCount the partitions of a parallel stage; at least the number of workers
 * @param singleWorkerIndex the worker that runs the stages with one partition
 */
public record PartitionPlacement(
    List<NodeAddress> workers, int partitionCount, int singleWorkerIndex) {
  public PartitionPlacement {
    if (partitionCount < workers.size()) {
      throw new IllegalArgumentException(
          "partition_count=" + partitionCount + " is below worker_count=" + workers.size());
    }
  }

  /** Returns the instances of {@code stage} that run on the worker at {@code workerIndex}. */
  public List<InstanceId> listInstances(Stage stage, int workerIndex) {
    if (!stage.parallel()) {
      return workerIndex == singleWorkerIndex
          ? List.of(InstanceId.createSingle(stage.id()))
          : List.of();
    }
    int localCount = locateStage(true, workerIndex).localCount();
    List<InstanceId> instances = new ArrayList<>(localCount);
    for (int localIndex = 0; localIndex < localCount; localIndex++) {
      int partitionIndex = localIndex * workers.size() + workerIndex;
      instances.add(
          new InstanceId(stage.id(), partitionIndex, partitionCount, localIndex, localCount));
    }
    return instances;
  }

  StageLocation locateStage(boolean parallel, int workerIndex) {
    if (parallel) {
      return new StageLocation(workers, partitionCount, workerIndex);
    }
    return new StageLocation(
        List.of(workers.get(singleWorkerIndex)), 1, workerIndex == singleWorkerIndex ? 0 : -1);
  }
}
