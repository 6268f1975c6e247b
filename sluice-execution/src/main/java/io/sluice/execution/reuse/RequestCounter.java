package io.sluice.execution.reuse;

import io.sluice.columnar.VectorHasher;

/**
 * Counts the recent requests for each hash code in a direct-mapped table, without allocating.
 * Threads share it without a lock: a collision or a lost update only changes when a state is built.
 */
final class RequestCounter {
  static final int MAX_COUNT = 255;

  private static final int SLOT_COUNT = 1 << 16;
  private static final int COUNT_MASK = MAX_COUNT;

  /** The upper bits of a hash, and a count that saturates. */
  private final int[] slots = new int[SLOT_COUNT];

  /** See {@link DecayingCounts}. */
  private final double[] logCounts = new double[SLOT_COUNT];

  /**
   * Records a request at {@code time}, and returns the number since the last reset, including it.
   */
  int countRequest(int hashCode, double time) {
    long hash = VectorHasher.hashLong(hashCode);
    int slot = getSlot(hash);
    boolean isKnown = hasTag(slot, hash);
    int count = Math.min(MAX_COUNT, 1 + (isKnown ? slots[slot] & COUNT_MASK : 0));
    slots[slot] = ((int) hash & ~COUNT_MASK) | count;
    logCounts[slot] = isKnown ? DecayingCounts.addEvent(logCounts[slot], time) : time;
    return count;
  }

  /** Returns the log count of the requests, which no reset changes. */
  double getLogCount(int hashCode) {
    long hash = VectorHasher.hashLong(hashCode);
    return hasTag(getSlot(hash), hash) ? logCounts[getSlot(hash)] : DecayingCounts.NO_EVENTS;
  }

  void resetRequests(int hashCode) {
    slots[getSlot(VectorHasher.hashLong(hashCode))] &= ~COUNT_MASK;
  }

  private boolean hasTag(int slot, long hash) {
    return ((slots[slot] ^ (int) hash) & ~COUNT_MASK) == 0;
  }

  private static int getSlot(long hash) {
    return (int) (hash >>> 32) & (SLOT_COUNT - 1);
  }
}
