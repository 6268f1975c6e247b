package io.sluice.execution.exchange;

import io.sluice.runtime.transport.NodeAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Where the partitions of an attempt run. Partition {@code p} of every parallel stage belongs to
 * worker {@code p % workers.size()}, and every other stage runs on one worker.
 *
 * <p>The partitions of a stage that {@linkplain Stage#listDrivingScans only scans drive} share
 * their worker's morsels. Those that would get none have no instance, and a worker without splits
 * has no streams to or from the stage.
 *
 * @param workers distinct nodes, in the same order on all of them
 * @param partitionCount the partitions of a parallel stage; at least the number of workers
 * @param maxReaderCount the partitions of a worker that may read one scan
 * @param singleWorkerIndex the worker that runs the stages with one partition
 * @param scans by scan id
 */
public record PartitionPlacement(
    List<NodeAddress> workers,
    int partitionCount,
    int maxReaderCount,
    int singleWorkerIndex,
    List<ScanPlacement> scans,
    HashShares hashShares) {
  public PartitionPlacement {
    if (partitionCount < workers.size()) {
      throw new IllegalArgumentException(
          "partition_count=" + partitionCount + " is below worker_count=" + workers.size());
    }
  }

  StageLocation locateSingleStage(int workerIndex) {
    return StageLocation.createSingle(
        workers.get(singleWorkerIndex), workerIndex == singleWorkerIndex);
  }

  /**
   * Locates a parallel stage.
   *
   * @param usefulReaderCount returns, for a scan id, how many instances its local splits can occupy
   */
  StageLocation locateParallelStage(
      int[] drivingScanIds, int workerIndex, IntUnaryOperator usefulReaderCount) {
    int localCount = Math.ceilDiv(partitionCount - workerIndex, workers.size());
    if (drivingScanIds.length == 0) {
      return new StageLocation(workers, partitionCount, workerIndex, localCount);
    }
    BitSet indexes = new BitSet();
    int readerCount = 1;
    for (int scanId : drivingScanIds) {
      indexes.or(scans.get(scanId).workerIndexes());
      readerCount = Math.clamp(usefulReaderCount.applyAsInt(scanId), readerCount, maxReaderCount);
    }
    if (indexes.isEmpty()) {
      indexes.set(singleWorkerIndex);
    }
    List<NodeAddress> nodes = new ArrayList<>(indexes.cardinality());
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      nodes.add(workers.get(index));
    }
    return indexes.get(workerIndex)
        ? new StageLocation(
            nodes,
            partitionCount,
            indexes.get(0, workerIndex).cardinality(),
            Math.min(localCount, readerCount))
        : new StageLocation(nodes, partitionCount, -1, 0);
  }
}
