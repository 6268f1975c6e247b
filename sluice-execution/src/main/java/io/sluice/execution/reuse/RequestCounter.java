package io.sluice.execution.reuse;

import io.sluice.columnar.VectorHasher;

/**
 * Counts the recent requests for each hash code in a direct-mapped table, without allocating.
 * Threads share it without a lock: a collision or a lost update only changes when a state is built.
 */
final class RequestCounter {
  static final int MAX_COUNT = 15;

  private static final int SLOT_COUNT = 1 << 16;
  private static final int COUNT_MASK = MAX_COUNT;

  /** The upper bits of a hash, and a count that saturates. */
  private final int[] slots = new int[SLOT_COUNT];

  /** Records a request, and returns the number of requests including it. */
  int countRequest(int hashCode) {
    long hash = VectorHasher.hashLong(hashCode);
    int slot = getSlot(hash);
    int tag = (int) hash & ~COUNT_MASK;
    int entry = slots[slot];
    int count = (entry & ~COUNT_MASK) == tag ? entry & COUNT_MASK : 0;
    if (count < COUNT_MASK) {
      slots[slot] = tag | ++count;
    }
    return count;
  }

  void resetRequests(int hashCode) {
    slots[getSlot(VectorHasher.hashLong(hashCode))] = 0;
  }

  private static int getSlot(long hash) {
    return (int) (hash >>> 32) & (SLOT_COUNT - 1);
  }
}
