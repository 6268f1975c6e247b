package io.sluice.expression;

import io.sluice.columnar.Batch;

/**
 * The rows to evaluate at once: a power of two that falls after a failure, and doubles after a
 * series of successes, so that one large value does not slow all later rows.
 */
final class AdaptiveRowLimit {
  private static final int MAX_SERIES_LENGTH = 1024;

  private int rowCount = Batch.MAX_ROW_COUNT;
  private int seriesLength = 16;
  private int successCount;

  int getRowCount() {
    return rowCount;
  }

  void recordSuccess() {
    if (rowCount < Batch.MAX_ROW_COUNT && ++successCount == seriesLength) {
      rowCount *= 2;
      successCount = 0;
    }
  }

  /** A failure discards work and caches, so each one makes the next attempt to grow wait longer. */
  void recordFailure() {
    rowCount = Math.max(1, rowCount / 4);
    seriesLength = Math.min(MAX_SERIES_LENGTH, 2 * seriesLength);
    successCount = 0;
  }
}
