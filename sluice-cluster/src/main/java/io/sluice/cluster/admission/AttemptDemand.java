package io.sluice.cluster.admission;

import io.sluice.cluster.protocol.NodeDescription;
import io.sluice.runtime.scheduler.PriorityLevels;
import java.util.List;

/**
 * What an attempt is predicted to use on each of its workers.
 *
 * @param arrivalOrder lower for older queries; all attempts of a query have the same
 * @param cpuNanos the mean over the workers
 * @param memoryBytes the mean of the workers' peaks
 * @param partitionCount the threads of one worker that it can use
 */
public record AttemptDemand(
    String tenant,
    long arrivalOrder,
    List<NodeDescription> workers,
    long cpuNanos,
    int partitionCount,
    long memoryBytes) {
  /** The scheduler's levels, and further ones that divide its lowest. */
  static final int LEVEL_COUNT = PriorityLevels.COUNT + 5;

  /** The level without a limit, because the wait for its attempts would have no bound. */
  static final int UNBOUNDED_LEVEL = LEVEL_COUNT - 1;

  /** 34 s for each thread of a worker. */
  private static final long MAX_BOUNDED_THREAD_NANOS = 1L << 35;

  /** Returns the level of the attempt. Each spans four times the CPU time of the previous one. */
  public int computeLevel() {
    return cpuNanos / workers.getFirst().threadCount() >= MAX_BOUNDED_THREAD_NANOS
        ? UNBOUNDED_LEVEL
        : Math.min(UNBOUNDED_LEVEL, PriorityLevels.computeUnclampedLevel(cpuNanos));
  }

  AttemptDemand withCpuNanos(long newCpuNanos) {
    return new AttemptDemand(
        tenant, arrivalOrder, workers, newCpuNanos, partitionCount, memoryBytes);
  }
}
