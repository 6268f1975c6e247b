package io.sluice.runtime.scheduler;

/**
 * Gives each level a minimum share of the CPU.
 *
 * <p>A waiting level earns credit in proportion to the run time of the levels above it, and spends
 * it whenever it runs. With enough credit it takes a turn out of order. A foreground thread needs
 * more credit for that than a background thread, so a burst of short queries on a node with spare
 * capacity never gives up a turn.
 */
final class StarvationFloor {
  /**
   * The lowest level gets a sixth of the threads' time while it has work. Its queries are to keep a
   * seventh of their rate, and they spill more beside light ones.
   */
  private static final double LOWEST_LEVEL_RATIO = 0.2;

  /**
   * A query passes through any other level in bounded CPU time, so this ratio decides its latency
   * under saturation rather than its share (journal/overload.md).
   */
  private static final double OTHER_LEVEL_RATIO = 0.25;

  /** The credit for each thread with which a level takes a foreground thread's turn. */
  private static final int THRESHOLD_QUANTA = 2;

  /** Background levels get all spare CPU time anyway, so they can wait out a longer burst. */
  private static final int BACKGROUND_THRESHOLD_QUANTA = 24;

  private final int threadCount;
  private final long quantumNanos;
  private final long[] creditNanos = new long[PriorityLevels.COUNT];

  StarvationFloor(int threadCount, long quantumNanos) {
    this.quantumNanos = quantumNanos;
    this.threadCount = threadCount;
  }

  /** Returns the level that runs next, among those whose bits are set in {@code levelMask}. */
  int chooseLevel(int levelMask, boolean isBackground) {
    int topLevel = Integer.numberOfTrailingZeros(levelMask);
    for (int level = PriorityLevels.LOWEST; level > topLevel; level--) {
      long thresholdNanos = isBackground ? quantumNanos : computeThresholdNanos(level);
      if ((levelMask & (1 << level)) != 0 && creditNanos[level] >= thresholdNanos) {
        // The advance charge keeps other threads from spending the same credit.
        creditNanos[level] -= quantumNanos;
        return level;
      }
    }
    return topLevel;
  }

  /** Records a run at {@code level}, during which the levels of {@code waitingMask} waited. */
  void recordRun(int level, boolean wasOutOfOrder, long elapsedNanos, int waitingMask) {
    long chargeNanos = elapsedNanos - (wasOutOfOrder ? quantumNanos : 0);
    creditNanos[level] =
        Math.max(
            wasOutOfOrder ? -computeThresholdNanos(level) : 0, creditNanos[level] - chargeNanos);
    for (int mask = waitingMask & (-2 << level); mask != 0; mask &= mask - 1) {
      int waitingLevel = Integer.numberOfTrailingZeros(mask);
      double ratio = waitingLevel == PriorityLevels.LOWEST ? LOWEST_LEVEL_RATIO : OTHER_LEVEL_RATIO;
      creditNanos[waitingLevel] =
          Math.min(
              creditNanos[waitingLevel] + (long) (elapsedNanos * ratio),
              2 * computeThresholdNanos(waitingLevel));
    }
  }

  private long computeThresholdNanos(int level) {
    return (level < PriorityLevels.FIRST_BACKGROUND
            ? THRESHOLD_QUANTA
            : BACKGROUND_THRESHOLD_QUANTA)
        * quantumNanos
        * threadCount;
  }
}
