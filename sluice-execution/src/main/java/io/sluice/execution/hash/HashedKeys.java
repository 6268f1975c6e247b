package io.sluice.execution.hash;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stores keys by column and finds them through a {@link HashIndex}.
 *
 * <p>A batch first takes the id of an equal hash to be its key's id, and then verifies that one
 * column at a time. Only a row whose 32-bit hash collides is probed again. Codes with at most 2^32
 * combinations get a hash without collisions, and need no verification.
 */
final class HashedKeys {
  private final StateArena arena;
  private final HashIndex index;
  private final KeyColumn[] columns;
  private final boolean hasExactHashes;

  /** Whether the only column has had only unsigned 32-bit values, whose hashes are exact too. */
  private boolean hasNarrowKeys;

  private long[] fullHashes = {};
  private int[] hashes = {};
  private int[] newRows = {};

  HashedKeys(KeyColumn[] columns, StateArena arena) {
    this.arena = arena;
    this.index = new HashIndex(arena);
    this.columns = columns;
    this.hasNarrowKeys = hasOneWord();
    this.hasExactHashes =
        Arrays.stream(columns)
                .mapToDouble(column ->
                    column instanceof CodeKeyColumn codes
                        ? codes.getMaxCodeCount()
                        : Double.POSITIVE_INFINITY)
                .reduce(1, (left, right) -> left * right)
            <= 0x1p32;
  }

  /**
   * Returns whether the columns that are stored as codes have their entries of {@code
   * dictionaries}.
   */
  boolean matchesDictionaries(@Nullable Dictionary[] dictionaries) {
    for (int column = 0; column < columns.length; column++) {
      if (!columns[column].acceptsDictionary(dictionaries[column])) {
        return false;
      }
    }
    return true;
  }

  int getKeyCount() {
    return index.getEntryCount();
  }

  /** Writes each row's id to {@code ids}, adding the keys that are absent. */
  void insertKeys(ColumnVector[] keys, int rowCount, int[] ids) {
    loadRows(keys, rowCount);
    newRows = arena.ensureBuffer(newRows, rowCount);
    int firstId = getKeyCount();
    int newCount = index.findOrAddEntries(hashes, rowCount, ids, newRows);
    storeRows(newRows, newCount, firstId);
    for (int column = 0;
        !hasExactHashes && !hasNarrowKeys && newCount < rowCount && column < columns.length;
        column++) {
      resolveCollisions(columns[column], ids, rowCount);
    }
  }

  /** Adds keys that are known to be absent and distinct, under consecutive ids in row order. */
  void appendKeys(ColumnVector[] keys, int rowCount) {
    loadRows(keys, rowCount);
    storeRows(VectorRows.getIdentity(), rowCount, getKeyCount());
    index.addEntries(hashes, rowCount);
  }

  void readKeys(int[] ids, int count, ColumnVector[] target) {
    for (int column = 0; column < columns.length; column++) {
      target[column] = columns[column].readKeys(ids, count);
    }
  }

  long getMaxKeyBytes() {
    long byteCount = 0;
    for (KeyColumn column : columns) {
      byteCount += column.getMaxKeyBytes();
    }
    return byteCount;
  }

  private void loadRows(ColumnVector[] keys, int rowCount) {
    hashes = arena.ensureBuffer(hashes, rowCount);
    if (hasExactHashes) {
      loadCodes(keys, rowCount);
      return;
    }
    if (hasOneWord()) {
      loadWords(keys[0], rowCount);
      return;
    }
    fullHashes = arena.ensureBuffer(fullHashes, rowCount);
    Arrays.fill(fullHashes, 0, rowCount, 0);
    for (int column = 0; column < columns.length; column++) {
      columns[column].loadRows(keys[column], rowCount);
      columns[column].mixHashes(fullHashes, rowCount);
    }
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = (int) (fullHashes[row] >>> 32);
    }
  }

  private void loadCodes(ColumnVector[] keys, int rowCount) {
    int[] words = hashes;
    Arrays.fill(words, 0, rowCount, 0);
    for (int column = 0; column < columns.length; column++) {
      columns[column].loadRows(keys[column], rowCount);
      CodeRange.coverDictionary(((DictionaryVector) keys[column]).getDictionary())
          .combineOffsets(keys[column], rowCount, words, words);
    }
    mixInvertibly(words, rowCount);
  }

  private boolean hasOneWord() {
    return columns.length == 1
        && columns[0] instanceof WordKeyColumn words
        && words.getMaxKeyBytes() == Long.BYTES;
  }

  private void loadWords(ColumnVector keys, int rowCount) {
    WordKeyColumn column = (WordKeyColumn) columns[0];
    column.loadRows(keys, rowCount);
    long[] words = column.getInputWords();
    int[] folded = hashes;
    long highBits = 0;
    for (int row = 0; row < rowCount; row++) {
      long high = words[row] >>> Integer.SIZE;
      highBits |= high;
      folded[row] = (int) words[row] + (int) (KeyColumn.mixWord(0, high) >>> Integer.SIZE);
    }
    hasNarrowKeys &= highBits == 0;
    mixInvertibly(folded, rowCount);
  }

  private static void mixInvertibly(int[] words, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int mixed = words[row] * 0x9E3779B1;
      mixed = (mixed ^ (mixed >>> 15)) * 0x85EBCA6B;
      words[row] = mixed ^ (mixed >>> 16);
    }
  }

  private void storeRows(int[] rows, int count, int firstId) {
    for (KeyColumn column : columns) {
      column.storeRows(rows, count, firstId);
    }
  }

  private void resolveCollisions(KeyColumn column, int[] ids, int rowCount) {
    for (int row = column.findMismatch(ids, 0, rowCount);
        row < rowCount;
        row = column.findMismatch(ids, row + 1, rowCount)) {
      insertRow(ids, row);
    }
  }

  private void insertRow(int[] ids, int row) {
    int nextId = getKeyCount();
    ids[row] =
        index.findOrAddEntry(
            hashes[row],
            candidate -> {
              ids[row] = candidate;
              return matchesRow(ids, row);
            });
    if (ids[row] == nextId) {
      newRows[0] = row;
      storeRows(newRows, 1, nextId);
    }
  }

  private boolean matchesRow(int[] ids, int row) {
    for (KeyColumn column : columns) {
      if (column.findMismatch(ids, row, row + 1) == row) {
        return false;
      }
    }
    return true;
  }
}
