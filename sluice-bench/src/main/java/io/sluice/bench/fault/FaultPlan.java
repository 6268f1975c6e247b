package io.sluice.bench.fault;

import io.sluice.bench.history.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The rules by which a seed determines a sequence of faults.
 *
 * @param interval the mean time between the starts of two faults
 * @param minOutage with {@code maxOutage}, bounds a log-uniform outage
 * @param rolling whether the workers take turns, each after the previous one has recovered
 */
public record FaultPlan(
    int faultCount,
    List<Fault> kinds,
    Duration interval,
    Duration minOutage,
    Duration maxOutage,
    boolean rolling) {
  /** Outlasts the lease. A paused coordinator's clients wait, so it stays well below 30 s. */
  private static final long MAX_COORDINATOR_PAUSE_MILLIS = 15_000;

  /**
   * One fault.
   *
   * @param delayMillis the time since the previous step started or, in a rolling plan, ended
   * @param peerIndex the other end of a cut link
   * @param seed determines the severity
   */
  public record Step(
      long delayMillis, Fault kind, int hostIndex, int peerIndex, long outageMillis, long seed) {}

  List<Step> drawSteps(int coordinatorCount, int workerCount, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int nodeCount = coordinatorCount + workerCount;
    long[] busyUntilMillis = new long[nodeCount];
    long timeMillis = 0;
    List<Step> steps = new ArrayList<>();
    while (steps.size() < faultCount) {
      long delayMillis = (long) (interval.toMillis() * (0.5 + random.nextDouble()));
      long startMillis = timeMillis + delayMillis;
      Fault kind = kinds.get(random.nextInt(kinds.size()));
      int[] targets =
          IntStream.range(0, nodeCount)
              .filter(index -> isTarget(kind, index, coordinatorCount, workerCount))
              .toArray();
      int[] freeTargets =
          IntStream.of(targets).filter(index -> busyUntilMillis[index] <= startMillis).toArray();
      int[] choices = freeTargets.length > 0 ? freeTargets : targets;
      int hostIndex =
          rolling
              ? coordinatorCount + steps.size() % workerCount
              : choices[random.nextInt(choices.length)];
      double ratio = (double) maxOutage.toMillis() / minOutage.toMillis();
      long outageMillis = (long) (minOutage.toMillis() * Math.pow(ratio, random.nextDouble()));
      if (kind == Fault.PAUSE && hostIndex < coordinatorCount) {
        outageMillis = Math.min(outageMillis, MAX_COORDINATOR_PAUSE_MILLIS);
      } else if (kind == Fault.RESTART) {
        outageMillis = 0;
      }
      int peerIndex = (hostIndex + 1 + random.nextInt(nodeCount - 1)) % nodeCount;
      steps.add(new Step(delayMillis, kind, hostIndex, peerIndex, outageMillis, random.nextLong()));
      busyUntilMillis[hostIndex] = startMillis + outageMillis;
      timeMillis = startMillis;
    }
    return steps;
  }

  /** The first of several coordinators and of several workers keep running, so leaks add up. */
  private static boolean isTarget(Fault kind, int index, int coordinatorCount, int workerCount) {
    if (index < coordinatorCount) {
      return !kind.changesFiles() && !(kind.endsProcess() && index == 0 && coordinatorCount > 1);
    }
    return !(kind.endsProcess() && index == coordinatorCount && workerCount > 1);
  }
}
