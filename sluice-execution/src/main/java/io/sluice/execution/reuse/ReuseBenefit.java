package io.sluice.execution.reuse;

/**
 * How well a fragment's recent states have repaid their computation. Threads share it without a
 * lock: a lost update only changes when a state is computed.
 */
final class ReuseBenefit {
  /**
   * A computation repeats the fragment's setup and encodes its result, which this many reuses
   * repay.
   */
  private static final int REUSES_PER_COMPUTATION = 3;

  private static final int COVERAGE_DECAY_DIVISOR = 16;
  private static final int MIN_REQUEST_COUNT = 2;
  private static final int MAX_REQUEST_COUNT = 10;
  private static final int DEFICIT_PER_REQUEST = 256;
  private static final int MAX_DEFICIT =
      (MAX_REQUEST_COUNT - MIN_REQUEST_COUNT) * DEFICIT_PER_REQUEST;

  /** The reuses that are missing to repay the computations. */
  private int deficit;

  /** A decaying sum of the rows that had a state, minus those that were scanned. */
  private long coverageBalance;

  long getCoverageBalance() {
    return coverageBalance;
  }

  void recordCoverage(long coveredRowCount, long scannedRowCount) {
    coverageBalance += coveredRowCount - scannedRowCount - coverageBalance / COVERAGE_DECAY_DIVISOR;
  }

  /** Returns the number of recent requests for a span from which its state is computed. */
  int getMinRequestCount() {
    return MIN_REQUEST_COUNT + deficit / DEFICIT_PER_REQUEST;
  }

  void recordComputation() {
    deficit = Math.min(MAX_DEFICIT, deficit + REUSES_PER_COMPUTATION);
  }

  /** Records a state of several spans that was too large, whose rows were then aggregated twice. */
  void recordRejectedMerge() {
    deficit = Math.min(MAX_DEFICIT, deficit + DEFICIT_PER_REQUEST);
  }

  void recordReuse() {
    int previous = deficit;
    if (previous > 0) {
      deficit = previous - 1;
    }
  }
}
