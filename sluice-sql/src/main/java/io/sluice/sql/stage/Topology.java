package io.sluice.sql.stage;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;

/**
 * The resources for which a plan is made.
 *
 * @param isParallel false for one instance of one stage
 * @param workerCount if it is 1, the plan is valid only on one worker, whose instances share state
 * @param scanWorkerCount how many of the workers have splits
 */
public record Topology(
    boolean isParallel, int workerCount, int scanWorkerCount, ShardUse shardUse) {
  /**
   * What a plan keeps on one worker, because all scans of tables with a shard key read the rows
   * with equal keys there.
   */
  public enum ShardUse {
    NONE,
    /**
     * Joins on the key, and its DISTINCT values. Groups and windows repartition among all workers.
     */
    JOINS,
    /** Also the groups and window partitions that include the key. */
    ALL,
    /** The same without a local exchange. Valid only with one partition on each worker. */
    SERIAL
  }

  public static final Topology SINGLE_INSTANCE = new Topology(false, 1, 1, ShardUse.NONE);

  public static Topology createParallel(int workerCount, int scanWorkerCount) {
    return new Topology(true, workerCount, scanWorkerCount, ShardUse.NONE);
  }

  public static Topology createSharded(int workerCount, ShardUse shardUse) {
    return new Topology(true, workerCount, workerCount, workerCount > 1 ? shardUse : ShardUse.NONE);
  }

  /**
   * Returns by what factor the worker counts of {@code other} differ, or infinity if its plans do
   * not apply here. A plan that uses shards is the nearest wherever it applies.
   */
  private double measureDistance(Topology other) {
    if (other.shardUse != ShardUse.NONE) {
      return shardUse == other.shardUse ? 0 : Double.POSITIVE_INFINITY;
    }
    return isParallel == other.isParallel && (workerCount == 1) == (other.workerCount == 1)
        ? computeRatio(workerCount, other.workerCount)
            * computeRatio(scanWorkerCount, other.scanWorkerCount)
        : Double.POSITIVE_INFINITY;
  }

  /** Returns the value of the nearest key of {@code candidates}, and of the first among equals. */
  public <T> T selectNearest(Map<Topology, T> candidates) {
    T exactMatch = candidates.get(this);
    return exactMatch != null
        ? exactMatch
        : Collections.min(
                candidates.entrySet(),
                Comparator.comparingDouble(entry -> measureDistance(entry.getKey())))
            .getValue();
  }

  private static double computeRatio(int left, int right) {
    return (double) Math.max(left, right) / Math.min(left, right);
  }
}
