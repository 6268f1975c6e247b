package io.sluice.execution.reuse;

import io.sluice.columnar.VectorHasher;

/**
 * Whether states have replaced most rows of the recent executions of each fragment with its
 * parameters. Threads share it without a lock: a collision or a lost update only changes which
 * columns enter the cache.
 */
final class CoverageTable {
  private static final int SLOT_COUNT = 1 << 14;
  private static final int DECAY_DIVISOR = 16;

  /** Decaying sums of the rows that had a state, minus those that were scanned. */
  private final float[] balances = new float[SLOT_COUNT];

  /** Returns true for an unknown key, whose states an earlier process may have stored. */
  boolean coversMostRows(int keyHashCode) {
    return balances[getSlot(keyHashCode)] >= 0;
  }

  void recordCoverage(int keyHashCode, long coveredRowCount, long scannedRowCount) {
    int slot = getSlot(keyHashCode);
    balances[slot] += (float) (coveredRowCount - scannedRowCount) - balances[slot] / DECAY_DIVISOR;
  }

  private static int getSlot(int keyHashCode) {
    return (int) VectorHasher.hashLong(keyHashCode) & (SLOT_COUNT - 1);
  }
}
