package io.sluice.execution.hash;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the ids 0, 1, 2, ... to the distinct keys of one or more columns.
 *
 * <p>The {@link CodeCache} holds {@code id + 1} for the slots seen so far, and only the first row
 * of a slot is hashed. While one injective cache has covered every batch, an empty slot proves that
 * a key is new. Hashing is then <em>deferred</em>: the table records only the slot of each id.
 *
 * <p>A column is hashed and stored as codes until a batch brings another dictionary.
 */
public final class KeyTable {
  /** The most ids for which every structure can compute its indexes in an int. */
  public static final int MAX_KEY_COUNT = 1 << 27;

  /** With one new key in this many rows, most rows would miss the cache. */
  private static final int MAX_ROWS_PER_DENSE_KEY = 32;

  private final Layout[] layouts;
  private final StateArena arena;
  private final CodeCache cache;

  /** For each id whose hashing was deferred, its slot plus the cache's slot origin. */
  private final GroupWords deferredSlots;

  private final ColumnVector[] decodedKeys;
  private @Nullable HashedKeys hashedKeys;

  /** A table of codes whose keys are moving to {@link #hashedKeys}, which stores their values. */
  private @Nullable HashedKeys retiredKeys;

  /** For each column, the dictionary that all batches have had, or null. */
  private final @Nullable Dictionary[] dictionaries;

  /** Holds all keys for as long as its assumption does. */
  private @Nullable ProvisionalKeys provisionalKeys;

  private boolean hasInput;

  private int keyCount;
  private int lastAddedCount;
  private boolean deferring;
  private boolean batchCovered;

  /** Whether the cache waits to be reset until the deferred keys are hashed. */
  private boolean resetPending;

  private int[] missingRows = {};
  private int[] listedSlots = {};
  private int[] scratch = {};

  public KeyTable(Layout[] layouts, StateArena arena) {
    this.layouts = layouts;
    this.dictionaries = new Dictionary[layouts.length];
    this.arena = arena;
    this.cache = new CodeCache(layouts.length, arena);
    this.deferredSlots = new GroupWords(arena, 0);
    this.decodedKeys = new ColumnVector[layouts.length];
  }

  public int getKeyCount() {
    return keyCount;
  }

  /**
   * Writes the id of each row to {@code ids}, adding the keys that are absent. Returns false after
   * a bounded amount of preparatory work that adds no key; the caller then repeats the call with
   * the same rows.
   */
  public boolean insertKeys(ColumnVector[] keys, int rowCount, int[] ids) {
    if (!hasInput) {
      provisionalKeys = chooseProvisionalKeys(keys, rowCount);
    }
    trackDictionaries(keys);
    if (provisionalKeys != null) {
      return insertProvisionalKeys(provisionalKeys, keys, rowCount, ids);
    }
    if (!prepareHashedKeys() || !prepareCache(keys, rowCount)) {
      return false;
    }
    int previousCount = keyCount;
    if (batchCovered) {
      if (deferring
          && layouts.length == 1
          && keys[0] instanceof DictionaryVector encoded
          && lastAddedCount > rowCount / MAX_ROWS_PER_DENSE_KEY
          && encoded.getMaxCode() - encoded.getMinCode() < rowCount) {
        deferDenseCodes(encoded, rowCount);
      }
      insertCoveredKeys(cache.computeSlots(keys, rowCount), rowCount, ids);
    } else {
      getHashedKeys().insertKeys(keys, rowCount, ids);
      keyCount = getHashedKeys().getKeyCount();
    }
    lastAddedCount = keyCount - previousCount;
    return true;
  }

  /**
   * Sets the first elements of {@code target} to the keys with the listed ids. The vectors are
   * valid until the next call of any method.
   */
  public void readKeys(int[] ids, int count, ColumnVector[] target) {

    if (retiredKeys != null) {
      retiredKeys.readKeys(ids, count, target);
      return;
    }
    if (provisionalKeys != null) {
      provisionalKeys.readKeys(ids, count, target);
      return;
    }
    if (!deferring) {
      getHashedKeys().readKeys(ids, count, target);
      return;
    }
    listedSlots = arena.ensureBuffer(listedSlots, count);
    long origin = cache.getSlotOrigin();
    for (int index = 0; index < count; index++) {
      listedSlots[index] = (int) (deferredSlots.getLong(ids[index]) - origin);
    }
    cache.decodeSlots(listedSlots, count, target);
  }

