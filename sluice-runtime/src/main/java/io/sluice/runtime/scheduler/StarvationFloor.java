package io.sluice.runtime.scheduler;

import java.util.Arrays;

/**
 * Gives less urgent levels a minimum share of the CPU.
 *
 * <p>A level that runs while a less urgent one waits accrues debt, which it repays by giving up a
 * turn. Time that long queries get anyway cancels debt and builds a bounded allowance, so a burst
 * of short queries on an otherwise available node never gives up a turn.
 */
final class StarvationFloor {
  /** Debt per unit of run time. The floor is 3 / (3 + 17) = 15% of the CPU. */
  private static final double DEBT_RATIO = 3.0 / 17;

  /** Run time at this level or a less urgent one cancels the debt of more urgent levels. */
  private static final int LONG_QUERY_LEVEL = PriorityLevels.LOWEST - 1;

  /** One turn in this many goes to the level that has waited longest instead of the lowest one. */
  private static final int AGING_INTERVAL = 8;

  private final long quantumNanos;
  private final long allowanceNanos;
  private final long[] debtNanos = new long[PriorityLevels.COUNT];
  private final long[] lastTurns = new long[PriorityLevels.COUNT];
  private long turnCount;
  private long floorTurnCount;

  StarvationFloor(int threadCount, long quantumNanos) {
    this.quantumNanos = quantumNanos;
    this.allowanceNanos = 2L * threadCount * quantumNanos;
    Arrays.fill(debtNanos, -allowanceNanos);
  }

  /** Returns the level that runs next, among those whose bits are set in {@code waitingMask}. */
  int chooseLevel(int waitingMask) {
    int urgentLevel = Integer.numberOfTrailingZeros(waitingMask);
    int level = urgentLevel;
    if (debtNanos[urgentLevel] >= quantumNanos && hasWaitingBelow(waitingMask, urgentLevel)) {
      debtNanos[urgentLevel] -= quantumNanos;
      level = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(waitingMask);
      if (++floorTurnCount % AGING_INTERVAL == 0) {
        for (int candidate = level - 1; candidate > urgentLevel; candidate--) {
          if ((waitingMask & (1 << candidate)) != 0 && lastTurns[candidate] < lastTurns[level]) {
            level = candidate;
          }
        }
      }
    }
    lastTurns[level] = ++turnCount;
    return level;
  }

  /**
   * Records a run at {@code level} that was chosen while {@code urgentLevel} was the most urgent.
   */
  void recordRun(int level, int urgentLevel, long elapsedNanos, int waitingMask) {
    if (level != urgentLevel) {
      debtNanos[urgentLevel] += quantumNanos - elapsedNanos;
      debtNanos[urgentLevel] = Math.max(debtNanos[urgentLevel], -allowanceNanos);
      return;
    }
    boolean delayedOthers = hasWaitingBelow(waitingMask, level);
    if (delayedOthers) {
      long totalNanos = debtNanos[level] + (long) (elapsedNanos * DEBT_RATIO);
      debtNanos[level] = Math.min(totalNanos, allowanceNanos);
    }
    if (!delayedOthers || level >= LONG_QUERY_LEVEL) {
      for (int index = 0; index < level; index++) {
        debtNanos[index] = Math.max(debtNanos[index] - elapsedNanos, -allowanceNanos);
      }
    }
  }

  private static boolean hasWaitingBelow(int waitingMask, int level) {
    return waitingMask >>> (level + 1) != 0;
  }
}
