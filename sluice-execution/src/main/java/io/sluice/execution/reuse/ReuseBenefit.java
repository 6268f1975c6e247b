package io.sluice.execution.reuse;

/**
 * How well a fragment's recent states have repaid their computation. Threads share it without a
 * lock: a lost update only changes when a state is computed.
 */
final class ReuseBenefit {
  /** A computation costs about this many scans of its rows besides the one that it replaces. */
  private static final int SCANS_PER_COMPUTATION = 2;

  private static final int COVERAGE_DECAY_DIVISOR = 16;
  private static final int MIN_REQUEST_COUNT = 2;
  private static final int MAX_REQUEST_COUNT = 10;
  private static final int DEFICIT_PER_REQUEST = 256;
  private static final int MAX_DEFICIT =
      (MAX_REQUEST_COUNT - MIN_REQUEST_COUNT) * DEFICIT_PER_REQUEST;

  /** The scans of a smallest span that have yet to be saved to repay the computations. */
  private double deficit;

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
    return MIN_REQUEST_COUNT + (int) deficit / DEFICIT_PER_REQUEST;
  }

  /** {@code spanCount} is the input, as a multiple of the rows of the smallest span. */
  void recordComputation(double spanCount) {
    deficit = Math.min(MAX_DEFICIT, deficit + SCANS_PER_COMPUTATION * spanCount);
  }

  /** Records a state of several spans that was too large, whose rows were then aggregated twice. */
  void recordRejectedMerge() {
    deficit = Math.min(MAX_DEFICIT, deficit + DEFICIT_PER_REQUEST);
  }

  /** {@code spanCount} is the saved work in the same unit. */
  void recordReuse(double spanCount) {
    double previous = deficit;
    if (previous > 0) {
      deficit = Math.clamp(previous - spanCount, 0, MAX_DEFICIT);
    }
  }
}
