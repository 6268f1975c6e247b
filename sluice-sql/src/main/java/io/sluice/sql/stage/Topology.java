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
public record Topology(boolean isParallel, int workerCount, int scanWorkerCount) {
  public static final Topology SINGLE_INSTANCE = new Topology(false, 1, 1);

  public static Topology createParallel(int workerCount, int scanWorkerCount) {
    return new Topology(true, workerCount, scanWorkerCount);
  }

  /**
   * Returns by what factor the worker counts of {@code other} differ, or infinity if its plans do
   * not apply here.
   */
  private double measureDistance(Topology other) {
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
