package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import org.jspecify.annotations.Nullable;

/**
 * The values of a column's vectors. The entries of their dictionaries are hashed once, and other
 * values only for as long as they repeat.
 */
final class EntryTable {
  /** So many rows are hashed before their repeats are judged. */
  private static final int MIN_HASHED_ROW_COUNT = 1 << 15;

  private static final int MIN_ROWS_PER_ENTRY = 2;
  private static final int EXPECTED_ROWS_PER_ENTRY = 8;
  private static final int MAX_PREALLOCATED_BYTES = 64 << 20;

  private final FlatVector entries;
  private final ValueInterner interner;
  private final ScopedBudget growthBudget;
  private final long initialBytes;
  private boolean isDistinct = true;
  private int rowCount;

  /** The last dictionary that was added whole, and the entry of each of its codes. */
  private @Nullable Dictionary dictionary;

  private int[] entriesByCode = {};

  EntryTable(Layout layout, int maxRowCount, long stringBytes, MemoryBudget budget) {
    this.entries =
        budget.allocateVector(
            layout,
            maxRowCount / EXPECTED_ROWS_PER_ENTRY,
            (int) Math.min(stringBytes, MAX_PREALLOCATED_BYTES));
    this.interner = new ValueInterner(entries, budget);
    this.growthBudget = new ScopedBudget(budget);
    this.initialBytes = entries.getRetainedBytes();
    if (entries instanceof BytesVector strings) {
      strings.setGrowthListener((_, addedBytes) -> reserveGrowth(addedBytes));
    }
  }

  FlatVector getEntries() {
    return entries;
  }

  /** Returns whether no two entries are equal. */
  boolean isDistinct() {
    return isDistinct;
  }

  /**
   * Adds the values of {@code vector}, and writes each row's entry to {@code target}.
   *
   * @param sharingRowCount at most this many rows use the vector's dictionary from here on. A
   *     dictionary with more entries is not added whole
   */
  void addRows(ColumnVector vector, int sharingRowCount, int[] target) {
    int count = vector.getRowCount();
    if (vector instanceof DictionaryVector encoded
        && tryAddDictionary(encoded.getDictionary(), sharingRowCount)) {
      int[] codes = encoded.getCodes();
      int[] table = entriesByCode;
      for (int row = 0; row < count; row++) {
        target[row] = table[codes[row]];
      }
    } else if (rowCount < MIN_HASHED_ROW_COUNT
        || entries.getRowCount() < rowCount / MIN_ROWS_PER_ENTRY) {
      RowPlacement.fillAscending(target, 0, 0, count);
      if (vector instanceof DictionaryVector encoded) {
        interner.internRows(
            encoded.getDictionary().getValues(), encoded.getCodes(), 0, count, target);
      } else {
        interner.internRows((FlatVector) vector, target, 0, count, target);
      }
    } else {
      isDistinct = false;
      RowPlacement.fillAscending(target, 0, entries.getRowCount(), count);
      entries.appendRange(vector, 0, count);
    }
    rowCount += count;
    reserveGrowth(0);
  }

  private boolean tryAddDictionary(Dictionary next, int sharingRowCount) {
    int entryCount = next.getEntryCount();
    // The dictionary of an optional column has a NULL entry whether or not any row uses it.
    if (dictionary != next && entryCount <= sharingRowCount + 1) {
      dictionary = next;
      reserveGrowth((long) Integer.BYTES * entryCount);
      entriesByCode = entriesByCode.length < entryCount ? new int[entryCount] : entriesByCode;
      RowPlacement.fillAscending(entriesByCode, 0, 0, entryCount);
      interner.internRows(next.getValues(), entriesByCode, 0, entryCount, entriesByCode);
    }
    return dictionary == next;
  }

  private void reserveGrowth(long addedBytes) {
    // Half as much again covers the old array while the entries grow.
    growthBudget.reserveAtLeast(
        (entries.getRetainedBytes() + addedBytes - initialBytes) * 3 / 2
            + (long) Integer.BYTES * entriesByCode.length);
  }
}