  /** Returns a bound on the bytes that {@link #readKeys} copies for one key. */
  public long getMaxKeyBytes() {
    if (provisionalKeys != null) {
      return provisionalKeys.getMaxKeyBytes();
    }
    return hashedKeys == null ? (long) Long.BYTES * layouts.length : hashedKeys.getMaxKeyBytes();
  }

  private @Nullable ProvisionalKeys chooseProvisionalKeys(ColumnVector[] keys, int rowCount) {
    if (layouts.length == 2
        && RunKeys.tryCreate(keys, rowCount, arena) instanceof RunKeys runKeys) {
      return runKeys;
    }
    return DependentKeys.isPromising(keys, layouts.length)
        ? new DependentKeys(layouts, keys, arena)
        : null;
  }

  private boolean insertProvisionalKeys(
      ProvisionalKeys table, ColumnVector[] keys, int rowCount, int[] ids) {
    if (table.isViolated()) {
      provisionalKeys = hashDeferredKeys() ? null : table;
      return false;
    }
    boolean inserted = table.insertKeys(keys, rowCount, ids);
    if (inserted) {
      keyCount = table.getKeyCount();
    } else if (keyCount == 0 && table.isViolated()) {
      provisionalKeys = null;
    }
    return inserted;
  }

  private void trackDictionaries(ColumnVector[] keys) {
    // The conversion of codes to values holds both forms, so it starts while the table is small.
    boolean mayKeepCodes = keyCount <= arena.getMaxArrayBytes() / Long.BYTES;
    for (int column = 0; column < dictionaries.length; column++) {
      Dictionary dictionary = mayKeepCodes ? KeyColumn.findDistinctDictionary(keys[column]) : null;
      dictionaries[column] =
          dictionary != null && (!hasInput || dictionary.sharesCodes(dictionaries[column]))
              ? dictionary
              : null;
    }
    hasInput = true;
  }

  /**
   * Rehashes a bounded number of keys if a dictionary has changed. Returns whether none remains.
   */
  private boolean prepareHashedKeys() {
    if (hashedKeys != null && !hashedKeys.matchesDictionaries(dictionaries)) {
      retiredKeys = deferring ? null : hashedKeys;
      hashedKeys = null;
    }
    if (retiredKeys != null && hashDeferredKeys()) {
      retiredKeys = null;
    }
    return retiredKeys == null;
  }

  private boolean prepareCache(ColumnVector[] keys, int rowCount) {
    if (!resetPending && cache.coverBatch(keys, rowCount)) {
      batchCovered = true;
      return true;
    }
    resetPending = deferring && !hashDeferredKeys();
    if (!resetPending) {
      batchCovered = cache.resetForBatch();
      deferring = batchCovered && keyCount == 0 && cache.isInjective();
    }
    return !resetPending;
  }

  /** Hashes up to one batch of deferred keys, and returns whether none remains. */
  private boolean hashDeferredKeys() {
    int firstId = getHashedKeys().getKeyCount();
    int count = Math.min(keyCount - firstId, Batch.MAX_ROW_COUNT);
    scratch = arena.ensureBuffer(scratch, count);
    RowKernels.fillAscending(firstId, count, scratch);
    readKeys(scratch, count, decodedKeys);
    getHashedKeys().appendKeys(decodedKeys, count);
    return firstId + count == keyCount;
  }

  private void insertCoveredKeys(int[] slots, int rowCount, int[] ids) {
    int[] entries = cache.getEntries();
    int bias = cache.getSlotBias();
    cache.readEntries(slots, rowCount, -1, ids);
    missingRows = arena.ensureBuffer(missingRows, rowCount);
    int missingCount = RowKernels.listNegativeRows(ids, rowCount, missingRows);
    if (missingCount == 0) {
      return;
    }
    if (deferring) {
      deferSlots(entries, slots, bias, missingCount, ids);
      return;
    }
    hashSlots(entries, listEmptySlots(entries, slots, bias, missingCount));
    int[] rows = missingRows;
    for (int index = 0; index < missingCount; index++) {
      ids[rows[index]] = entries[slots[rows[index]] - bias] - 1;
    }
  }

