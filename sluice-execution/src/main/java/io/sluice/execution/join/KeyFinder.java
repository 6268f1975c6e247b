package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.RowSelector;
import io.sluice.execution.hash.CodeCache;
import io.sluice.execution.state.StateArena;

/**
 * Looks up left keys in a {@link KeyIndex}, once for each dictionary code where there are codes.
 */
final class KeyFinder implements JoinIndex.Finder {
  /** A cache entry is the first row plus this, so that 0 means unknown. */
  private static final int ENTRY_BIAS = 2;

  private final int[] keyIndexes;
  private final KeyIndex index;
  private final RightColumns rightKeys;
  private final StateArena arena;
  private final CodeCache cache;
  private final ColumnVector[] keyColumns;
  private final Batch keys;
  private final Batch uncachedKeys;
  private final RowSelector[] selectors;
  private long[] words = {};
  private long[] scratch = {};
  private int[] uncachedRows = {};
  private int[] uncachedMatches = {};
  private int[] leftRows = {};
  private int[] rightRows = {};

  KeyFinder(int[] keyIndexes, KeyIndex index, RightColumns rightKeys, StateArena arena) {
    this.keyIndexes = keyIndexes;
    this.index = index;
    this.rightKeys = rightKeys;
    this.arena = arena;
    this.cache = new CodeCache(keyIndexes.length, arena);
    this.keyColumns = new ColumnVector[keyIndexes.length];
    this.keys = new Batch(0, keyColumns);
    this.uncachedKeys = new Batch(keyIndexes.length);
    this.selectors = RowSelector.createSelectors(keyIndexes.length);
  }

  @Override
  public void findFirstRows(Batch left, int[] firstRows) {
    int rowCount = left.getRowCount();
    boolean hasCodes = false;
    for (int key = 0; key < keyIndexes.length; key++) {
      keyColumns[key] = left.getColumn(keyIndexes[key]);
      hasCodes |= keyColumns[key] instanceof DictionaryVector;
    }
    keys.setRowCount(rowCount);
    if (hasCodes && (cache.coverBatch(keyColumns, rowCount) || cache.resetForBatch())) {
      findCachedRows(rowCount, firstRows);
    } else {
      findRows(keys, firstRows);
    }
  }

  private void findCachedRows(int rowCount, int[] firstRows) {
    int[] slots = cache.computeSlots(keyColumns, rowCount);
    int[] entries = cache.getEntries();
    int bias = cache.getSlotBias();
    cache.readEntries(slots, rowCount, -ENTRY_BIAS, firstRows);
    if (RowKernels.countEqualRows(firstRows, rowCount, -ENTRY_BIAS) == 0) {
      return;
    }
    uncachedRows = arena.ensureBuffer(uncachedRows, rowCount);
    uncachedMatches = arena.ensureBuffer(uncachedMatches, rowCount);
    int uncachedCount = listUncachedRows(entries, slots, bias, rowCount, uncachedRows);
    for (int key = 0; key < keyIndexes.length; key++) {
      uncachedKeys.setColumn(
          key, selectors[key].selectRows(keyColumns[key], uncachedRows, 0, uncachedCount));
    }
    uncachedKeys.setRowCount(uncachedCount);
    findRows(uncachedKeys, uncachedMatches);
    for (int position = 0; position < uncachedCount; position++) {
      entries[slots[uncachedRows[position]] - bias] = uncachedMatches[position] + ENTRY_BIAS;
    }
    cache.readEntries(slots, rowCount, -ENTRY_BIAS, firstRows);
  }

  /** Lists the first row of each unknown slot, and returns their count. */
  private static int listUncachedRows(
      int[] entries, int[] slots, int bias, int rowCount, int[] rows) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row] - bias;
      int entry = entries[slot];
      int unknown = (entry - 1) >>> 31;
      entries[slot] = entry | unknown;
      rows[count] = row;
      count += unknown;
    }
    return count;
  }

  private void findRows(Batch keyBatch, int[] firstRows) {
    int rowCount = keyBatch.getRowCount();
    words = arena.ensureBuffer(words, rowCount);
    scratch = arena.ensureBuffer(scratch, rowCount);
    index.findRows(keyBatch, firstRows, words, scratch);
    if (index.isExact() || index.hasKeyCollisions()) {
      return;
    }
    leftRows = arena.ensureBuffer(leftRows, rowCount);
    rightRows = arena.ensureBuffer(rightRows, rowCount);
    int candidateCount = RowPairs.listPairs(firstRows, rowCount, leftRows, rightRows);
    int matchCount = rightKeys.retainEqualPairs(keyBatch, leftRows, rightRows, candidateCount);
    if (matchCount < candidateCount) {
      RowPairs.storePairs(leftRows, rightRows, matchCount, firstRows, rowCount);
    }
  }
}
