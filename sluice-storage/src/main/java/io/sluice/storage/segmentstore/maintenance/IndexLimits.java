package io.sluice.storage.segmentstore.maintenance;

import io.sluice.storage.segmentstore.index.PartitionPlanner;
import java.time.Duration;

/**
 * When the store's maintenance acts. None of these affects an answer.
 *
 * @param arrivalPause arrivals are indexed once there has been none for this long
 * @param arrivalDelay or once the first has waited this long
 * @param minTaskRowCount or once they have this many rows. No task is made smaller to spread work
 * @param commitInterval the least time between two commits of a table, while its tasks are running
 * @param compactionPause all level 0 is compacted once the table has not changed for this long
 * @param compactionDelay a partition's level 0 is compacted after this time at the latest
 * @param purgeDelay the age of a removal at which its rows are dropped from the segments
 * @param gracePeriod how long an object stays after it was last referred to, or first seen
 * @param retryDelay after the first failure. It doubles with each further one
 * @param minRangeRowCount see {@link PartitionPlanner}
 * @param collectorConcurrency the requests that the garbage collector runs at once
 */
public record IndexLimits(
    Duration arrivalPause,
    Duration arrivalDelay,
    long minTaskRowCount,
    Duration commitInterval,
    Duration compactionPause,
    Duration compactionDelay,
    Duration purgeDelay,
    Duration gracePeriod,
    Duration retryDelay,
    long minRangeRowCount,
    int collectorConcurrency) {
  public static final IndexLimits DEFAULT =
      new IndexLimits(
          Duration.ofSeconds(2),
          Duration.ofSeconds(30),
          1 << 20,
          Duration.ofSeconds(1),
          Duration.ofMinutes(1),
          Duration.ofMinutes(10),
          Duration.ofMinutes(10),
          Duration.ofMinutes(15),
          Duration.ofSeconds(1),
          PartitionPlanner.DEFAULT_MIN_RANGE_ROW_COUNT,
          16);

  /** Returns these limits for a table that is known not to change. */
  public IndexLimits withoutPauses() {
    return new IndexLimits(
        Duration.ZERO,
        arrivalDelay,
        minTaskRowCount,
        commitInterval,
        Duration.ZERO,
        compactionDelay,
        purgeDelay,
        gracePeriod,
        retryDelay,
        minRangeRowCount,
        collectorConcurrency);
  }

  long computeRetryNanos(int failureCount) {
    return retryDelay.toNanos() << Math.min(failureCount - 1, 10);
  }
}