  /**
   * Lists the slots of the missing rows, once each, and returns their number. All those rows write
   * their position to their slot, and the one whose write survives lists it. That needs no branch,
   * which new keys would mispredict.
   */
  private int listEmptySlots(int[] entries, int[] slots, int bias, int missingCount) {
    listedSlots = arena.ensureBuffer(listedSlots, missingCount);
    scratch = arena.ensureBuffer(scratch, missingCount);
    int[] rows = missingRows;
    int[] rowSlots = listedSlots;
    int[] positions = scratch;
    for (int index = 0; index < missingCount; index++) {
      int slot = slots[rows[index]] - bias;
      rowSlots[index] = slot;
      entries[slot] = index;
    }
    for (int index = 0; index < missingCount; index++) {
      positions[index] = entries[rowSlots[index]] - index - 1;
    }
    int count = RowKernels.listNegativeRows(positions, missingCount, positions);
    for (int index = 0; index < count; index++) {
      rowSlots[index] = rowSlots[positions[index]];
    }
    return count;
  }

  /** Gives the next id to each slot that is still empty when a missing row reaches it. */
  private void deferSlots(int[] entries, int[] slots, int bias, int missingCount, int[] ids) {
    listedSlots = arena.ensureBuffer(listedSlots, missingCount);
    int[] newSlots = listedSlots;
    int[] rows = missingRows;
    int firstId = keyCount;
    int count = firstId;
    for (int index = 0; index < missingCount; index++) {
      int slot = slots[rows[index]] - bias;
      int emptyMask = (entries[slot] - 1) >> 31;
      count -= emptyMask;
      int entry = entries[slot] | (count & emptyMask);
      entries[slot] = entry;
      ids[rows[index]] = entry - 1;
      newSlots[entry - 1 - firstId] = slot;
    }
    appendListedSlots(count - firstId);
  }

  /**
   * Adds the new keys of a batch whose codes have a narrow range, as sessions do, in one pass over
   * that range.
   */
  private void deferDenseCodes(DictionaryVector column, int rowCount) {
    int minCode = column.getMinCode();
    int codeCount = column.getMaxCode() - minCode + 1;
    listedSlots = arena.ensureBuffer(listedSlots, codeCount);
    int[] flags = listedSlots;
    int[] codes = column.getCodes();
    int[] entries = cache.getEntries();
    int firstSlot = minCode - cache.getSlotBias();

    Arrays.fill(flags, 0, codeCount, 0);
    for (int row = 0; row < rowCount; row++) {
      flags[codes[row] - minCode] = -1;
    }
    for (int offset = 0; offset < codeCount; offset++) {
      flags[offset] &= entries[firstSlot + offset] - 1;
    }
    int newCount = RowKernels.listNegativeRows(flags, codeCount, listedSlots);
    for (int index = 0; index < newCount; index++) {
      listedSlots[index] += firstSlot;
      entries[listedSlots[index]] = keyCount + index + 1;
    }
    appendListedSlots(newCount);
  }

  private void appendListedSlots(int count) {
    deferredSlots.ensureLength(keyCount + count);
    long origin = cache.getSlotOrigin();
    for (int index = 0; index < count; index++) {
      deferredSlots.setLong(keyCount + index, listedSlots[index] + origin);
    }
    keyCount += count;
  }

  private void hashSlots(int[] entries, int count) {
    cache.decodeSlots(listedSlots, count, decodedKeys);
    getHashedKeys().insertKeys(decodedKeys, count, scratch);
    for (int index = 0; index < count; index++) {
      entries[listedSlots[index]] = scratch[index] + 1;
    }
    keyCount = getHashedKeys().getKeyCount();
  }

  private HashedKeys getHashedKeys() {
    if (hashedKeys == null) {
      KeyColumn[] columns = new KeyColumn[layouts.length];
      Arrays.setAll(
          columns, column -> KeyColumn.createColumn(layouts[column], dictionaries[column], arena));
      hashedKeys = new HashedKeys(columns, arena);
    }
    return hashedKeys;
  }
}
