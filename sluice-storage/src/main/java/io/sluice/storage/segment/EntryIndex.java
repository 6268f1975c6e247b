package io.sluice.storage.segment;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.store.MemoryBudget;

/** A hash table of fixed capacity from values of an append-only vector to their rows. */
final class EntryIndex {
  private static final int CODE_MASK = (1 << 26) - 1;

  static final int MAX_ENTRY_COUNT = CODE_MASK - 1;

  private static final double INITIAL_LOAD_FACTOR = 0.5;
  private static final double MAX_LOAD_FACTOR = 0.8;
  private static final int BATCH_SIZE = 256;

  /** Each slot is 0, or some bits of a hash above a code plus one. */
  private final int[] slots;

  private int indexedCount;

  EntryIndex(int entryCount, MemoryBudget budget) {
    int slotCount = (int) (entryCount / INITIAL_LOAD_FACTOR);
    budget.reserve((long) Integer.BYTES * slotCount);
    this.slots = new int[slotCount];
  }

  int getIndexedCount() {
    return indexedCount;
  }

  boolean hasCapacity(int entryCount) {
    return entryCount <= MAX_LOAD_FACTOR * slots.length;
  }

  long getRetainedBytes() {
    return (long) Integer.BYTES * slots.length;
  }

  /** Adds the further rows of {@code entries} to an index of all their first rows. */
  void addRemainingRows(FlatVector entries) {
    long[] hashes = new long[Math.min(BATCH_SIZE, entries.getRowCount() - indexedCount)];
    while (indexedCount < entries.getRowCount()) {
      int batchSize = hashBatch(entries, indexedCount, hashes);
      for (int offset = 0; offset < batchSize; offset++) {
        insertCode(hashes[offset], indexedCount);
      }
    }
  }

  /** Adds one row of {@code entries} that the index lacks. */
  void addRow(FlatVector entries, int code) {
    insertCode(VectorHasher.hashRow(entries, code), code);
  }

  /**
   * Returns the indexed row of {@code entries} that equals {@code row} of {@code values}, or -1.
   */
  int findCode(FlatVector entries, FlatVector values, int row) {
    return findCode(entries, values, row, VectorHasher.hashRow(values, row));
  }

  /**
   * Sets {@code codes[i]} to the indexed row of {@code entries} that equals row i of {@code
   * values}, or -1.
   */
  void findCodes(FlatVector entries, FlatVector values, int[] codes) {
    int count = values.getRowCount();
    long[] hashes = new long[Math.min(BATCH_SIZE, count)];
    for (int start = 0; start < count; start += hashes.length) {
      int batchSize = hashBatch(values, start, hashes);
      // A loop without branches loads the first slots, so that their cache misses overlap.
      for (int offset = 0; offset < batchSize; offset++) {
        codes[start + offset] = slots[getFirstSlot(hashes[offset])];
      }
      for (int offset = 0; offset < batchSize; offset++) {
        int row = start + offset;
        codes[row] = codes[row] == 0 ? -1 : findCode(entries, values, row, hashes[offset]);
      }
    }
  }

  private static int hashBatch(FlatVector values, int start, long[] hashes) {
    int count = Math.min(hashes.length, values.getRowCount() - start);
    for (int offset = 0; offset < count; offset++) {
      hashes[offset] = VectorHasher.hashRow(values, start + offset);
    }
    return count;
  }

  private void insertCode(long hash, int code) {
    int slot = getFirstSlot(hash);
    while (slots[slot] != 0) {
      slot = getNextSlot(slot);
    }
    indexedCount++;
    slots[slot] = ((int) hash & ~CODE_MASK) | (code + 1);
  }

  private int findCode(FlatVector entries, FlatVector values, int row, long hash) {
    for (int slot = getFirstSlot(hash); slots[slot] != 0; slot = getNextSlot(slot)) {
      int code = (slots[slot] & CODE_MASK) - 1;
      if (((slots[slot] ^ (int) hash) & ~CODE_MASK) == 0
          && ValueInterner.areEqual(values, row, entries, code)) {
        return code;
      }
    }
    return -1;
  }

  private int getFirstSlot(long hash) {
    return (int) (((hash >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
  }

  private int getNextSlot(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }
}
