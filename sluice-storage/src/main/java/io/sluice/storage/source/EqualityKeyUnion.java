package io.sluice.storage.source;

import io.sluice.columnar.Batch;
import io.sluice.storage.store.MemoryBudget;
import java.util.List;
import java.util.function.Predicate;

/**
 * The keys of many equality delete files, which one lookup tests. It copies no key: its hash table
 * only leads to the files that may have one.
 */
final class EqualityKeyUnion {
  private final List<EqualityKeys> keySets;

  /**
   * The sets with more keys than there are rows to test, which cost less to probe than to index.
   */
  private final List<EqualityKeys> unindexedSets;

  /** An open-addressing table with an index of {@code keySets} plus one for each distinct key. */
  private final int[] slots;

  EqualityKeyUnion(List<EqualityKeys> allSets, int testedRowCount, MemoryBudget budget) {
    Predicate<EqualityKeys> isIndexed =
        keys -> allSets.size() > 1 && keys.getKeyCount() < testedRowCount;
    this.keySets = allSets.stream().filter(isIndexed).toList();
    this.unindexedSets = allSets.stream().filter(isIndexed.negate()).toList();
    long slotCount =
        4 * Long.highestOneBit(1 + keySets.stream().mapToLong(EqualityKeys::getKeyCount).sum());
    budget.reserve(Integer.BYTES * slotCount);
    this.slots = new int[Math.toIntExact(slotCount)];
    for (int setIndex = 0; setIndex < keySets.size(); setIndex++) {
      Batch keys = keySets.get(setIndex).viewKeys();
      long hashBytes = (long) Long.BYTES * keys.getRowCount();
      budget.reserve(hashBytes);
      long[] hashes = EqualityKeys.hashRows(keys);
      for (int row = 0; row < hashes.length; row++) {
        int slot = findSlot(keys, row, hashes[row]);
        if (slots[slot] == 0) {
          slots[slot] = setIndex + 1;
        }
      }
      budget.release(hashBytes);
    }
  }

  boolean containsRow(Batch batch, int row, long hash) {
    for (EqualityKeys keys : unindexedSets) {
      if (keys.containsRow(batch, row, hash)) {
        return true;
      }
    }
    return slots[findSlot(batch, row, hash)] != 0;
  }

  /** Returns the first slot whose set has the row, or the empty slot that ends the search. */
  private int findSlot(Batch batch, int row, long hash) {
    // The sets use the low bits, so a collision here is seldom also one there.
    int slot = (int) (hash >>> Integer.SIZE) & (slots.length - 1);
    while (slots[slot] != 0 && !keySets.get(slots[slot] - 1).containsRow(batch, row, hash)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
