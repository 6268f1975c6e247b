package io.sluice.execution.hash;

import io.sluice.execution.state.StateArena;
import java.util.function.IntPredicate;

/** Maps 32-bit hashes to consecutive ids. The lower half of a slot is {@code id + 1}. */
final class HashIndex extends SlotTable {
  HashIndex(StateArena arena) {
    super(arena);
  }

  /**
   * Writes to {@code ids} the first id with each row's hash, adding one where there is none.
   * Returns the number of added ids, and writes their rows to {@code newRows}.
   */
  int findOrAddEntries(int[] hashes, int rowCount, int[] ids, int[] newRows) {
    int[] starts = prepareBatch(hashes, rowCount);
    int newCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int hash = hashes[row];
      long[] page = getPage(hash);
      int mask = page.length - 1;
      int index = starts[row] & mask;
      long slot = page[index];
      while (slot != 0 && (int) (slot >>> 32) != hash) {
        index = (index + 1) & mask;
        slot = page[index];
      }
      if (slot == 0) {
        newRows[newCount++] = row;
        ids[row] = addEntry(page, index, hash);
      } else {
        ids[row] = (int) slot - 1;
      }
    }
    finishBatch();
    return newCount;
  }

  /** Adds an id for each row, whether or not its hash is present. */
  void addEntries(int[] hashes, int rowCount) {
    int[] starts = prepareBatch(hashes, rowCount);
    for (int row = 0; row < rowCount; row++) {
      findOrAddEntry(hashes[row], starts[row], _ -> false);
    }
    finishBatch();
  }

  /** Returns the first id with {@code hash} that satisfies {@code matches}, or adds an id. */
  int findOrAddEntry(int hash, IntPredicate matches) {
    int id = findOrAddEntry(hash, hash, matches);
    finishBatch();
    return id;
  }

  private int findOrAddEntry(int hash, int start, IntPredicate matches) {
    long[] page = getPage(hash);
    int mask = page.length - 1;
    for (int index = start & mask; ; index = (index + 1) & mask) {
      long slot = page[index];
      if (slot == 0) {
        return addEntry(page, index, hash);
      }
      if ((int) (slot >>> 32) == hash && matches.test((int) slot - 1)) {
        return (int) slot - 1;
      }
    }
  }

  private int addEntry(long[] page, int index, int hash) {
    int id = getEntryCount();
    fillSlot(page, index, (long) hash << 32 | (id + 1));
    return id;
  }
}
